import { get, url } from "../api.js";
import { h } from "../dom.js";
import { bytes, number } from "../format.js";
import { badge, bar, card, filters, grid, pageHeading } from "../parts.js";

const TONES = { up: "good", "catching-up": "busy", draining: "warn", down: "bad" };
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

/** One site at a time, with the nodes that need a look first. */
export const nodeList = {
  load: () => Promise.all([get("/v1/nodes"), allGroups()]),

  render([{ nodes }, groups], status, { query: { site = status.site } }) {
    const here = nodes.filter((it) => it.site === site).toSorted((a, b) => (a.state === "up") - (b.state === "up"));
    const away = groups.flatMap(({ id, ring, replicas }) => {
      const local = replicas.filter((it) => it.site === site);
      const voting = local.filter((it) => it.state === "voting").length;
      return local.filter((it) => it.state !== "voting").map((it) => ({ ...it, id, ring, voting }));
    });
    const ofNodes = {
      Node: ({ name }) => name,
      Ring: ({ ring }) => ring,
      Rack: ({ rack }) => rack || "–",
      State: ({ state }) => badge(state, TONES[state]),
      Replicas: ({ replicas }) => number(replicas),
      Disk: disk,
      "Requests/s": ({ requestsPerSecond }) => number(requestsPerSecond),
    };
    const ofReplicas = {
      Group: ({ id }) => id,
      Ring: ({ ring }) => ring,
      Node: ({ node }) => node,
      State: ({ state }) => badge(state, TONES[state] ?? "busy"),
      "Others that vote": ({ voting }) => voting,
    };
    const sites = status.sites.map((it) => it.name);
    return [
      pageHeading("Nodes", filters("nodes", "site", sites, site)),
      card("Rebuilds", "replicas that join, or are down", grid(away, ofReplicas, "Every replica votes.")),
      h("section.card", grid(here, ofNodes, "This site has no nodes.")),
    ];
  },
};

function disk({ usedBytes, freeBytes }) {
  if (usedBytes == null || freeBytes == null) return "–";
  const size = usedBytes + freeBytes;
  const tone = usedBytes / size > FILLING ? "bad" : "second";
  return h("div.meter", bar([usedBytes / size, tone]), `${bytes(usedBytes)} of ${bytes(size)}`);
}
