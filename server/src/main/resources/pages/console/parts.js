// The pieces that every view is made of.

import { h } from "./dom.js";

const TONES = {
  good: ["promoted", "expired", "dropped", "purged", "done", "live"],
  busy: ["created", "mirroring", "copied", "consistent", "running"],
  warn: ["paused", "cancelling"],
};

export function badge(word, tone = Object.keys(TONES).find((name) => TONES[name].includes(word))) {
  return h(`span.badge.${tone ?? ""}`, word);
}

export function card(title, aside, ...body) {
  return h("section.card", h("header", h("h2", title), h("div.aside", aside)), body);
}

export function pageHeading(title, aside, ...buttons) {
  return h("div.page-heading", h("h1", title), aside, h("div.buttons", buttons));
}

/** Parameters without a value are left out. */
export function address(section, query) {
  const search = String(new URLSearchParams(Object.entries(query).filter(([, value]) => value)));
  return `#/${section}${search && "?"}${search}`;
}

/** Links that give a parameter of the section's address each of the values. Undefined stands for all. */
export function filters(section, parameter, values, current, kept = {}) {
  const href = (value) => address(section, { ...kept, [parameter]: value });
  return h(
    "div.filters",
    values.map((value) => h("a", { href: href(value), "aria-current": value === current }, value ?? "all")),
  );
}

export function button(label, onclick, kind = "") {
  return h(`button.${kind}`, { type: "button", onclick }, label);
}

/** A bar of parts, each [fraction, tone]. */
export function bar(...parts) {
  return h(
    "div.bar",
    parts.map(([width, tone]) => h(`div.${tone}`, { width })),
  );
}

export function facts(pairs) {
  return h(
    "dl.facts",
    Object.entries(pairs).map(([name, value]) => h("div", h("dt", name), h("dd", value))),
  );
}

/** A table whose columns map each title to a function of the row. */
export function grid(rows, columns, whenEmpty) {
  if (rows.length === 0) return h("p.empty", whenEmpty);
  const cells = (row) => Object.values(columns).map((cell) => h("td", [cell(row)]));
  const titles = Object.keys(columns).map((title) => h("th", title));
  return h(
    "div.scroll",
    h(
      "table",
      h("thead", h("tr", titles)),
      h(
        "tbody",
        rows.map((row) => h("tr", cells(row))),
      ),
    ),
  );
}

export function waitingFor(reason) {
  return reason && h("p.notice", h("strong", "Waiting for "), reason);
}
