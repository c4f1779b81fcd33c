import { Batch } from "./batch";
import { type ChangeBatch, type FeedOptions, Progress } from "./changes";
import { Channel } from "./channel";
import { FlotillaError } from "./errors";
import type { Group, GroupBatch, GroupOptions } from "./groups";
import type { Asked, Outcome, Work, Writing } from "./native";
import { type Answer, type KeyRange, type LogRange, type Query, toAnswer, toAsked } from "./queries";
import type { Effect, Followed, Item, KeyPage, LogPage, Watched } from "./results";
import { type Data, count, data, invalid, optional, refuseGuards, unsigned } from "./values";

/** As the position to follow from, it asks only for what is appended from now on. */
export const END = 2n ** 62n;

const UUID_V7 = /^[0-9a-f]{8}-?[0-9a-f]{4}-?7[0-9a-f]{3}-?[0-9a-f]{4}-?[0-9a-f]{12}$/i;

export interface CallOptions {
  /** Aborting a write leaves its outcome unknown. */
  signal?: AbortSignal;
}

export interface WriteOptions extends CallOptions {
  /** A UUIDv7, or the `requestId` of an error. Writes with the same id take effect at most once. */
  requestId?: string;
}

/** One of many. */
export interface Write {
  partition: Data;
  batch: Batch;
  /** As in `WriteOptions`. */
  requestId?: string;
}

export interface ConnectOptions extends CallOptions {
  /** How long each call is retried for, and connecting too. The default is 10,000. */
  timeoutMs?: number;
  /** The file of the cluster's authority. It turns TLS on. */
  tlsCa?: string;
  /** The files of a client certificate and its key, which name the user. */
  tlsCert?: string;
  tlsKey?: string;
  /** Names the user, in place of a certificate. */
  token?: string;
}

/**
 * `address` is `NAME@HOST:PORT[,HOST:PORT...]`, as one string or in parts. Every call carries the name, and nothing
 * changes it. Without `NAME@` the client trusts whichever cluster answers, and fails if the addresses lead to two.
 */
export async function connect(address: string | string[], options: ConnectOptions = {}): Promise<Client> {
  const { timeoutMs = 10_000, tlsCa, tlsCert, tlsKey, token, signal } = options;
  if (!(timeoutMs > 0)) throw invalid("the timeout must be a number of milliseconds above 0");
  const channel = new Channel();
  try {
    await channel.run({ type: "Connect", addrs: [address].flat(), settings: { timeoutMs, tlsCa, tlsCert, tlsKey, token } }, signal);
  } catch (error) {
    await channel.close();
    throw error;
  }
  return new Client(channel);
}

/**
 * Share one among all that a thread does. Calls that are in flight together are concurrent, and may take
 * effect in any order. Each rejects with a `FlotillaError`.
 */
export class Client {
  readonly #channel: Channel;

  /** @internal */
  constructor(channel: Channel) {
    this.#channel = channel;
  }

  /** Calls in progress, and later ones, fail as CLOSED. An idle client keeps no process alive, closed or not. */
  close(): Promise<void> {
    return this.#channel.close();
  }

  /** Applies a batch, all or nothing, and gives the effect of each of its writes. */
  write(partition: Data, batch: Batch, options: WriteOptions = {}): Promise<Effect[]> {
    return this.#write(partition, batch, options);
  }

  async #write(partition: Data, batch: Batch, options: WriteOptions, guard?: "ifVersion"): Promise<Effect[]> {
    refuseGuards(options, guard);
    const write = writing({ partition, batch, requestId: options.requestId });
    return (await this.#channel.run<"Written">({ type: "Write", write }, options.signal)).effects;
  }

