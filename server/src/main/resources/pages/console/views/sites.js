import { h } from "../dom.js";
import { duration, number } from "../format.js";
import { badge, card } from "../parts.js";
import { isOutOfReach, nodeGrid } from "./nodes.js";

/** Sites report every few seconds, so news this old means trouble. */
const OLD_NEWS_SECONDS = 15;

const isOld = (site) => (site.newsAgeSeconds ?? Infinity) > OLD_NEWS_SECONDS;

export const siteCards = (status) =>
  h(
    "div.sites",
    status.sites.map((site) => siteCard(site, status)),
  );

const away = (ring) => ring.down.length + ring.catchingUp.length;

/** This server asks every node itself. If none of another site's answers, it cannot tell a cut from their end. */
const isUnreachable = (site, status) =>
  site.name !== status.site && site.rings.length > 0 && site.rings.every((ring) => ring.down.length === ring.nodes);

/** Shown on every page, since they stop requests or moves, or the next failure will. */
export const siteNotices = (status) => status.sites.map((site) => noticesOf(site, status));

function noticesOf(site, status) {
  const since = site.newsAgeSeconds == null ? "yet" : `for ${duration(site.newsAgeSeconds)}`;
  const news = `No news from ${site.name} ${since}.`;
  const notice = (what, meaning) => h("p.notice", h("strong", what), meaning);
  if (isUnreachable(site, status) || (isOld(site) && site.rings.length === 0)) {
    const what = isOld(site) ? news : `No node of ${site.name} answers.`;
    return notice(what, " It may be cut off and serving on its own, or be down. Moves wait for it.");
  }
  const hasQuorums = site.rings.every((ring) => ring.failuresToOutage > 0);
  const hasMover = !isOld(site) && site.processes.some((it) => it.role === "mover" && it.ready);
  const what = isOld(site) ? news : `No mover of ${site.name} is ready.`;
  const meaning = isOld(site) ? " Its nodes answer, so its movers are down or stuck." : "";
  return [
    site.rings.length > 0 && hasQuorums && !hasMover && notice(what, `${meaning} Moves wait for it.`),
    site.rings.filter(away).map((ring) => ringNotice(ring, site)),
    site.rings.map(diskNotices),
  ];
}

function diskNotices({ full, nearlyFull }) {
  return [
    full.map((node) => h("p.notice.bad", h("strong", `${node} is full.`), " It refuses writes.")),
    nearlyFull.map((node) => h("p.notice", h("strong", `${node} is over 90% full.`))),
  ];
}

/** In place of any page, while this site's catalog does not answer. */
export function withoutStatus(nodes, query) {
  const down = nodes.filter((it) => it.state === "down" && !isOutOfReach(it.site, nodes)).map((it) => it.name);
  const which = down.length > 0 && ` These are down: ${down.join(", ")}.`;
  return [
    h("p.notice.bad", h("strong", "This site’s catalog does not answer, so only the nodes can be shown."), which),
    h("section.card", nodeGrid(nodes, query)),
  ];
}

function ringNotice({ name, down, catchingUp, failuresToOutage }, site) {
  const risk = failuresToOutage === 0 ? "has lost a quorum, and fails requests" : "is one failure from an outage";
  const nodes = [...down.map((node) => ` ${node} is down.`), ...catchingUp.map((node) => ` ${node} is catching up.`)];
  return h("p.notice.bad", h("strong", `Ring ${name} in ${site.name} ${risk}.`), nodes.join(""));
}

function ringRow(ring, isKnown) {
  const tone = away(ring) || ring.full.length ? "bad" : ring.nearlyFull.length ? "warn" : "good";
  const dot = h(`span.dot.${isKnown ? tone : ""}`);
  const full = ring.full.length ? `, ${ring.full.length} full` : "";
  const up = isKnown ? `${ring.nodes - away(ring)}/${ring.nodes} up${full}` : "unknown";
  return h("li", dot, h("span.name", `ring ${ring.name}`), h("span", "nodes"), h("span", up));
}

function siteCard(site, status) {
  const lag = site.name === status.site ? "this site" : `lag ${duration(site.newsAgeSeconds)}`;
  const members = site.processes.toSorted((a, b) => b.role.localeCompare(a.role) || a.name.localeCompare(b.name));
  const list = h(
    "ul.members",
    members.map((it) => member(it, site)),
    site.rings.map((ring) => ringRow(ring, !isUnreachable(site, status))),
  );
  return card(site.name, isOld(site) ? badge("old news", "warn") : lag, list);
}

function member({ name, role, ready, requestsPerSecond, moveMbPerSecond }, site) {
  const server = role === "server";
  const state = server ? (ready ? "leased" : "no lease") : ready ? "ready" : "silent";
  const load = server ? `${number(requestsPerSecond)} req/s` : `${number(moveMbPerSecond)} MB/s`;
  const shortName = h("span.name", { title: name }, name.replace(`${site.name}-`, ""));
  if (isOld(site)) return h("li.old", h("span.dot"), shortName, h("span"), h("span", "unknown"));
  return h("li", h(`span.dot.${ready ? "good" : "bad"}`), shortName, h("span", state), h("span", load));
}
