// One read or write of a document.

import { createHash } from "node:crypto";
import { Refused } from "./errors.js";
import { stringify } from "./json.js";
import { only } from "./options.js";

export interface Condition {
  /** Only if the document has this version, or any for "*". */
  ifMatch?: string;
}

export interface PutOptions extends Condition {
  /** Only if there is no document. */
  ifAbsent?: boolean;
  /** The document is deleted after so long. */
  ttlMs?: number;
}

export type Write =
  | ({ op: "put"; doc: object } & PutOptions)
  | ({ op: "patch"; doc: object } & Condition)
  | ({ op: "delete" } & Condition);

/** Stores a document unless its key has one or a deletion, and loses to every other write, whenever that is made. */
export type Backfill = { op: "backfill"; doc: object };

/** One step of a batch. With `tableId`, it is for that table and no later one of its name. */
export type Op = ({ op: "get" } | Write | Backfill) & { table: string; tableId?: string; key: string };

/** An op whose document is text, so that all tries send the same, whatever the caller does to its object meanwhile. */
export interface Sealed extends PutOptions {
  op: Op["op"];
  table: string;
  tableId?: string;
  key: string;
  body?: string;
}

const OPTIONS = {
  get: [],
  put: ["doc", "ifMatch", "ifAbsent", "ttlMs"],
  patch: ["doc", "ifMatch"],
  delete: ["ifMatch"],
  backfill: ["doc"],
} as const;

/** @param earlier see {@link stringify} */
export function seal(op: Op, earlier?: string): Sealed {
  if (!Object.hasOwn(OPTIONS, op.op)) throw new TypeError(`there is no op ${op.op}`);
  const given: Sealed & { doc?: object } = op;
  only(given, "op", "table", "tableId", "key", ...OPTIONS[op.op]);
  return { ...op, body: op.op === "get" || op.op === "delete" ? undefined : stringify(op.doc, earlier) };
}

/** Binds a reservation to this write, so that the server refuses it for any other. */
export function digestOf({ op, ifMatch, ifAbsent, ttlMs, body = "" }: Sealed): string {
  const line = [op, ifMatch ?? "-", ifAbsent ? "*" : "-", ttlMs === undefined ? "-" : Math.ceil(ttlMs)].join(" ");
  return createHash("sha256").update(`${line}\n${body}`).digest("hex");
}

/** A cluster takes no digests until its upgrade from release 0.6.0 has ended, whose own servers answer 400. */
export function refusesDigests(error: unknown): boolean {
  return error instanceof Refused && (error.status === 400 || error.code === "format-level-too-low");
}
