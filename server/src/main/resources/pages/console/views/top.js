import { get, getIfAllowed, url } from "../api.js";
import { h } from "../dom.js";
import { bytes, number } from "../format.js";
import { card, filters, grid, pageHeading } from "../parts.js";

const IDLE = "No requests in the last seconds.";
const RATES = {
  "Requests/s": ({ requestsPerSecond }) => number(requestsPerSecond),
  "Bytes/s": ({ bytesPerSecond }) => bytes(bytesPerSecond),
};

export const topLists = {
  load: ({ query: { by = "requests" } }) =>
    Promise.all([get(url`/v1/top/tables?by=${by}`), getIfAllowed(url`/v1/top/tokens?by=${by}`)]),

  render([tables, tokens], status, { query: { by = "requests" } }) {
    const ofTables = { Table: ({ name }) => h("a", { href: url`#/tables/${name}` }, name), ...RATES };
    const ofTokens = { Token: ({ name }) => name, ...RATES, "Refused/s": (it) => number(it.refusedPerSecond) };
    return [
      pageHeading("Top", filters("top", "by", ["requests", "bytes"], by)),
      card("Busiest tables", "in all sites, over about 15 seconds", grid(tables.top, ofTables, IDLE)),
      tokens && card("Busiest tokens", null, grid(tokens.top, ofTokens, IDLE)),
    ];
  },
};
