// Routes the address to a view, and refreshes it every second. A view is {load(route), render(data, status, route)}.

import { get, isSignedIn, signIn, signOut } from "./api.js";
import { allowActions, closeDialogs } from "./dialog.js";
import { h, patch } from "./dom.js";
import { ago } from "./format.js";
import { badge, button } from "./parts.js";
import { recordTraffic } from "./plots.js";
import { backupList } from "./views/backups.js";
import { batchList, batchPage } from "./views/batches.js";
import { moveList } from "./views/moves.js";
import { nodeList } from "./views/nodes.js";
import { overview } from "./views/overview.js";
import { policyList } from "./views/policies.js";
import { siteNotices, withoutStatus } from "./views/sites.js";
import { tablePage } from "./views/table.js";
import { tableSearch } from "./views/tables.js";
import { topLists } from "./views/top.js";

const REFRESH_MILLIS = 1000;
const SLOWEST_MILLIS = 5000;
const SECTIONS = {
  "": { title: "Overview", list: overview },
  tables: { title: "Tables", list: tableSearch, page: tablePage },
  moves: { title: "Moves", list: moveList },
  batches: { title: "Batches", list: batchList, page: batchPage },
  policies: { title: "Policies", list: policyList },
  backups: { title: "Backups", list: backupList },
  top: { title: "Top", list: topLists },
  nodes: { title: "Nodes", list: nodeList },
};

let latestRefresh = 0;
let timer;
let shown = {};

/** #/tables/reviews?move=ID has the section "tables", the name "reviews" and the query "move". */
function currentRoute() {
  const [, pathname, search] = location.hash.match(/^#?([^?]*)(.*)$/s);
  const searchParams = new URLSearchParams(search);
  const [, wanted, name] = pathname.split("/").map(decoded);
  const section = Object.hasOwn(SECTIONS, wanted) ? wanted : "";
  const { list, page } = SECTIONS[section];
  return { section, name, query: Object.fromEntries(searchParams), view: (name && page) || list, pathname };
}

/** An address that was typed wrong names something that is not there. */
function decoded(segment) {
  try {
    return decodeURIComponent(segment);
  } catch {
    return segment;
  }
}

async function refresh() {
  clearTimeout(timer);
  const thisRefresh = ++latestRefresh;
  if (!isSignedIn()) return show(signInPage());

  const route = currentRoute();
  const began = performance.now();
  const [status, data] = await Promise.allSettled([get("/v1/status"), route.view.load(route)]);
  // The status needs this site's catalog. The list of nodes does not, and says what is wrong with it.
  const nodes = status.reason && status.reason.status !== 401 && (await get("/v1/nodes").catch(() => null));
  // A slow answer must not paint over that of a later keystroke or page.
  if (thisRefresh !== latestRefresh) return;
  if (status.reason?.status === 401) {
    signOut();
    closeDialogs();
    return show(signInPage("That token is unknown, expired or revoked."));
  }
  // A server that is slow to answer is asked less often: watching must not add to its trouble.
  timer = setTimeout(refresh, Math.min(SLOWEST_MILLIS, REFRESH_MILLIS + 3 * (performance.now() - began)));
  if (status.value?.traffic) recordTraffic(status.value.traffic);

  if (status.value) allowActions(status.value.role === "operator");
  const failure = data.reason ?? status.reason;
  if (!failure) shown = { pathname: route.pathname, route, status: status.value, data: data.value, at: Date.now() };
  const stillUseful = !nodes && shown.pathname === route.pathname && !(failure?.status < 500 && failure.status !== 429);
  const content = nodes
    ? withoutStatus(nodes.nodes, route.query)
    : stillUseful && shown.route.view.render(shown.data, shown.status, shown.route);
  const notices = [failure && trouble(failure, stillUseful), status.value && siteNotices(status.value)];
  const main = h(`main.${failure && stillUseful ? "old" : ""}`, { id: route.pathname }, content);
  show(navigation(route, status.value), h("div.notices", { role: "status" }, notices), main);
}

function trouble(failure, stillUseful) {
  const what = failure.status ? failure.message : "This server does not answer";
  return h("p.notice.bad", what, stillUseful && `. What you see is from ${ago(shown.at)}.`);
}

function navigation(route, status) {
  const links = Object.entries(SECTIONS).map(([section, { title }]) =>
    h("a", { href: `#/${section}`, "aria-current": section === route.section && "page" }, title),
  );
  return h(
    "nav",
    brand(),
    links,
    h("a", { href: "/docs/" }, "API"),
    h("span.server", status?.server),
    status ? badge("live") : badge("no answer", "bad"),
    button("Sign out", () => {
      signOut();
      refresh();
    }),
  );
}

function signInPage(error) {
  function onsubmit(event) {
    event.preventDefault();
    signIn(event.target.token.value.trim());
    event.target.reset();
    refresh();
  }
  const token = h("input", { name: "token", type: "password", required: "", autofocus: "", pattern: "\\s*[!-~]+\\s*" });
  const form = h(
    "form.sign-in",
    { onsubmit },
    h("h1", brand()),
    h("label", "Token", token),
    h("button.primary", "Sign in"),
    error && h("p.notice.bad", { role: "alert" }, error),
    h("p.hint", "Make one with ", h("code", "decant token create"), ". A local cluster has one in its cluster.json."),
  );
  return h("main", form);
}

const brand = () => h("span.brand", h("img", { src: "icon.svg", alt: "" }), "Decant");
const show = (...content) => patch(document.getElementById("app"), h("div", { id: "app" }, content));

addEventListener("hashchange", closeDialogs);
addEventListener("hashchange", refresh);
addEventListener("decant-changed", refresh);
refresh();
