// JSON that keeps every number's value, so that an update does not change the fields that it leaves alone.

import { randomUUID } from "node:crypto";

/** A JSON object. A number that JavaScript would round, such as a 64-bit id, is an {@link ExactNumber}. */
export type Json = { [field: string]: unknown };

// A copy loses its prototype, but keeps this field. Its value is one that no stored document has.
const EXACT = "decant.exactNumber";
const THIS_PROGRAM = randomUUID();

/** A number of a document, as its text. It is written back as it came, and so is any copy of it. */
export class ExactNumber {
  readonly [EXACT] = THIS_PROGRAM;

  constructor(readonly text: string) {
    if (!/^-?(0|[1-9]\d*)(\.\d+)?(e[+-]?\d+)?$/i.test(text)) throw new TypeError(`${text} is not a JSON number`);
  }

  toString(): string {
    return this.text;
  }

  /** With +, JavaScript would join the texts, and an update would store a string in place of the sum. */
  [Symbol.toPrimitive](hint: string): string {
    if (hint === "default")
      throw new TypeError(`${this.text} is an ExactNumber: use BigInt(), Number() or String() on it`);
    return this.text;
  }
}

// Before Node.js 21, JSON shows no number's text, so such a number goes through as a string that no document can guess.
const MARK = randomUUID();
const MARKED = new RegExp(`"${MARK}([^"]*)"`, "g");
const MAY_BE_ROUNDED = /[:,[]\s*-?(?:[\d.]{16}|[\d.]+e[+-]?\d{3})/i;
const STRING_OR_NUMBER = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*/g;

export function parse<T>(text: string): T {
  return MAY_BE_ROUNDED.test(text) ? parseKeeping(text, (number) => !survives(number)) : JSON.parse(text);
}

/**
 * A document's text, with each {@link ExactNumber} as a number. It throws a TypeError for what JSON cannot hold.
 *
 * @param earlier the text that the document was read from. A number that is still the same keeps its spelling, such as
 * 1.0, which other languages tell from 1
 */
export function stringify(doc: object, earlier?: string): string {
  const spelled = earlier === undefined ? undefined : parseKeeping(earlier, (it) => it !== String(Number(it)));
  const counterparts = new Map<unknown, unknown>();
  const text: string | undefined = JSON.stringify(doc, function (this: Json, name: string, value: unknown) {
    const before = counterparts.size === 0 ? spelled : (counterparts.get(this) as Json | undefined)?.[name];
    if (typeof value === "object" && value !== null)
      counterparts.set(value, hasShifted(value, before) ? undefined : before);
    if (before instanceof ExactNumber && value === Number(before.text) && survives(before.text)) {
      return `${MARK}${before.text}`;
    }
    return written(value, this[name], Array.isArray(this));
  });
  if (!text?.startsWith("{")) throw new TypeError("a document must be an object");
  return text.replace(MARKED, "$1");
}

function hasShifted(value: object, before: unknown): boolean {
  return Array.isArray(value) && Array.isArray(before) && value.length !== before.length && !hasAllOf(before, value);
}

function hasAllOf(before: unknown, value: unknown): boolean {
  if (before instanceof ExactNumber) {
    return value instanceof ExactNumber ? value.text === before.text : value === Number(before.text);
  }
  if (typeof before !== "object" || before === null || typeof value !== "object" || value === null) {
    return value === before;
  }
  return Object.entries(before).every(([name, it]) => hasAllOf(it, (value as Json)[name]));
}

function parseKeeping<T>(text: string, isKept: (number: string) => boolean): T {
  const marked = text.replace(STRING_OR_NUMBER, (it) => (!it.startsWith('"') && isKept(it) ? `"${MARK}${it}"` : it));
  const whole = { value: JSON.parse(marked) };
  // A reviver would overflow the stack on a deep document, and so fail all others on its page.
  const left: Json[] = [whole];
  for (let holder = left.pop(); holder !== undefined; holder = left.pop()) {
    for (const [name, it] of Object.entries(holder)) {
      if (typeof it === "object" && it !== null) left.push(it as Json);
      else if (typeof it === "string" && it.startsWith(MARK)) holder[name] = new ExactNumber(it.slice(MARK.length));
    }
  }
  return whole.value;
}

/** JSON.stringify would write null, {} or nothing for what it cannot hold. In a patch, null removes the field. */
function written(value: unknown, beforeToJson: unknown, isInArray: boolean): unknown {
  if (typeof value === "bigint") return `${MARK}${value}`;
  if (typeof value === "number" && !Number.isFinite(value)) throw new TypeError(`JSON cannot hold ${value}`);
  // Its digits alone would be those of another integer, which would come back as an ExactNumber.
  if (typeof value === "number" && Math.abs(value) > Number.MAX_SAFE_INTEGER && !survives(String(value))) {
    return `${MARK}${value.toExponential()}`;
  }
  if (value === null && kindOf(beforeToJson) === "Date") throw new TypeError("JSON cannot hold an invalid Date");
  if (typeof value === "function" || typeof value === "symbol" || (value === undefined && isInArray)) {
    throw new TypeError(`JSON cannot hold this ${typeof value}`);
  }
  if (typeof value !== "object" || value === null || Array.isArray(value)) return value;
  if (kindOf(value) !== "Object") throw new TypeError(`JSON cannot hold this ${kindOf(value)}`);
  if (!Object.hasOwn(value, EXACT)) return value;
  const copy = value as ExactNumber;
  if (copy[EXACT] !== THIS_PROGRAM) {
    throw new TypeError(`the ExactNumber ${copy.text} is from another program, which must send it with stringify`);
  }
  return `${MARK}${new ExactNumber(copy.text)}`;
}

function kindOf(value: unknown): string {
  return Object.prototype.toString.call(value).slice("[object ".length, -1);
}

function survives(number: string): boolean {
  const value = Number(number);
  if (/^-?\d+$/.test(number))
    return Number.isSafeInteger(value) || (String(value) === number && BigInt(value) === BigInt(number));
  return Number.isFinite(value) && digitsOf(String(value)) === digitsOf(number);
}

function digitsOf(number: string): string {
  return /[1-9](?:\d*[1-9])?/.exec(number.replace(/e.*|\./gi, ""))?.[0] ?? "";
}
