import { get, url } from "../api.js";
import { h } from "../dom.js";
import { percent, shape } from "../format.js";
import { badge, bar, filters, grid, pageHeading } from "../parts.js";

export const STEPS = ["created", "mirroring", "copied", "consistent", "promoted", "expired", "dropped", "purged"];
const PAGE = 50;

export const route = ({ from, to }) => `${shape(from)} → ${shape(to)}`;
export const stateBadges = (move) => h("span.badges", badge(move.state), move.paused && badge("paused"));
export const loadMoves = (query) => get(`/v1/moves?${new URLSearchParams({ ...query, limit: PAGE })}`);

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
  return [grid(moves, columns, cursor ? "None on this page." : "No such moves."), nextPage(section, query, cursor)];
}

export function nextPage(section, query, cursor) {
  return cursor && h("a.more", { href: `#/${section}?${new URLSearchParams({ ...query, cursor })}` }, "Next page →");
}
