/** The change feed. docs/using/changes.md says what it promises. */

import type { Outcome } from "./native";
import type { Data } from "./values";

export interface FeedOptions {
  /** From `ChangeBatch.cursor`, or several of them joined. With none, begin with an empty copy. */
  cursor?: Uint8Array;
  /** Only the partitions whose names begin with it. */
  prefix?: Data;
  /** This consumer's number, from 0, among the `slices` that share the shards. */
  slice?: number;
  slices?: number;
  /** A shard counts as behind until what had expired has been announced too, which reads all of it. */
  awaitsExpiry?: boolean;
  signal?: AbortSignal;
}

/** It says what was so at one moment, so applying it twice does no harm. */
export interface Change {
  kind: "put" | "deleted" | "keysDropped" | "keysKept" | "record" | "replaced" | "erased" | "trimmed" | "partitionDropped" | "reset" | "missed";
  partition: Buffer;
  /** The partition's. Keep it with each key and record. */
  token: number;
  name: Buffer;
  /** For a log, a position. */
  version: bigint;
  value: Buffer;
  /** Of a "record". */
  timeMs?: number;
  /** Only for "keysKept" and "reset", which name no partition. */
  scope?: Scope;
}

/** A range of tokens, both ends included, and within those a range of keys. */
export interface Scope {
  firstToken: number;
  lastToken: number;
  startKey: Buffer;
  /** It is not included, and is empty if there is none. */
  endKey: Buffer;
  /** Those that are left, in rising order. */
  versions: bigint[];
}

/** Whether a key that you have is gone. */
export function removes(scope: Scope, token: number, key: Uint8Array, version: bigint): boolean {
  const { firstToken, lastToken, startKey, endKey, versions } = scope;
  let [low, high] = [0, versions.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    [low, high] = versions[middle] < version ? [middle + 1, high] : [low, middle];
  }
  const isWithin = startKey.compare(key) <= 0 && (endKey.length === 0 || endKey.compare(key) > 0);
  return firstToken <= token && token <= lastToken && isWithin && versions[low] !== version;
}

/** Apply `changes` in order, and then save the cursor. */
export class ChangeBatch {
  readonly #cursor: () => Buffer;

  /** @internal */
  constructor(
    readonly changes: Change[],
    /** It is 0 once the feed has given every change that was acknowledged before it was opened. */
    readonly shardsBehind: number,
    /** A cursor for each shard that this batch has moved. Keep each shard's latest, and join them to resume. */
    readonly moved: Map<number, Buffer>,
    cursor: () => Buffer,
  ) {
    this.#cursor = cursor;
  }

  /** Covers this batch and those before it. It takes time for each shard, so call it only when you save it. */
  cursor(): Buffer {
    return this.#cursor();
  }
}

/** Gives each of one feed's batches the cursor of its own moment. Cursors that are joined make a cursor. */
export class Progress {
  /** A whole cursor, and what has moved since. It is only ever added to or replaced, so each batch can keep its own part. */
  #parts: Buffer[] = [];

  pass({ changes, moved, shardsBehind, wholeCursor }: Outcome & { type: "Changes" }): ChangeBatch {
    if (wholeCursor) this.#parts = [wholeCursor];
    else for (const { cursor } of moved) this.#parts.push(cursor);
    const [parts, length] = [this.#parts, this.#parts.length];
    return new ChangeBatch(changes, shardsBehind, new Map(moved.map((it) => [it.shard, it.cursor])), () => Buffer.concat(parts.slice(0, length)));
  }
}
