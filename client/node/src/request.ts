import { createHash } from "node:crypto";

/** A parameter that is undefined is left out. */
export type Query = Record<string, string | number | undefined>;

/** What to send, to whichever server. */
export interface Request {
  method: "GET" | "PUT" | "PATCH" | "POST" | "DELETE";
  path: string[];
  query?: Query;
  body?: string;
  headers?: Record<string, string | undefined>;
  changesSomething?: boolean;
  /** The server may hold its answer back for so long. */
  waitMs?: number;
}

export function targetOf({ path, query, waitMs }: Request): string {
  const pairs = Object.entries({ ...query, wait: spell(waitMs) })
    .filter(([, value]) => value !== undefined)
    .map(([name, value]) => `${name}=${escaped(String(value))}`);
  return `/v1/${path.map(escaped).join("/")}${pairs.length > 0 ? "?" : ""}${pairs.join("&")}`;
}

/** With this, the server refuses a path that a proxy has tidied. */
export function naming(key: string): Record<string, string> {
  return { "decant-key-digest": createHash("sha256").update(key).digest("hex") };
}

/** Rounds up, so that no document expires early. */
export function spell(ms: number | undefined): string | undefined {
  return ms === undefined ? undefined : `${Math.ceil(ms)}ms`;
}

/** Dots are escaped too, or the keys "." and ".." would read as steps in a path. */
function escaped(text: string): string {
  // Untyped code would otherwise use the key "undefined".
  if (typeof text !== "string") throw new TypeError(`a name or key must be a string, not ${typeof text}`);
  return encodeURIComponent(text).replaceAll(".", "%2E");
}
