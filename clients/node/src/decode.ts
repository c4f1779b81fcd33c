/** Reads what clients/bindings/jobs/src/wire/outcomes.rs has written. */

import type { Change, Scope } from "./changes";
import type { Failure, Reason } from "./errors";
import type { Group } from "./groups";
import type { Outcome } from "./native";
import type { Effect, Followed, Item, LogRecord, Watched } from "./results";

const RECORD_KINDS = ["data", "erased", "erasure", "replacement"] as const;
const CHANGE_KINDS = ["put", "deleted", "keysDropped", "keysKept", "record", "replaced", "erased", "trimmed", "partitionDropped", "reset", "missed"] as const;

/** One batch. What it gives has a field only where there is a value, and keeps no part of the batch alive. */
export class Outcomes {
  readonly #bytes: Buffer;
  #at = 0;

  constructor(bytes: Buffer) {
    this.#bytes = bytes;
  }

  forEach(take: (id: number, outcome: Outcome) => void): void {
    while (this.#at < this.#bytes.length) {
      const id = this.#int();
      take(id, this.#outcome(id));
    }
  }

  #byte(): number {
    return this.#bytes[this.#at++];
  }

  #flag(): boolean {
    return this.#byte() !== 0;
  }

  #int(): number {
    return this.#bytes.readUInt32BE((this.#at += 4) - 4);
  }

  #long(): bigint {
    return this.#bytes.readBigUInt64BE((this.#at += 8) - 8);
  }

  #number(): number {
    return this.#int() * 2 ** 32 + this.#int();
  }

  #blob(): Buffer {
    const copy = Buffer.allocUnsafe(this.#int());
    this.#at += this.#bytes.copy(copy, 0, this.#at, this.#at + copy.length);
    return copy;
  }

  #text(): string {
    return this.#blob().toString();
  }

  #next(): Buffer | undefined {
    return this.#flag() ? this.#blob() : undefined;
  }

  #list<T>(read: () => T): T[] {
    const all: T[] = [];
    for (let left = this.#int(); left > 0; left--) all.push(read());
    return all;
  }

  #outcome(id: number): Outcome {
    this.#int(); // Its length.
    switch (this.#byte()) {
      case 0: return { type: "Failed", failure: this.#failure() };
      case 1: return { type: "Opened", source: id };
      case 2: return { type: "Written", effects: this.#list(() => this.#effect()) };
      case 3: return { type: "Item", item: this.#flag() ? this.#item() : undefined };
      case 4: return { type: "Keys", items: this.#list(() => this.#item()), next: this.#next() };
      case 5: return { type: "Log", records: this.#list(() => this.#record()), trimmedBefore: this.#long(), more: this.#flag(), end: this.#long() };
      case 6: return { type: "Names", names: this.#list(() => this.#blob()), next: this.#next() };
      case 7: return { type: "Many", outcomes: this.#list(() => this.#outcome(id)) };
      case 8: return { type: "Events", events: this.#list(() => this.#event()) };
      case 9: {
        const [changes, moved] = [this.#list(() => this.#change()), this.#list(() => ({ shard: this.#int(), cursor: this.#blob() }))];
        return { type: "Changes", changes, moved, shardsBehind: this.#int(), wholeCursor: this.#next() };
      }
      case 10: return { type: "Work", batch: this.#int(), changes: this.#list(() => this.#change()) };
      case 11: return { type: "Flag", value: this.#flag() };
      default: return { type: "Groups", groups: this.#list(() => this.#group()) };
    }
  }

  #failure(): Failure {
    return {
      reason: this.#text() as Reason,
      message: this.#text(),
      outcomeUnknown: this.#flag(),
      ...(this.#flag() && { requestId: this.#blob().toString("hex").replace(/(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-") }),
      ...(this.#flag() && { guard: this.#int() }),
      ...(this.#flag() && { step: this.#int() }),
      ...(this.#flag() && { version: this.#long() }),
      ...(this.#flag() && { limit: this.#text() }),
      ...(this.#flag() && { resumeFrom: this.#long() }),
    };
  }

  #effect(): Effect {
    const version = this.#long();
    return this.#flag() ? { version, counter: BigInt.asIntN(64, this.#long()) } : { version };
  }

  #item(): Item {
    return { key: this.#blob(), value: this.#blob(), version: this.#long() };
  }

  #record(): LogRecord {
    const record: LogRecord = { kind: RECORD_KINDS[this.#byte()], position: this.#long(), value: this.#blob(), timeMs: this.#number() };
    if (this.#flag()) record.target = this.#long();
    return record;
  }

  #event(): Followed | Watched {
    switch (this.#byte()) {
      case 0: return this.#record();
      case 1: return { kind: "trimmed", before: this.#long() };
      case 2: return { kind: "rewound", resumeFrom: this.#long() };
      case 3: return { kind: "item", ...this.#item() };
      case 4: return { kind: "absent", key: this.#blob() };
      case 5: return { kind: "absentPrefix", prefix: this.#blob() };
      case 6: return { kind: "reset" };
      default: return { kind: "caughtUp" };
    }
  }

  #change(): Change {
    const change: Change = { kind: CHANGE_KINDS[this.#byte()], partition: this.#blob(), token: this.#number(), name: this.#blob(), version: this.#long(), value: this.#blob() };
    if (this.#flag()) change.timeMs = this.#number();
    if (this.#flag()) change.scope = this.#scope();
    return change;
  }

  #scope(): Scope {
    return { firstToken: this.#number(), lastToken: this.#number(), startKey: this.#blob(), endKey: this.#next() ?? Buffer.alloc(0), versions: this.#list(() => this.#long()) };
  }

  #group(): Group {
    const member = () => ({ name: this.#text(), node: this.#int(), slices: this.#list(() => this.#int()), busy: this.#flag() });
    return { name: this.#text(), prefix: this.#blob(), ...(this.#flag() && { log: this.#blob() }), lagMs: this.#number(), members: this.#list(member) };
  }
}
