import type { Check, Mutation } from "./native";
import { type Data, data, duration, moment, optional, refuseGuards, signed, unsigned } from "./values";

/** As a guard's version, it means that the key must be absent. */
export const ABSENT = 0n;

/** Guards and writes in one partition. All the guards are checked first, and then all the writes are applied, or none. */
export class Batch {
  /** @internal */
  readonly guards: Check[] = [];
  /** @internal */
  readonly mutations: Mutation[] = [];

  #check(guard: Check): this {
    this.guards.push(guard);
    return this;
  }

  #add(mutation: Mutation): this {
    this.mutations.push(mutation);
    return this;
  }

  /** The key must be at `version`, or with `ABSENT` must not exist. */
  ifVersion(key: Data, version: bigint): this {
    return this.#check({ type: "Version", key: data("key", key), version: unsigned("version", version) });
  }

  ifExists(key: Data): this {
    return this.#check({ type: "Exists", key: data("key", key) });
  }

  /** The key must be absent, or hold a number below `bound`, in decimal as `increment` stores it. Any other value fails as `NOT_A_COUNTER`. */
  ifBelow(key: Data, bound: bigint | number): this {
    return this.#check({ type: "Below", key: data("key", key), bound: signed("bound", bound) });
  }

  /** The log's `end` must be `position`. With 0n it must have no record. */
  ifLogEndsAt(log: Data, position: bigint): this {
    return this.#check({ type: "LogEndsAt", log: data("log", log), position: unsigned("position", position) });
  }

  /** With `ttlMs`, the key is absent some time after that has passed, and never before. */
  put(key: Data, value: Data, options: { ttlMs?: number } = {}): this {
    refuseGuards(options);
    return this.#add({ type: "Put", key: data("key", key), value: data("value", value), ttlMs: optional(options.ttlMs, (it) => duration("TTL", it)) });
  }

  delete(key: Data, options?: never): this {
    refuseGuards(options);
    return this.#add({ type: "Delete", key: data("key", key) });
  }

  /** A counter is a key whose value is a decimal integer. An absent key counts as 0. */
  increment(key: Data, delta: bigint | number = 1n): this {
    return this.#add({ type: "Increment", key: data("key", key), delta: signed("delta", delta) });
  }

  /** `time` is for imports. It must be no earlier than that of the log's last record, and not in the future. */
  append(log: Data, record: Data, options: { time?: Date | number } = {}): this {
    refuseGuards(options);
    return this.#add({ type: "Append", log: data("log", log), record: data("record", record), timeMs: optional(options.time, moment) });
  }

  /** Drops the records at positions below `before`. */
  trim(log: Data, before: bigint): this {
    return this.#add({ type: "Trim", log: data("log", log), before: unsigned("position", before) });
  }

  /** With 0 the log falls back on the cluster's rules, which may trim it. With Infinity it is kept whatever they say. */
  setMaxAge(log: Data, maxAgeMs: number): this {
    return this.#add({ type: "SetMaxAge", log: data("log", log), maxAgeMs: duration("age", maxAgeMs) });
  }

  /** No read returns the record's bytes again. It appends a marker. */
  erase(log: Data, position: bigint): this {
    return this.#add({ type: "Erase", log: data("log", log), position: unsigned("position", position) });
  }

  /** The record keeps its position and time. It appends a marker. */
  replace(log: Data, position: bigint, record: Data): this {
    return this.#add({ type: "Replace", log: data("log", log), position: unsigned("position", position), record: data("record", record) });
  }

  dropLog(log: Data): this {
    return this.#add({ type: "DropLog", log: data("log", log) });
  }

  /** Deletes every key that starts with `prefix`. */
  dropKeys(prefix: Data): this {
    return this.#add({ type: "DropKeys", prefix: data("prefix", prefix) });
  }

  /** Drops every key and every log. */
  dropPartition(): this {
    return this.#add({ type: "DropPartition" });
  }
}
