import { get, getIfAllowed, post, send, url } from "../api.js";
import { action } from "../dialog.js";
import { h } from "../dom.js";
import { bytes, clock, etaOf, number, percent, shape } from "../format.js";
import { badge, bar, card, facts, grid, pageHeading, waitingFor } from "../parts.js";
import { measure, sizeOf, trafficOf } from "../usage.js";
import { route, stateBadges, STEPS } from "./moves.js";
import { factHistory, timeline } from "./timeline.js";

const SHARD_COUNTS = Array.from({ length: 17 }, (_, power) => 2 ** power);

const isUnderWay = (move) =>
  move?.state === "queued" || STEPS.slice(0, STEPS.indexOf("promoted")).includes(move?.state);

// The cancel of a cancel is taken, but does nothing.
const canBeUndone = (move) => (move.cancellable ?? move.undoable) && move.from?.id !== move.to.id;

export const tablePage = {
  async load({ name, query }) {
    const [table, chosen, audit] = await Promise.all([
      get(url`/v1/tables/${name}`),
      query.move && get(url`/v1/tables/${name}/moves/${query.move}`),
      getIfAllowed(url`/v1/audit?table=${name}&limit=10`),
    ]);
    measure([table]);
    return { table, move: chosen || table.move, audit };
  },

  render: ({ table, move, audit }, status) => [
    pageHeading(
      table.name,
      table.primary ? badge(shape(table.primary)) : badge("being created", "busy"),
      table.primary && pinButton(table),
      table.primary && !isUnderWay(table.move) && startButton(table, status.placements),
    ),
    facts({ Size: sizeOf(table), "Requests/s": trafficOf(table), Home: table.home, Pinned: table.pinned ? "yes" : "no" }),
    move && moveCard(move, table, status.sites),
    h("div.columns", move && factHistory(move), h("div.stack", storageCard(table), audit && auditCard(audit))),
  ],
};

function moveCard(move, table, sites) {
  const { rows, fraction } = move.progress;
  const isLatest = move.id === table.move?.id;
  const latest = h("a", { href: url`#/tables/${table.name}` }, "See the latest move");
  return card(
    [route(move), stateBadges(move)],
    isLatest ? h("div.buttons", steering(move)) : latest,
    bar([fraction, isUnderWay(move) ? "second" : "good"]),
    facts({
      Progress: `${percent(fraction)}, ${number(rows)} rows, ${bytes(move.progress.bytes)}`,
      Order: `${move.kind} by ${move.orderedBy} in ${move.orderedIn}`,
      At: clock(move.orderedAt),
      ...(isUnderWay(move) && { ETA: etaOf(move) }),
      "Can be undone": canBeUndone(move) ? "yes" : "no",
      Id: h("code", move.id),
    }),
    move.cancelledBecause && h("p.notice.bad", h("strong", "Cancelled unasked, "), `as ${move.cancelledBecause}.`),
    waitingFor(move.waitingFor),
    timeline(move, sites),
  );
}

function steering(move) {
  const [from, to] = [shape(move.from), shape(move.to)];
  const steer = (label, verb, text, look) =>
    action(label, {
      title: move.table,
      text,
      ...look,
      act: (_, key) =>
        post(url`/v1/tables/${move.table}/moves/${move.id}/${verb}`, undefined, verb === "cancel" && key).then(showLatest),
    });
  const when = move.paused ? ", once the move is resumed" : "";
  const promote = steer("Promote", "promote", `Make ${to} the primary${when}.`, { kind: "primary" });
  const isFree = isUnderWay(move) && (!move.hold || move.released);
  const undo = isUnderWay(move)
    ? steer("Cancel move", "cancel", `Stay on ${from}, and erase the copy on ${to}.`, { danger: true })
    : steer("Roll back", "cancel", `Go back from ${to} to ${from}. No write is lost.`, { danger: true });
  return [
    move.state === "consistent" && move.hold && !move.released && promote,
    move.paused && steer("Resume", "resume", `Let the move go on${isFree ? `, and make ${to} the primary` : ""}.`),
    !move.paused && isUnderWay(move) && steer("Pause", "pause", "Stop the move where it is, until it is resumed."),
    canBeUndone(move) && undo,
  ];
}

function startButton({ name, id, primary }, placements) {
  const select = (field, values) =>
    h(
      "select",
      { name: field, required: "" },
      !values.includes(primary[field]) && h("option", { value: "" }, "Choose one"),
      values.map((value) => h("option", { selected: value === primary[field] }, value)),
    );
  return action("Start a move", {
    title: `Move ${name}`,
    text: `It is on ${shape(primary)}. Clients go on reading and writing throughout.`,
    kind: "primary",
    fields: [
      h(
        "label",
        "Placement",
        select(
          "placement",
          placements.map((placement) => placement.name),
        ),
      ),
      h("label", "Shards", select("shards", SHARD_COUNTS)),
      h("label", "Keep the old copy for", h("input", { name: "retain", value: "24h", required: "" })),
      h("label.check", h("input", { name: "hold", type: "checkbox" }), "Hold until promoted by hand"),
    ],
    act: ({ placement, shards, retain, hold }, key) =>
      post(
        url`/v1/tables/${name}/moves?tableId=${id}`,
        { placement, shards: Number(shards), retain, hold: !!hold },
        key,
      ).then(showLatest),
  });
}

function pinButton({ name, id, pinned }) {
  return action(pinned ? "Unpin" : "Pin", {
    title: name,
    text: pinned ? "Let policies and proposed plans move it." : "Keep policies and proposed plans from moving it.",
    act: () => send(pinned ? "DELETE" : "PUT", url`/v1/tables/${name}/pin?id=${id}`),
  });
}

function showLatest(move) {
  location.hash = url`#/tables/${move.table}`;
}

function storageCard({ storages, primary }) {
  const columns = {
    Storage: ({ id }) => h("code", id),
    Shape: shape,
    Role: ({ id }) => (id === primary?.id ? badge("primary", "good") : badge("other copy")),
  };
  return card("Storages", null, grid(storages, columns, "None yet."));
}

function auditCard({ entries }) {
  const columns = {
    When: ({ at }) => clock(at),
    Who: ({ actor }) => actor,
    What: (entry) => h("span", { title: `${entry.action} ${entry.request ?? ""}` }, inWords(entry.action)),
    Status: ({ status }) => status ?? "unknown",
  };
  return card("Operators’ actions", null, grid(entries, columns, "None on record."));
}

/** "POST /v1/tables/T/moves/ID/pause" is a pause. */
function inWords(action) {
  const [method, path] = action.split(/[ ?]/);
  const [part, , verb] = path.split("/").slice(4);
  if (part === "pin") return method === "PUT" ? "pin" : "unpin";
  return verb ?? { moves: "move", reverts: "revert" }[part] ?? part ?? { PUT: "create", DELETE: "delete" }[method];
}
