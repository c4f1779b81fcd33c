/** Those of store.proto, and then the client's own. A newer node may give others. */
export type Reason =
  | "NOT_LEADER" | "NO_QUORUM" | "OVERLOADED" | "DEADLINE_PASSED" | "INTERRUPTED"
  | "GUARD_FAILED" | "NOT_A_COUNTER" | "COUNTER_OVERFLOW" | "NO_SUCH_RECORD" | "TIME_OUT_OF_ORDER"
  | "INVALID" | "DISK_FULL" | "FUTURE_REQUEST_ID" | "EXPIRED_REQUEST_ID" | "UNAUTHENTICATED" | "DENIED"
  | "UNKNOWN_NAME" | "RENAMED"
  | "CANNOT_CONNECT" | "ABORTED" | "CLOSED" | "INTERNAL";

export type Failure = Pick<FlotillaError, "reason" | "message"> & Partial<FlotillaError>;

/** A call failed. If it would have changed anything, it had no effect, unless `outcomeUnknown` is true. */
export class FlotillaError extends Error {
  override readonly name = "FlotillaError";
  declare readonly reason: Reason;
  /** The write may have taken effect, or may yet. To find out, repeat it with `requestId`. A reset or deletion of a group has none. */
  readonly outcomeUnknown: boolean = false;
  /** Of a write that was begun. */
  declare readonly requestId?: string;
  /** For GUARD_FAILED: the first guard that failed, counted from 0. */
  declare readonly guard?: number;
  /** Of one of many writes: the guard or write of its batch that failed, if one did. The guards are counted first, from 0. */
  declare readonly step?: number;
  /** For GUARD_FAILED: that key's version, which is 0n if it is absent, or that log's end. */
  declare readonly version?: bigint;
  /** For OVERLOADED: what was full, such as "requests". */
  declare readonly limit?: string;
  /** For a position that is not from its shard's history: forget the records from here on, and read them again. */
  declare readonly resumeFrom?: bigint;

  constructor({ message, ...details }: Failure) {
    super(message);
    Object.assign(this, details);
  }

  /** JSON has no `bigint`, so those become strings. */
  toJSON(): object {
    return Object.fromEntries(Object.entries({ ...this, message: this.message }).map(([name, it]) => [name, typeof it === "bigint" ? String(it) : it]));
  }
}
