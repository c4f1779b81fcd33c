/** A client for the Flotilla replicated log and key-value store. Start with `connect`. */

export { ABSENT, Batch } from "./batch";
export { ChangeBatch, removes } from "./changes";
export type { Change, FeedOptions, Scope } from "./changes";
export { Client, END, connect } from "./client";
export type { CallOptions, ConnectOptions, WriteOptions } from "./client";
export { FlotillaError } from "./errors";
export type { Reason } from "./errors";
export type { Answer, KeyRange, LogRange, Query } from "./queries";
export type * from "./results";
export type { Data } from "./values";
export type { Write } from "./client";
export type { Group, GroupBatch, GroupOptions } from "./groups";
