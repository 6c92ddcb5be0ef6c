import { get, post, Problem, url } from "../api.js";
import { action } from "../dialog.js";
import { h } from "../dom.js";
import { ago, bytes, etaOf, number, percent } from "../format.js";
import { badge, bar, card, grid, pageHeading, waitingFor } from "../parts.js";
import { trafficPlots } from "../plots.js";
import { loadMoves, moveGrid } from "./moves.js";

const TONES = { promoted: "good", moving: "second", cancelled: "warn", refused: "bad", waiting: "idle" };
const SWEEP_MILLIS = 300_000;
const ENDED = ["promoted", "cancelled", "refused"];

export const hasEnded = (batch) => ["done", "cancelled"].includes(batch.state);

export const batchList = {
  load: () => get("/v1/batches"),

  render({ batches }) {
    const columns = {
      Batch: link,
      State: (batch) => h("span.badges", stateBadges(batch)),
      Promoted: ({ moves }) => h("div.meter", countsBar(moves), `${number(moves.promoted)} of ${number(moves.total)}`),
      Size: ({ progress }) => bytes(progress.totalBytes),
      Applied: ({ createdAt }) => ago(createdAt),
    };
    const none = ["No batches yet. Make one with ", h("code", "decant plan"), " and ", h("code", "decant apply"), "."];
    return [pageHeading("Batches"), h("section.card", grid(batches, columns, none))];
  },
};

export const batchPage = {
  load: ({ name, query }) => Promise.all([get(url`/v1/batches/${name}`), loadMoves({ ...query, batch: name })]),

  render([batch, page], status, { name, query }) {
    const problems = grid(batch.problems, { Line: ({ line }) => line, Reason: ({ message }) => message });
    return [
      pageHeading("Batch"),
      batchCard(batch),
      trafficPlots(status),
      batch.problems.length > 0 && card("Refused", null, problems),
      card("Moves", "those that it has started, the latest first", moveGrid(page, url`batches/${name}`, query)),
    ];
  },
};

export function batchCard(batch) {
  const { moves, progress } = batch;
  const legend = Object.entries(TONES)
    .filter(([kind, tone]) => moves[kind] > 0 || !["warn", "bad"].includes(tone))
    .map(([kind, tone]) => h("span", h(`span.dot.${tone}`), h("strong", number(moves[kind])), kind));
  const copied = `${bytes(progress.bytes)} of ${bytes(progress.totalBytes)} moved (${percent(progress.fraction)} of the work)`;
  const eta = batch.state === "running" && h("strong", `ETA ${etaOf(batch)}`);
  return card(
    [link(batch), stateBadges(batch)],
    h("div.buttons", steering(batch), undoing(batch)),
    hasEnded(batch) ? countsBar(moves) : progressBar(batch),
    h("div.legend", legend, moves.purged > 0 && h("span", h("strong", number(moves.purged)), "purged"), h("span.rest", copied), eta),
    waitingFor(batch.waitingFor),
  );
}

function steering({ name, state, moves }) {
  if (!["running", "paused"].includes(state)) return [];
  const unfinished = `${number(moves.waiting + moves.moving)} unfinished moves`;
  const steer = (label, verb, text, danger) =>
    action(label, { title: name, text, danger, act: () => post(url`/v1/batches/${name}/${verb}`) });
  return [
    state === "paused"
      ? steer("Resume", "resume", `Let ${unfinished} go on.`)
      : steer("Pause", "pause", `Stop ${unfinished} where they are.`),
    steer(
      "Cancel batch",
      "cancel",
      `Cancel ${unfinished}, and erase what they have copied. Promoted moves stay.`,
      true,
    ),
  ];
}

function undoing({ name, moves, rolledBack }) {
  const kept = moves.promoted - moves.purged;
  if (kept === 0) return [];
  const sweep = (label, verb, text) =>
    action(label, {
      title: name,
      text,
      danger: true,
      async act() {
        const { ordered, skipped } = await post(url`/v1/batches/${name}/${verb}`, undefined, undefined, SWEEP_MILLIS);
        const [first] = skipped;
        const count = `Done for ${number(ordered.length)} of ${number(ordered.length + skipped.length)} tables`;
        if (first) throw new Problem(409, `${count}. ${first.table} was skipped: ${first.reason}`);
      },
    });
  return [
    rolledBack < moves.promoted &&
      sweep("Roll back batch", "rollback", `Take ${number(kept)} tables back, and cancel the other moves.`),
    sweep("Expire batch", "expire", `Erase ${number(kept)} ${rolledBack ? "unused" : "old"} copies now, for good.`),
  ];
}

const stateBadges = ({ state, rolledBack }) => [badge(state), rolledBack > 0 && badge("rolled back", "warn")];

/** Under a greatest rate, all moves of a batch may be copying until just before its end. */
const progressBar = ({ moves, progress }) => {
  const promoted = Math.min(progress.fraction, moves.promoted / moves.total);
  return bar([promoted, TONES.promoted], [progress.fraction - promoted, TONES.moving]);
};

const link = ({ name }) => h("a", { href: url`#/batches/${name}` }, name);

/** Only moves that have ended fill it: all of a batch may be moving from its first second. */
const countsBar = (moves) => bar(...ENDED.map((kind) => [moves[kind] / moves.total, TONES[kind]]));
