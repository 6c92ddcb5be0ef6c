// JSON that keeps every number's value, so that an update does not round the fields that it leaves alone.

import { randomUUID } from "node:crypto";

/** A JSON object. A number that JavaScript would round, such as a 64-bit id, is an {@link ExactNumber}. */
export type Json = { [field: string]: unknown };

/** A number of a document, as its text. It is written back as it came. */
export class ExactNumber {
  constructor(readonly text: string) {
    if (!/^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i.test(text)) throw new TypeError(`${text} is not a JSON number`);
  }

  toString(): string {
    return this.text;
  }
}

// Before Node.js 21, JSON shows no number's text, so such a number goes through as a string that no document can guess.
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]*)"`, "g");
const MAY_BE_ROUNDED = /[:,[]\s*-?(?:[\d.]{16}|[\d.]+e[+-]?\d{3})/i;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export function parse<T>(text: string): T {
  if (!MAY_BE_ROUNDED.test(text)) return JSON.parse(text);
  const marked = text.replace(STRING_OR_NUMBER, (it) => (it.startsWith('"') || survives(it) ? it : `"${MARK}${it}"`));
  return JSON.parse(marked, (_, it) =>
    typeof it === "string" && it.startsWith(MARK) ? new ExactNumber(it.slice(MARK.length)) : it,
  );
}

export function encode(doc: object): string {
  const text: string | undefined = doc instanceof Promise ? undefined : JSON.stringify(doc, mark);
  if (!text?.startsWith("{")) throw new TypeError("a document must be an object");
  return text.replace(MARKED, "$1");
}

function mark(_: string, value: unknown): unknown {
  // JSON.stringify would write null, and so remove the field in a patch.
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON cannot hold ${value}`);
  return value instanceof ExactNumber || typeof value === "bigint" ? `${MARK}${value}` : value;
}

function survives(number: string): boolean {
  return Number.isFinite(Number(number)) && digitsOf(String(Number(number))) === digitsOf(number);
}

function digitsOf(number: string): string {
  return /[1-9](?:\d*[1-9])?/.exec(number.replace(/e.*|\./gi, ""))?.[0] ?? "";
}
