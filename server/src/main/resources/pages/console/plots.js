// The rate of moves beside clients' latency: the two numbers that a batch trades against each other.

import { get } from "./api.js";
import { h } from "./dom.js";
import { duration, number } from "./format.js";
import { card } from "./parts.js";

const WIDTH = 600;
const HEIGHT = 132;
const LEFT = 40;
const TOP = 8;
const BOTTOM = HEIGHT - 20;
const SHORTEST_SECONDS = 60;
const LONGEST_SECONDS = 600;
const GAP_SECONDS = 10;

/** The site's own history up to when this tab began to watch, and then what the tab has seen. */
let samples = [];

/** The server gives a p99 of 0 for a time without requests. */
const measured = (traffic) => ({
  ...traffic,
  readP99Millis: traffic.readP99Millis || null,
  writeP99Millis: traffic.writeP99Millis || null,
});

export function recordTraffic(traffic) {
  const now = Date.now();
  if (!(now - samples.at(-1)?.at < 1000 * GAP_SECONDS)) fillIn(now);
  if (now - samples.at(-1)?.at < 500) return;
  samples.push({ at: now, traffic: measured(traffic) });
  while (now - samples[0].at > 1000 * LONGEST_SECONDS) samples.shift();
}

/** A tab in the background is hardly refreshed, so this is needed again when it returns. */
async function fillIn(before) {
  const history = await get("/v1/traffic").catch(() => null);
  if (!history) return;
  const earlier = history.samples.map((it) => ({ at: Date.now() - 1000 * it.ageSeconds, traffic: measured(it.traffic) }));
  samples = [...earlier.filter(({ at }) => at < before), ...samples.filter(({ at }) => at >= before)];
}

export function trafficPlots({ traffic }) {
  const history = samples.map((sample) => ({ ageSeconds: (Date.now() - sample.at) / 1000, traffic: sample.traffic }));
  const figure = (label, field, unit, tone) =>
    h(`span.figure.${tone}`, label, h("strong", number(measured(traffic)[field])), unit);
  const latency = [
    h("span", `${number(traffic.requestsPerSecond)} requests/s`),
    figure("read", "readP99Millis", "ms", "second"),
    figure("write", "writeP99Millis", "ms", "third"),
  ];
  return h(
    "div.columns",
    card("Moving", figure("", "moveMbPerSecond", "MB/s", "first"), plot(history, { moveMbPerSecond: "first" })),
    card("Clients’ p99", latency, plot(history, { readP99Millis: "second", writeP99Millis: "third" })),
  );
}

function plot(history, series) {
  const seconds = Math.max(SHORTEST_SECONDS, history[0]?.ageSeconds ?? 0);
  const top = roundUp(Math.max(1, ...history.flatMap((at) => Object.keys(series).map((f) => at.traffic[f] ?? 0))));
  const x = (age) => WIDTH - (age / seconds) * (WIDTH - LEFT);
  const y = (value) => BOTTOM - (value / top) * (BOTTOM - TOP);

  const rules = [0, top / 2, top].map((value) => [
    h("line", { x1: LEFT, x2: WIDTH, y1: y(value), y2: y(value) }),
    h("text", { x: LEFT - 8, y: y(value) + 4, "text-anchor": "end" }, number(value)),
  ]);
  const curves = Object.entries(series).map(([field, tone]) =>
    unbrokenRuns(history, field).map((run) => {
      const line = `M${run.map((at) => `${x(at.ageSeconds)},${y(at.traffic[field])}`).join("L")}`;
      const area = `${line}V${BOTTOM}H${x(run[0].ageSeconds)}Z`;
      return [h(`path.area.${tone}`, { d: area }), h(`path.curve.${tone}`, { d: line })];
    }),
  );
  const times = [
    h("text", { x: LEFT, y: HEIGHT - 3 }, `${duration(seconds)} ago`),
    h("text", { x: WIDTH, y: HEIGHT - 3, "text-anchor": "end" }, "now"),
  ];
  const label = `A plot of the last ${duration(seconds)}`;
  return h("svg.plot", { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": label }, rules, times, curves);
}

/** A line must not bridge a time of which nothing is known. */
function unbrokenRuns(history, field) {
  const runs = [];
  for (const at of history.filter((sample) => sample.traffic[field] != null)) {
    const run = runs.at(-1);
    if (run && run.at(-1).ageSeconds - at.ageSeconds < GAP_SECONDS) run.push(at);
    else runs.push([at]);
  }
  return runs;
}

function roundUp(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((step) => step * magnitude >= value);
}
