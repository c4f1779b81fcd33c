/** Writes jobs as clients/bindings/jobs/src/wire/jobs.rs reads them. */

import type { Asked, Check, Mutation, Work, Writing } from "./native";
import { type Sent, data, invalid } from "./values";

const FIRST_BYTES = 64 << 10;
/** A buffer that has grown beyond this is not kept. */
const KEPT_BYTES = 1 << 20;
/** A job's length has 32 bits. */
const MOST_BYTES = 2 ** 32 - 1;
/** It stands for the longest duration that there is. */
const LONGEST = 2n ** 63n - 1n;

/** The jobs that have yet to be handed over. */
export class Jobs {
  #bytes = Buffer.allocUnsafeSlow(FIRST_BYTES);
  #at = 0;

  get isEmpty(): boolean {
    return this.#at === 0;
  }

  /** They should be taken before another is added, so that one job's size never depends on the others. */
  get isFull(): boolean {
    return this.#bytes.length > KEPT_BYTES;
  }

  /** If it throws, it has added nothing. */
  add(id: number, work: Work): void {
    const start = this.#at;
    try {
      const body = this.#int(id).#int(0).#at;
      this.#work(work);
      this.#bytes.writeUInt32BE(this.#at - body, body - 4);
    } catch (error) {
      this.#at = start;
      throw error;
    }
  }

  /** They are valid until the next is added. */
  take(): Buffer {
    const taken = this.#bytes.subarray(0, this.#at);
    if (this.isFull) this.#bytes = Buffer.allocUnsafeSlow(FIRST_BYTES);
    this.#at = 0;
    return taken;
  }

  #room(bytes: number): Buffer {
    if (this.#at + bytes > this.#bytes.length) {
      if (this.#at + bytes > MOST_BYTES) throw invalid("one call may have 4 GiB of names and values; make several");
      const larger = Buffer.allocUnsafeSlow(Math.min(2 * (this.#at + bytes), MOST_BYTES));
      this.#bytes.copy(larger, 0, 0, this.#at);
      this.#bytes = larger;
    }
    return this.#bytes;
  }

  #byte(value: number): this {
    this.#room(1)[this.#at++] = value;
    return this;
  }

  #flag(value: boolean): this {
    if (typeof value !== "boolean") throw invalid("an option that is true or false was given something else");
    return this.#byte(Number(value));
  }

  #int(value: number): this {
    this.#at = this.#room(4).writeUInt32BE(value, this.#at);
    return this;
  }

