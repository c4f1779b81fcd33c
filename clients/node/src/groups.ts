/** Consumer groups. docs/using/groups.md says what they promise. */

import type { Change } from "./changes";
import type { Data } from "./values";

/** The first member makes the group. Later ones must give the same `prefix` and `log`. */
export interface GroupOptions {
  /** Only the partitions whose names begin with it. */
  prefix?: Data;
  /** Only the logs of this name, and no keys. */
  log?: Data;
  /** If this member makes the group, it leaves out what exists before the first batch. */
  fromNow?: boolean;
  /** About how large a batch may be, from 4 KiB to 512 KiB. The default is 64 KiB. */
  batchBytes?: number;
  /** What `groups` calls this member. */
  member?: string;
  signal?: AbortSignal;
}

/** Its methods give false if the member has lost its lease or its node, so that the changes may come again, here or elsewhere. */
export interface GroupBatch {
  changes: Change[];
  /** Says that its work is done. Await it before you take the next batch, or the changes come again. */
  acknowledge(): Promise<boolean>;
  /** A batch that is kept for 6 s is taken away. This gives it 6 s more. */
  renew(): Promise<boolean>;
}

export interface Group {
  name: string;
  prefix: Buffer;
  log?: Buffer;
  /** The group has acknowledged every change that is older than about this. */
  lagMs: number;
  /** One that is `busy` has had one batch for over a second, and so takes no more slices. */
  members: { name: string; node: number; slices: number[]; busy: boolean }[];
}
