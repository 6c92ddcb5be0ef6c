import { getIfAllowed } from "../api.js";
import { h } from "../dom.js";
import { ago, bytes, number } from "../format.js";
import { bar, card, grid } from "../parts.js";
import { trafficPlots } from "../plots.js";
import { batchCard, hasEnded } from "./batches.js";
import { siteCards } from "./sites.js";

const NEARLY_FULL = 0.85;

export const overview = {
  load: () => Promise.all([getIfAllowed("/v1/batches"), getIfAllowed("/v1/placements")]),

  render: ([batches, placements], status) => [
    h("div.stack", batches?.batches.filter((batch) => !hasEnded(batch)).map(batchCard)),
    trafficPlots(status),
    siteCards(status),
    placementCard(status, placements?.placements ?? []),
  ],
};

function placementCard(status, details) {
  const placements = status.placements.map((seen) => ({ ...details.find(({ name }) => name === seen.name), ...seen }));
  const columns = {
    Placement: ({ name }) => h("strong", name),
    Ring: ({ ring }) => ring,
    Tables: ({ tables }) => number(tables),
    Data: (placement) => bytes(placement.bytes),
    Disk: disk,
    "Repaired up to": ({ agreedUpTo }) => ago(agreedUpTo),
  };
  return card("Placements", null, grid(placements, columns, "No placements."));
}

function disk({ usedBytes, freeBytes }) {
  const full = usedBytes / (usedBytes + freeBytes) || 0;
  const meter = bar([full, full > NEARLY_FULL ? "bad" : "busy"]);
  return h("div.meter", meter, `${bytes(usedBytes)} used, ${bytes(freeBytes)} free`);
}
