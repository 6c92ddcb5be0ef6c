import { get, url } from "../api.js";
import { h } from "../dom.js";
import { shape } from "../format.js";
import { grid, pageHeading } from "../parts.js";
import { measure, sizeOf, trafficOf } from "../usage.js";
import { pageLinks, pageQuery, route, stateBadges } from "./moves.js";

const PAGE = 25;

/** The server searches its index of names. */
export const tableSearch = {
  async load({ query }) {
    const page = await get(`/v1/tables?${pageQuery(query, PAGE)}`);
    measure(page.tables);
    return page;
  },

  render({ tables, cursor }, status, { query }) {
    const search = h("input.search", {
      type: "search",
      placeholder: "Name has…",
      "aria-label": "Search tables",
      value: query.contains,
      oninput: ({ target }) => location.replace(url`#/tables?contains=${target.value.trim().toLowerCase()}`),
    });
    const columns = {
      Table: ({ name }) => h("a", { href: url`#/tables/${name}` }, name),
      Primary: ({ primary }) => (primary ? shape(primary) : "being created"),
      Size: sizeOf,
      "Requests/s": trafficOf,
      Copies: ({ storages }) => storages.length,
      "Latest move": ({ move }) => move && route(move),
      State: ({ move }) => move && stateBadges(move),
    };
    return [
      pageHeading("Tables", search),
      h("section.card", grid(tables, columns, "No such tables."), pageLinks("tables", query, cursor)),
    ];
  },
};
