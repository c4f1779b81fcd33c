/** What calls return. Names and values come back as Buffers, and versions and positions as bigints. */

export interface Item {
  key: Buffer;
  value: Buffer;
  version: bigint;
}

export interface KeyPage {
  items: Item[];
  /** The `start` of the next page, or in reverse its `end`, unless this is the last. */
  next?: Buffer;
}

export interface LogRecord {
  /** Only a reader that asks for edits gets any but "data". The last two are the markers that edits append. */
  kind: "data" | "erased" | "erasure" | "replacement";
  position: bigint;
  /** Empty unless it is data. */
  value: Buffer;
  /** When it was appended, in milliseconds since 1970. */
  timeMs: number;
  /** Of a marker: the position of the record that was edited. */
  target?: bigint;
}

export interface LogPage {
  /** Oldest first, whichever way the log was read. */
  records: LogRecord[];
  /** The log's trim mark, if the range reached below it, and otherwise 0n. */
  trimmedBefore: bigint;
  /** A limit ended the page, so the range may hold more. */
  more: boolean;
  /** The position of the log's last record, which may be a marker, or 0n if it has none. */
  end: bigint;
}

export interface Effect {
  /** A key's new version, a record's or a marker's position, or a log's trim mark. */
  version: bigint;
  /** After an increment. */
  counter?: bigint;
}

export type Followed =
  | LogRecord
  /** Any records between the last one followed and `before` were trimmed unseen. */
  | { kind: "trimmed"; before: bigint }
  /** A recovery may have lost records that were followed. Forget those from `resumeFrom` on, which come again. */
  | { kind: "rewound"; resumeFrom: bigint };

export type Watched =
  | ({ kind: "item" } & Item)
  /** The key is deleted, dropped or expired, or never was. */
  | { kind: "absent"; key: Buffer }
  /** Every key that starts with `prefix` has been dropped. */
  | { kind: "absentPrefix"; prefix: Buffer }
  /** Forget all of the watched prefix's keys, since its whole state follows. */
  | { kind: "reset" }
  /** All that was acknowledged before the watch began, or last resumed, has come. */
  | { kind: "caughtUp" };
