import { h } from "../dom.js";
import { duration, number } from "../format.js";
import { badge, card } from "../parts.js";

/** Sites report every few seconds, so news this old means trouble. */
const OLD_NEWS_SECONDS = 15;

const isOld = (site) => (site.newsAgeSeconds ?? Infinity) > OLD_NEWS_SECONDS;

export const siteCards = (status) =>
  h(
    "div.sites",
    status.sites.map((site) => siteCard(site, status)),
  );

/** Shown on every page, since all that a page says of such a site is as old. */
export function oldNews(status) {
  return status.sites.filter(isOld).map((site) => {
    const since = site.newsAgeSeconds == null ? "yet" : `for ${duration(site.newsAgeSeconds)}`;
    const meaning = " It may be cut off and serving on its own. Moves wait for it.";
    return h("p.notice", h("strong", `No news from ${site.name} ${since}.`), meaning);
  });
}

const away = (ring) => ring.down.length + ring.catchingUp.length;

/** Shown on every page, since the next failure stops requests. */
export function ringsAtRisk(status) {
  return status.sites
    .filter((site) => !isOld(site))
    .flatMap((site) => site.rings.filter(away).map((ring) => ringNotice(ring, site)));
}

function ringNotice({ name, down, catchingUp, failuresToOutage }, site) {
  const risk = failuresToOutage === 0 ? "has lost a quorum" : "is one failure from an outage";
  const nodes = [...down.map((node) => ` ${node} is down.`), ...catchingUp.map((node) => ` ${node} is catching up.`)];
  return h("p.notice.bad", h("strong", `Ring ${name} in ${site.name} ${risk}.`), nodes.join(""));
}

function ringRow(ring) {
  const dot = h(`span.dot.${away(ring) ? "bad" : "good"}`);
  const up = `${ring.nodes - away(ring)}/${ring.nodes} up`;
  return h("li", dot, h("span.name", `ring ${ring.name}`), h("span", "nodes"), h("span", up));
}

function siteCard(site, status) {
  const lag = site.name === status.site ? "this site" : `lag ${duration(site.newsAgeSeconds)}`;
  const members = site.processes.toSorted((a, b) => b.role.localeCompare(a.role) || a.name.localeCompare(b.name));
  const list = h(
    "ul.members",
    members.map((it) => member(it, site)),
    site.rings.map(ringRow),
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
