import { get, url } from "../api.js";
import { h } from "../dom.js";
import { bytes, duration, number } from "../format.js";
import { badge, bar, card, filters, grid, pageHeading } from "../parts.js";

const TONES = { up: "good", "catching-up": "busy", draining: "warn", down: "bad", full: "bad", unreachable: "warn" };
const FILLING = 0.75;

async function allGroups() {
  let page = await get("/v1/groups?limit=1000");
  const groups = page.groups;
  while (page.cursor) {
    page = await get(url`/v1/groups?limit=1000&cursor=${page.cursor}`);
    groups.push(...page.groups);
  }
  return groups;
}

const fullness = ({ freeBytes, diskBytes }) => (diskBytes ? 1 - freeBytes / diskBytes : 0);

/** Each gives the figure by which a node comes first. */
const ORDERS = {
  trouble: (node) => Number(node.state !== "up" || node.full),
  disk: fullness,
  requests: (node) => node.requestsPerSecond ?? 0,
  replicas: (node) => node.replicas,
};

/** If no node of a site answers, they may be well, and beyond a cut. */
export const isOutOfReach = (site, nodes) => nodes.every((it) => it.site !== site || it.state === "down");

export const nodeList = {
  load: () => Promise.all([get("/v1/nodes"), allGroups()]),

  render([{ nodes }, groups], status, { query }) {
    const sites = status.sites.map((it) => it.name);
    const shown = sites.filter((it) => it === (query.site ?? it));
    const reached = shown.filter((it) => it === status.site || !isOutOfReach(it, nodes));
    const away = groups.flatMap(({ id, ring, replicas }) =>
      reached.flatMap((site) => {
        const local = replicas.filter((it) => it.site === site);
        const voting = local.filter((it) => it.state === "voting").length;
        return local.filter((it) => it.state !== "voting").map((it) => ({ ...it, id, ring, voting }));
      }),
    );
    const ofReplicas = {
      Group: ({ id }) => id,
      Ring: ({ ring }) => ring,
      Node: ({ node }) => node,
      State: ({ state }) => badge(state, TONES[state] ?? "busy"),
      "Others that vote": ({ voting }) => voting,
    };
    const well = reached.length === shown.length ? "Every replica votes." : "None in the sites that answer.";
    const orders = filters("nodes", "sort", Object.keys(ORDERS), query.sort ?? "trouble", query);
    return [
      pageHeading("Nodes", filters("nodes", "site", [undefined, ...sites], query.site, query)),
      card("Rebuilds", "replicas that join, or are down", grid(away, ofReplicas, well)),
      card("Machines", orders, nodeGrid(nodes, query, status.site)),
    ];
  },
};

export function nodeGrid(nodes, { site, sort }, ownSite) {
  const figure = Object.hasOwn(ORDERS, sort) ? ORDERS[sort] : ORDERS.trouble;
  const sites = [...new Set(nodes.map((it) => it.site))];
  const unreachable = sites.filter((it) => it !== ownSite && isOutOfReach(it, nodes));
  const stateOf = (node) => (unreachable.includes(node.site) ? "unreachable" : node.full ? "full" : node.state);
  const columns = {
    Node: ({ name }) => name,
    Site: (node) => node.site,
    Ring: ({ ring }) => ring,
    Rack: ({ rack }) => rack || "–",
    State: (node) => badge(stateOf(node), TONES[stateOf(node)]),
    Replicas: ({ replicas }) => number(replicas),
    Disk: disk,
    "Full in": ({ daysUntilFull }) => duration(daysUntilFull && daysUntilFull * 86400),
    "Requests/s": ({ requestsPerSecond }) => number(requestsPerSecond),
  };
  const shown = nodes.filter((it) => it.site === (site ?? it.site)).toSorted((a, b) => figure(b) - figure(a));
  return grid(shown, columns, "This site has no nodes.");
}

/** Other programs' files fill a disk too. */
function disk(node) {
  if (node.diskBytes == null) return "–";
  const meter = bar([fullness(node), fullness(node) > FILLING ? "bad" : "second"]);
  return h("div.meter", meter, `${bytes(node.freeBytes)} free of ${bytes(node.diskBytes)}`);
}
