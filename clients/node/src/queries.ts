import type { Asked, Outcome } from "./native";
import type { Item, KeyPage, LogPage } from "./results";
import { type Data, count, data, invalid, moment, optional, unsigned } from "./values";

/** The keys that start with `prefix`, from `start` up to but excluding `end`. */
export interface KeyRange {
  prefix?: Data;
  start?: Data;
  end?: Data;
  /** From the last key to the first. */
  reverse?: boolean;
  limit?: number;
}

/** With none of `from`, `before` and `since`, the latest records. A page has at most 1,000, or about 1 MiB. */
export interface LogRange {
  /** The oldest records at or after this position. */
  from?: bigint;
  /** The newest records before this position. */
  before?: bigint;
  /** The oldest records that are dated this time or later. */
  since?: Date | number;
  limit?: number;
  /** Also give erased records, and the markers of edits. */
  edits?: boolean;
}

/** One of the reads of `Client.readMany`: of a key, of a page of a log, or of a page of keys. */
export type Query = { partition: Data } & ({ key: Data } | ({ log: Data } & LogRange) | { keys: KeyRange });

export type Answer<Q extends Query> = Q extends { key: Data } ? Item | undefined : Q extends { log: Data } ? LogPage : KeyPage;

/** The nodes take 0 for a full page, which a caller who has computed 0 does not mean. */
function pageLimit(limit: number | undefined): number {
  if (limit === 0) throw invalid("the limit must be above 0");
  return count("limit", limit ?? 0);
}

export function toAsked(query: Query): Asked {
  const partition = data("partition", query.partition);
  if ("key" in query) return { type: "Get", partition, key: data("key", query.key) };
  if ("keys" in query) {
    const { prefix = "", start = "", end, reverse = false, limit } = query.keys;
    const bounds = { prefix: data("prefix", prefix), start: data("start", start), end: optional(end, (it) => data("end", it)) };
    return { type: "Scan", partition, ...bounds, reverse: Boolean(reverse), limit: pageLimit(limit) };
  }
  const { log, from, before, since, limit, edits = false } = query;
  if ([from, before, since].filter((it) => it !== undefined).length > 1) throw invalid("give only one of from, before and since");
  return {
    type: "ReadLog",
    partition,
    log: data("log", log),
    from: optional(from, (it) => unsigned("position", it)),
    before: optional(before, (it) => unsigned("position", it)),
    sinceMs: optional(since, moment),
    limit: pageLimit(limit),
    edits: Boolean(edits),
  };
}

export function toAnswer(outcome: Outcome): Item | undefined | LogPage | KeyPage {
  if (outcome.type === "Item") return outcome.item;
  if (outcome.type === "Keys") return { items: outcome.items, next: outcome.next };
  const { records, trimmedBefore, more, end } = outcome as Outcome & { type: "Log" };
  return { records, trimmedBefore, more, end };
}