  #long(value: bigint): this {
    this.#at = this.#room(8).writeBigUInt64BE(BigInt.asUintN(64, value), this.#at);
    return this;
  }

  #milliseconds(value: number): this {
    return this.#long(value < 2 ** 63 ? BigInt(Math.ceil(value)) : LONGEST);
  }

  #blob(value: Sent): this {
    // No character of a string takes over three bytes.
    const most = (typeof value === "string" ? 3 : 1) * value.length;
    const [bytes, start] = [this.#room(4 + most), this.#at + 4];
    // Without `most`, Node 20 writes nothing if 2 GiB of the buffer are left.
    const length = typeof value === "string" ? bytes.write(value, start, most) : value.copy(bytes, start);
    if (length < value.length) throw invalid("the call is too large for this version of Node to encode");
    this.#at = bytes.writeUInt32BE(length, this.#at) + length;
    return this;
  }

  #text(value: string): this {
    if (typeof value !== "string") throw invalid("an address, a file's name, a token, a group or a member must be a string");
    return this.#blob(data("text", value));
  }

  #optional(value: Sent | undefined): this {
    return value === undefined ? this.#flag(false) : this.#flag(true).#blob(value);
  }

  #work(work: Work): unknown {
    switch (work.type) {
      case "Connect": {
        const { timeoutMs, tlsCa, tlsCert, tlsKey, token } = work.settings;
        this.#byte(0).#int(work.addrs.length);
        work.addrs.forEach((it) => this.#text(it));
        this.#milliseconds(timeoutMs);
        return [tlsCa, tlsCert, tlsKey, token].map((it) => (it === undefined ? this.#flag(false) : this.#flag(true).#text(it)));
      }
      case "Write": return this.#byte(1).#write(work.write);
      case "Read": return this.#byte(2).#query(work.query);
      case "ReadMany": return work.queries.reduce((jobs, it) => jobs.#query(it), this.#byte(3).#int(work.queries.length));
      case "Follow": return this.#byte(4).#blob(work.partition).#blob(work.log).#long(work.from).#flag(work.edits);
      case "Watch": return this.#byte(5).#blob(work.partition).#blob(work.key).#flag(work.isPrefix);
      case "Feed": return this.#byte(6).#optional(work.cursor).#blob(work.prefix).#int(work.slice).#int(work.slices).#flag(work.awaitsExpiry);
      case "Next": return this.#byte(7).#int(work.source);
      case "WriteMany": return work.writes.reduce((jobs, it) => jobs.#write(it), this.#byte(8).#int(work.writes.length));
      case "Join": return this.#byte(9).#text(work.group).#blob(work.prefix).#optional(work.log).#flag(work.fromNow).#int(work.batchBytes).#text(work.member);
      case "Acknowledge": return this.#byte(10).#int(work.source).#int(work.batch);
      case "Renew": return this.#byte(11).#int(work.source).#int(work.batch);
      case "Leave": return this.#byte(12).#int(work.source);
      case "Groups": return this.#byte(13);
      case "ResetGroup": return this.#byte(14).#text(work.group).#flag(work.fromNow);
      case "DeleteGroup": return this.#byte(15).#text(work.group);
    }
  }

  #write({ requestId, partition, guards, mutations }: Writing): this {
    this.#optional(requestId && Buffer.from(requestId.replaceAll("-", ""), "hex")).#blob(partition).#int(guards.length);
    for (const guard of guards) this.#guard(guard);
    this.#int(mutations.length);
    for (const mutation of mutations) this.#mutation(mutation);
    return this;
  }

  #guard(it: Check): this {
    switch (it.type) {
      case "Version": return this.#byte(0).#blob(it.key).#long(it.version);
      case "Exists": return this.#byte(1).#blob(it.key).#long(0n);
      case "Below": return this.#byte(2).#blob(it.key).#long(it.bound);
      case "LogEndsAt": return this.#byte(3).#blob(it.log).#long(it.position);
    }
  }

  #mutation(it: Mutation): this {
    switch (it.type) {
      case "Put": return it.ttlMs === undefined ? this.#byte(0).#blob(it.key).#blob(it.value) : this.#byte(1).#blob(it.key).#blob(it.value).#milliseconds(it.ttlMs);
      case "Delete": return this.#byte(2).#blob(it.key);
      case "Increment": return this.#byte(3).#blob(it.key).#long(it.delta);
      case "Append": return it.timeMs === undefined ? this.#byte(4).#blob(it.log).#blob(it.record) : this.#byte(5).#blob(it.log).#blob(it.record).#milliseconds(it.timeMs);
      case "Trim": return this.#byte(6).#blob(it.log).#long(it.before);
      case "SetMaxAge": return this.#byte(7).#blob(it.log).#milliseconds(it.maxAgeMs);
      case "Erase": return this.#byte(8).#blob(it.log).#long(it.position);
      case "Replace": return this.#byte(9).#blob(it.log).#long(it.position).#blob(it.record);
      case "DropLog": return this.#byte(10).#blob(it.log);
      case "DropKeys": return this.#byte(11).#blob(it.prefix);
      case "DropPartition": return this.#byte(12).#blob("");
    }
  }

  #query(it: Asked): this {
    switch (it.type) {
      case "Get": return this.#byte(0).#blob(it.partition).#blob(it.key);
      case "Scan": return this.#byte(1).#blob(it.partition).#blob(it.prefix).#blob(it.start).#optional(it.end).#flag(it.reverse).#int(it.limit);
      case "ReadLog":
        this.#byte(2).#blob(it.partition).#blob(it.log);
        if (it.sinceMs !== undefined) this.#byte(3).#milliseconds(it.sinceMs);
        else this.#byte(it.from !== undefined ? 1 : it.before !== undefined ? 2 : 0).#long(it.from ?? it.before ?? 0n);
        return this.#int(it.limit).#flag(it.edits);
      case "ListLogs": return this.#byte(3).#blob(it.partition).#optional(it.cursor);
      case "ListPartitions": return this.#byte(4).#blob(it.prefix).#optional(it.cursor);
    }
  }
}
