import { get, getIfAllowed } from "../api.js";
import { h } from "../dom.js";
import { ago, bytes, number } from "../format.js";
import { bar, card, grid, pageHeading } from "../parts.js";
import { trafficPlots } from "../plots.js";
import { batchCard, hasEnded } from "./batches.js";
import { siteCards } from "./sites.js";

const NEARLY_FULL = 0.75;
const SURVEY_MILLIS = 30_000;

const survey = { askedAt: 0, placements: [] };

export const overview = {
  load() {
    refreshSurvey();
    return getIfAllowed("/v1/batches");
  },

  render(batches, status) {
    if (!status.traffic) return h("p.notice", "This token is only for some tables. See Tables and Moves.");
    return [
      pageHeading("Overview"),
      h("div.stack", batches?.batches.filter((batch) => !hasEnded(batch)).map(batchCard)),
      trafficPlots(status),
      siteCards(status),
      placementCard(status),
    ];
  },
};

/** Counting each placement's tables reads the whole catalog, so it is asked for seldom, and never waited for. */
function refreshSurvey() {
  if (Date.now() - survey.askedAt < SURVEY_MILLIS) return;
  survey.askedAt = Date.now();
  get("/v1/placements", SURVEY_MILLIS).then(
    ({ placements }) => (survey.placements = placements),
    () => (survey.placements = []),
  );
}

function placementCard(status) {
  const placements = status.placements.map((it) => ({
    ...survey.placements.find(({ name }) => name === it.name),
    ...it,
  }));
  const columns = {
    Placement: ({ name }) => h("strong", name),
    Ring: ({ ring }) => ring,
    Profile: ({ profile, bucket }) => (bucket ? `${profile} in ${bucket}` : profile),
    Tables: ({ tables }) => number(tables),
    Data: (placement) => bytes(placement.bytes),
    "Disk, all sites": disk,
    "Sites agree up to": ({ agreedUpTo, agreementWaitingFor }) =>
      ago(agreedUpTo) + (agreementWaitingFor ? `, waiting for ${agreementWaitingFor}` : ""),
  };
  return card("Placements", "tables and data are counted now and then", grid(placements, columns, "No placements."));
}

function disk({ usedBytes, freeBytes }) {
  const full = usedBytes / (usedBytes + freeBytes) || 0;
  const meter = bar([full, full > NEARLY_FULL ? "bad" : "busy"]);
  return h("div.meter", meter, `${bytes(usedBytes)} used, ${bytes(freeBytes)} free`);
}
