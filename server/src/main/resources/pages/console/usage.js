// Measuring a table asks its storage nodes, so it is done seldom, one table at a time, and never waited for.

import { get, url } from "./api.js";
import { bytes, number } from "./format.js";

const REMEASURE_MILLIS = 30_000;

let measured = new Map();
let isMeasuring = false;

export const sizeOf = ({ name }) => bytes(measured.get(name)?.bytes);
export const trafficOf = ({ name }) => number(measured.get(name)?.requestsPerSecond);

/** Takes the tables on show, and forgets all others. */
export async function measure(tables) {
  if (isMeasuring) return;
  isMeasuring = true;
  measured = new Map(tables.filter((it) => it.primary).map(({ name }) => [name, measured.get(name) ?? { at: 0 }]));
  for (const [name, { at }] of measured) {
    if (Date.now() - at < REMEASURE_MILLIS) continue;
    const usage = await get(url`/v1/tables/${name}/usage`).catch(() => null);
    measured.set(name, { ...usage, at: Date.now() });
  }
  isMeasuring = false;
}
