// A move's facts: which site confirmed which step, and when by its own clock.

import { h } from "../dom.js";
import { clock, duration, secondsBetween } from "../format.js";
import { card, grid } from "../parts.js";
import { STEPS } from "./moves.js";

const MEANINGS = {
  created: "it has filled the new copy ahead of time",
  mirroring: "its servers write to both, and it has swept what changed",
  copied: "its new copy has been compared with the other sites’",
  promoted: "no server reads the old copy",
  expired: "it has seen no cancel",
  dropped: "it has given up the old copy",
  purged: "the old copy is erased",
};

export function timeline(move, sites) {
  const rails = sites.map(({ name }) => [h("strong", name), STEPS.map((step) => stop(move, name, step))]);
  return h(
    "div.timeline",
    h("span"),
    STEPS.map((step) => h("span.step", step)),
    rails,
  );
}

function stop(move, site, step) {
  const fact = move.timeline.find((it) => it.site === site && it.step === step);
  if (fact) return h("div.stop.passed", { title: clock(fact.at) }, sinceOrder(move, fact));

  const reached = STEPS.indexOf(move.step) - STEPS.indexOf(step);
  // A step implies those before it. No site confirms "consistent": it means that all have confirmed "copied".
  if (reached > 0 || (reached === 0 && step === "consistent")) return h("div.stop.passed");
  return reached === 0 && move.state !== "superseded"
    ? h("div.stop.awaited", move.paused ? "paused" : "under way")
    : h("div.stop");
}

export function factHistory(move) {
  const confirmations = move.timeline
    .toSorted((a, b) => STEPS.indexOf(b.step) - STEPS.indexOf(a.step) || new Date(b.at) - new Date(a.at))
    .map((fact) => ({ ...fact, text: [h("strong", fact.step), `: ${MEANINGS[fact.step]}`] }));
  const order = { at: move.orderedAt, site: move.orderedIn, text: [h("strong", "ordered"), ` by ${move.orderedBy}`] };
  const columns = { After: (fact) => sinceOrder(move, fact), Site: ({ site }) => site, Fact: ({ text }) => text };
  return card("Facts", "each by its own site’s clock", grid([...confirmations, order], columns));
}

const sinceOrder = (move, fact) => duration(secondsBetween(move.orderedAt, fact.at));
