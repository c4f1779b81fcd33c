/** Jobs, their outcomes, and the addon's interface, which clients/bindings/node defines. */

import { createRequire } from "node:module";

import type { Change } from "./changes";
import type { Failure } from "./errors";
import type { Group } from "./groups";
import type { Effect, Followed, Item, LogPage, Watched } from "./results";
import type { Sent } from "./values";

export type Check =
  | { type: "Version"; key: Sent; version: bigint }
  | { type: "Exists"; key: Sent }
  | { type: "Below"; key: Sent; bound: bigint }
  | { type: "LogEndsAt"; log: Sent; position: bigint };

export type Mutation =
  | { type: "Put"; key: Sent; value: Sent; ttlMs?: number }
  | { type: "Delete"; key: Sent }
  | { type: "Increment"; key: Sent; delta: bigint }
  | { type: "Append"; log: Sent; record: Sent; timeMs?: number }
  | { type: "Trim"; log: Sent; before: bigint }
  | { type: "SetMaxAge"; log: Sent; maxAgeMs: number }
  | { type: "Erase"; log: Sent; position: bigint }
  | { type: "Replace"; log: Sent; position: bigint; record: Sent }
  | { type: "DropLog"; log: Sent }
  | { type: "DropKeys"; prefix: Sent }
  | { type: "DropPartition" };

export type Asked =
  | { type: "Get"; partition: Sent; key: Sent }
  | { type: "Scan"; partition: Sent; prefix: Sent; start: Sent; end?: Sent; reverse: boolean; limit: number }
  | { type: "ReadLog"; partition: Sent; log: Sent; from?: bigint; before?: bigint; sinceMs?: number; limit: number; edits: boolean }
  | { type: "ListLogs"; partition: Sent; cursor?: Sent }
  | { type: "ListPartitions"; prefix: Sent; cursor?: Sent };

export interface Writing {
  partition: Sent;
  guards: Check[];
  mutations: Mutation[];
  requestId?: string;
}

export type Work =
  | { type: "Connect"; addrs: string[]; settings: { timeoutMs: number; tlsCa?: string; tlsCert?: string; tlsKey?: string; token?: string } }
  | { type: "Write"; write: Writing }
  | { type: "WriteMany"; writes: Writing[] }
  | { type: "Read"; query: Asked }
  | { type: "ReadMany"; queries: Asked[] }
  | { type: "Follow"; partition: Sent; log: Sent; from: bigint; edits: boolean }
  | { type: "Watch"; partition: Sent; key: Sent; isPrefix: boolean }
  | { type: "Feed"; cursor?: Sent; prefix: Sent; slice: number; slices: number; awaitsExpiry: boolean }
  | { type: "Next" | "Leave"; source: number }
  | { type: "Join"; group: string; prefix: Sent; log?: Sent; fromNow: boolean; batchBytes: number; member: string }
  | { type: "Acknowledge" | "Renew"; source: number; batch: number }
  | { type: "Groups" }
  | { type: "ResetGroup"; group: string; fromNow: boolean }
  | { type: "DeleteGroup"; group: string };

export type Outcome =
  | { type: "Failed"; failure: Failure }
  | { type: "Opened"; source: number }
  | { type: "Written"; effects: Effect[] }
  | { type: "Item"; item?: Item }
  | { type: "Keys"; items: Item[]; next?: Buffer }
  | ({ type: "Log" } & LogPage)
  | { type: "Names"; names: Buffer[]; next?: Buffer }
  | { type: "Many"; outcomes: Outcome[] }
  | { type: "Events"; events: (Followed | Watched)[] }
  | { type: "Work"; batch: number; changes: Change[] }
  | { type: "Flag"; value: boolean }
  | { type: "Groups"; groups: Group[] }
  | { type: "Changes"; changes: Change[]; moved: { shard: number; cursor: Buffer }[]; shardsBehind: number; wholeCursor?: Buffer };

export interface Binding {
  submit(jobs: Buffer): void;
  abort(id: number): void;
  release(source: number): void;
  /** For after the listener has given false. */
  resume(): void;
  close(): void;
}

function load(): { Binding: new (listener: (outcomes: Buffer) => boolean) => Binding } {
  const platform = `${process.platform}-${process.arch}`;
  try {
    return createRequire(__filename)(`./${platform}.node`) as ReturnType<typeof load>;
  } catch (cause) {
    throw new Error(`this flotilla package has no addon that loads on ${platform}; its README says how to build one`, { cause });
  }
}

export const { Binding } = load();
