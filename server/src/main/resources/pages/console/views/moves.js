import { get, url } from "../api.js";
import { h } from "../dom.js";
import { percent, shape } from "../format.js";
import { address, badge, bar, filters, grid, pageHeading } from "../parts.js";

export const STEPS = ["created", "mirroring", "copied", "consistent", "promoted", "expired", "dropped", "purged"];
const PAGE = 50;

/** A cancel goes from a copy to itself, and its later states speak of the mirror that it gave up. */
export function route({ kind, from, to }) {
  if (kind === "cancel" || kind === "replacement") return `cancel: stays on ${shape(to)}`;
  return `${kind === "rollback" ? "rollback: " : ""}${shape(from)} → ${shape(to)}`;
}

export function stateBadges(move) {
  const isCancel = move.kind === "cancel" || move.kind === "replacement";
  const isOver = STEPS.indexOf(move.state) >= STEPS.indexOf("promoted");
  const state = isCancel && move.state !== "superseded" ? (isOver ? "cancelled" : "cancelling") : move.state;
  const isReleased = move.released && !isOver && move.state !== "superseded";
  return h("span.badges", badge(state), move.paused && badge("paused"), isReleased && badge("to be promoted", "busy"));
}

/** The address keeps the cursors of all pages so far, so that there is a way back. */
const cursorsOf = (query) => query.pages?.split(",") ?? [];

export function pageQuery({ pages, ...query }, limit) {
  const cursor = cursorsOf({ pages }).at(-1);
  return new URLSearchParams({ ...query, ...(cursor && { cursor }), limit });
}

export const loadMoves = (query) => get(`/v1/moves?${pageQuery(query, PAGE)}`);

export const moveList = {
  load: ({ query }) => loadMoves(query),

  render(page, status, { query }) {
    const states = filters("moves", "state", [undefined, "queued", ...STEPS], query.state);
    return [pageHeading("Moves", states), h("section.card", moveGrid(page, "moves", query))];
  },
};

export function moveGrid({ moves, cursor }, section, query) {
  const columns = {
    Table: ({ table, id }) => h("a", { href: url`#/tables/${table}?move=${id}` }, table),
    Route: route,
    State: stateBadges,
    Progress: ({ progress: { fraction } }) => h("div.meter", bar([fraction, "second"]), percent(fraction)),
    "Waiting for": ({ waitingFor }) => waitingFor,
  };
  return [grid(moves, columns, cursor ? "None on this page." : "No such moves."), pageLinks(section, query, cursor)];
}

export function pageLinks(section, query, cursor) {
  const cursors = cursorsOf(query);
  const link = (label, pages) => h("a.more", { href: address(section, { ...query, pages: pages.join(",") }) }, label);
  return [
    cursors.length > 0 && link("← Previous page", cursors.slice(0, -1)),
    cursor && link("Next page →", [...cursors, cursor]),
  ];
}
