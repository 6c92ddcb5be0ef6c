import { get, url } from "../api.js";
import { h } from "../dom.js";
import { ago, bytes, number } from "../format.js";
import { badge, card, facts, grid, pageHeading } from "../parts.js";

const SHOWN = 20;

export const policyList = {
  load: () => get("/v1/policies"),

  render({ policies }) {
    const none = h("p.empty", "No policies. Set one with ", h("code", "decant policy set"), ".");
    return [pageHeading("Policies"), h("div.stack", policies.length ? policies.map(policyCard) : none)];
  },
};

function policyCard({ name, kind, dryRun, lastRun, ...terms }) {
  const batch = lastRun?.batch && h("a", { href: url`#/batches/${lastRun.batch}` }, lastRun.batch);
  const shown = {
    Prefix: terms.tablePrefix,
    Idle: terms.idle,
    "Requests/s": terms.rate,
    To: terms.to,
    Every: terms.every,
    "Window, UTC": terms.window,
    "Most a day": terms.maxBytesPerDay != null && bytes(terms.maxBytesPerDay),
    Cooldown: terms.cooldown,
    "Last run": lastRun ? ago(lastRun.at) : "none yet",
  };
  return card(
    [name, badge(kind), dryRun && badge("only reports", "warn")],
    batch,
    facts(Object.fromEntries(Object.entries(shown).filter(([, value]) => value))),
    lastRun && (lastRun.problem ? h("p.notice.bad", `It could not run: ${lastRun.problem}`) : outcome(lastRun, dryRun)),
  );
}

function outcome({ moves, skipped }, dryRun) {
  const rows = [
    ...moves.slice(0, SHOWN).map((table) => ({ table, what: dryRun ? "would be moved" : "was ordered to move" })),
    ...skipped.slice(0, SHOWN).map(({ table, why }) => ({ table, what: `was skipped: ${why}` })),
  ];
  const columns = {
    Table: ({ table }) => h("a", { href: url`#/tables/${table}` }, table),
    "In the last run": ({ what }) => what,
  };
  const more = moves.length + skipped.length - rows.length;
  return [grid(rows, columns, "It found nothing to move."), more > 0 && h("p.empty", `And ${number(more)} more.`)];
}