  /** Concurrent batches for any partitions, with their outcomes in order. Each is applied by itself, and gives its own error in its place. */
  async writeMany(writes: readonly Write[], options: CallOptions = {}): Promise<(Effect[] | FlotillaError)[]> {
    refuseGuards(options);
    const checked = writes.map((write) => orError(() => (refuseGuards(write), writing(write))));
    const { outcomes } = await this.#channel.run<"Many">({ type: "WriteMany", writes: checked.filter(isSound) }, options.signal);
    return merged(checked, outcomes, (it) => (it as Outcome & { type: "Written" }).effects);
  }

  /** Gives the key's new version. With `ifVersion` it fails as GUARD_FAILED unless the key is at that version, or `ABSENT`. */
  async put(partition: Data, key: Data, value: Data, options: WriteOptions & { ifVersion?: bigint; ttlMs?: number } = {}): Promise<bigint> {
    return (await this.#write(partition, guarded(key, options).put(key, value, { ttlMs: options.ttlMs }), options, "ifVersion"))[0].version;
  }

  /** It succeeds even if the key is absent, unless `ifVersion` says otherwise. */
  async delete(partition: Data, key: Data, options: WriteOptions & { ifVersion?: bigint } = {}): Promise<void> {
    await this.#write(partition, guarded(key, options).delete(key), options, "ifVersion");
  }

  /** Gives the counter's new value. */
  async increment(partition: Data, key: Data, delta: bigint | number = 1n, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().increment(key, delta), options))[0].counter!;
  }

  /** Gives the record's position. */
  async append(partition: Data, log: Data, record: Data, options?: WriteOptions & { time?: Date | number }): Promise<bigint> {
    return (await this.write(partition, new Batch().append(log, record, options), options))[0].version;
  }

  /** Drops the records at positions below `before`, and gives the log's trim mark. */
  async trim(partition: Data, log: Data, before: bigint, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().trim(log, before), options))[0].version;
  }

  /** See `Batch.setMaxAge`. */
  async setMaxAge(partition: Data, log: Data, maxAgeMs: number, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().setMaxAge(log, maxAgeMs), options);
  }

  /** Gives the position of the marker. It fails as NO_SUCH_RECORD unless the log has data at just that position. */
  async erase(partition: Data, log: Data, position: bigint, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().erase(log, position), options))[0].version;
  }

  /** The record keeps its position and time. It gives and fails as `erase` does. */
  async replace(partition: Data, log: Data, position: bigint, record: Data, options?: WriteOptions): Promise<bigint> {
    return (await this.write(partition, new Batch().replace(log, position, record), options))[0].version;
  }

  async dropLog(partition: Data, log: Data, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().dropLog(log), options);
  }

  /** Deletes every key that starts with `prefix`. */
  async dropKeys(partition: Data, prefix: Data, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().dropKeys(prefix), options);
  }

  /** Drops every key and every log. */
  async dropPartition(partition: Data, options?: WriteOptions): Promise<void> {
    await this.write(partition, new Batch().dropPartition(), options);
  }

  async #read<Q extends Query>(query: Q, signal?: AbortSignal): Promise<Answer<Q>> {
    return toAnswer(await this.#channel.run({ type: "Read", query: toAsked(query) }, signal)) as Answer<Q>;
  }

  /** Gives undefined if the key is absent. */
  get(partition: Data, key: Data, { signal }: CallOptions = {}): Promise<Item | undefined> {
    return this.#read({ partition, key }, signal);
  }

  /** One page of a log. */
  read(partition: Data, log: Data, range: LogRange & CallOptions = {}): Promise<LogPage> {
    const { from, before, since, limit, edits, signal } = range;
    return this.#read({ partition, log, from, before, since, limit, edits }, signal);
  }

  /** One page of keys, from one moment. */
  scanPage(partition: Data, keys: KeyRange & CallOptions = {}): Promise<KeyPage> {
    return this.#read({ partition, keys }, keys.signal);
  }

  /** The keys of the range, up to its `limit`. Each page of them comes from one moment. */
  scan(partition: Data, range: KeyRange & CallOptions = {}): AsyncGenerator<Item, void> {
    // A page's limit must be above 0, but a scan's need not.
    const { limit, signal } = range;
    return begun(() => this.#keys(toAsked({ partition, keys: { ...range, limit: limit === 0 ? undefined : limit } }) as Asked & { type: "Scan" }, limit, signal));
  }

  async *#keys(query: Asked & { type: "Scan" }, limit = Infinity, signal?: AbortSignal): AsyncGenerator<Item, void> {
    while (limit > 0) {
      const { items, next } = await this.#channel.run<"Keys">({ type: "Read", query }, signal);
      yield* items;
      if (!next) return;
      limit -= items.length;
      query = { ...query, [query.reverse ? "end" : "start"]: next, limit: query.limit && limit };
    }
  }

  /** Reads of any partitions, with their answers in order. Each is linearizable by itself, and gives its own error in its place. */
  async readMany<const Q extends readonly Query[]>(queries: Q, { signal }: CallOptions = {}): Promise<{ -readonly [At in keyof Q]: Answer<Q[At]> | FlotillaError }> {
    const checked = queries.map((query) => orError(() => toAsked(query)));
    const { outcomes } = await this.#channel.run<"Many">({ type: "ReadMany", queries: checked.filter(isSound) }, signal);
    return merged(checked, outcomes, toAnswer) as never;
  }

  /** The names of the partition's logs that have a record, in no promised order. */
  logs(partition: Data, { signal }: CallOptions = {}): AsyncGenerator<Buffer, void> {
    return begun(() => this.#names({ type: "ListLogs", partition: data("partition", partition) }, signal));
  }

  /** The names of the partitions that start with `prefix` and hold anything, in no promised order. It visits every shard. */
  partitions(prefix: Data = "", { signal }: CallOptions = {}): AsyncGenerator<Buffer, void> {
    return begun(() => this.#names({ type: "ListPartitions", prefix: data("prefix", prefix) }, signal));
  }

  async *#names(query: Asked & { cursor?: Data }, signal?: AbortSignal): AsyncGenerator<Buffer, void> {
    for (;;) {
      const { names, next } = await this.#channel.run<"Names">({ type: "Read", query }, signal);
      yield* names;
      if (!next) return;
      query = { ...query, cursor: next };
    }
  }

  /**
   * A log's records from the position `from` on, with no gap or repeat, for ever. With `edits` it also gives erased
   * records and markers. It begins when it is first asked for a record, and carries on by itself after a failover.
   * It throws if it is refused for good, or if no node has served it for the client's timeout.
   */
  follow(partition: Data, log: Data, { from = 0n, edits = false, signal }: CallOptions & { from?: bigint; edits?: boolean } = {}): AsyncGenerator<Followed, void> {
    return begun(() => {
      const work: Work = { type: "Follow", partition: data("partition", partition), log: data("log", log), from: unsigned("position", from), edits };
      return this.#channel.source<"Events", Followed>(work, signal, ({ events }) => events.filter((it) => it.kind !== "caughtUp") as Followed[]);
    });
  }

  /** A key's state and then its changes, or with `prefix` those of every key that starts with `key`. It throws as `follow` does. */
  watch(partition: Data, key: Data, { prefix = false, signal }: CallOptions & { prefix?: boolean } = {}): AsyncGenerator<Watched, void> {
    return begun(() => {
      const work: Work = { type: "Watch", partition: data("partition", partition), key: data("key", key), isPrefix: prefix };
      return this.#channel.source<"Events", Watched>(work, signal, ({ events }) => events as Watched[]);
    });
  }

  /** All that the cluster holds, and then each change. A batch, if only an empty one, comes about every second. It throws as `follow` does. */
  changes({ cursor, prefix = "", slice = 0, slices = 1, awaitsExpiry = false, signal }: FeedOptions = {}): AsyncGenerator<ChangeBatch, void> {
    return begun(() => {
      const share = { slice: count("slice", slice), slices: count("number of slices", slices) };
      const work: Work = { type: "Feed", cursor: optional(cursor, (it) => data("cursor", it, Infinity)), prefix: data("prefix", prefix), ...share, awaitsExpiry };
      const progress = new Progress();
      return this.#channel.source<"Changes", ChangeBatch>(work, signal, (batch) => [progress.pass(batch)]);
    });
  }

  /** A member's share of the group's changes. A batch, if only an empty one, comes about every second. Ending the loop leaves the group. It throws as `follow` does. */
  group(group: string, { prefix = "", log, fromNow = false, batchBytes = 0, member = "", signal }: GroupOptions = {}): AsyncGenerator<GroupBatch, void> {
    return begun(() => {
      const scope = { prefix: data("prefix", prefix), log: optional(log, (it) => data("log", it)) };
      const work: Work = { type: "Join", group, ...scope, fromNow, batchBytes: count("size of a batch", batchBytes), member };
      return this.#channel.source<"Work", GroupBatch>(work, signal, ({ batch, changes }, source) => {
        const tell = async (type: "Acknowledge" | "Renew") => (await this.#channel.run<"Flag">({ type, source, batch }, signal)).value;
        return [{ changes, acknowledge: () => tell("Acknowledge"), renew: () => tell("Renew") }];
      });
    });
  }

  /** In order of name. */
  async groups({ signal }: CallOptions = {}): Promise<Group[]> {
    return (await this.#channel.run<"Groups">({ type: "Groups" }, signal)).groups;
  }

  /** Has the group start again, from the beginning or from now. Its members join again by themselves. */
  async resetGroup(group: string, { fromNow = false, signal }: CallOptions & { fromNow?: boolean } = {}): Promise<void> {
    await this.#channel.run({ type: "ResetGroup", group, fromNow }, signal);
  }

  /** Gives whether it existed. It fails as INVALID while the group has members. */
  async deleteGroup(group: string, { signal }: CallOptions = {}): Promise<boolean> {
    return (await this.#channel.run<"Flag">({ type: "DeleteGroup", group }, signal)).value;
  }
}

function writing({ partition, batch, requestId }: Write): Writing {
  if (!(batch instanceof Batch)) throw invalid("a write takes a Batch");
  if (requestId !== undefined && !(typeof requestId === "string" && UUID_V7.test(requestId))) throw invalid("a request id is a UUIDv7, as text");
  return { partition: data("partition", partition), guards: [...batch.guards], mutations: [...batch.mutations], requestId };
}

function guarded(key: Data, options: { ifVersion?: bigint }): Batch {
  if (!("ifVersion" in options)) return new Batch();
  if (options.ifVersion === undefined) throw invalid("`ifVersion` is undefined; give ABSENT for a key that must not exist, or leave the option out");
  return new Batch().ifVersion(key, options.ifVersion);
}

/** Has an iterator's arguments copied and checked at the call. One that is refused fails the first `next`. */
function begun<T>(begin: () => AsyncGenerator<T, void>): AsyncGenerator<T, void> {
  const iterator = orError(begin);
  return isSound(iterator) ? iterator : (async function* (): AsyncGenerator<T, void> { yield Promise.reject<T>(iterator); })();
}

function orError<T>(check: () => T): T | FlotillaError {
  try {
    return check();
  } catch (error) {
    if (error instanceof FlotillaError) return error;
    throw error;
  }
}

const isSound = <T>(checked: T | FlotillaError): checked is T => !(checked instanceof FlotillaError);

/** `outcomes` are those of the parts of a call that were sound, and so were sent. */
function merged<T>(parts: unknown[], outcomes: Outcome[], read: (outcome: Outcome) => T): (T | FlotillaError)[] {
  let at = 0;
  return parts.map((part) => {
    if (part instanceof FlotillaError) return part;
    const outcome = outcomes[at++];
    return outcome.type === "Failed" ? new FlotillaError(outcome.failure) : read(outcome);
  });
}
