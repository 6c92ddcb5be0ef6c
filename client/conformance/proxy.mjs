// Stands between a client and real servers, and drops, delays and repeats requests as a case says. README.md lists the faults.

import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const PATIENCE_MS = 120_000;
// Hints would send the Java client past the proxy's rotation, so they are not among these.
const PASSED_BACK = ["content-type", "etag", "decant-site"];
const KINDS = [
  ["reserve", /^POST \/v1\/tables\/[^/]+\/reservations\//],
  ["write", /^(PUT|PATCH|DELETE) \/v1\/tables\/[^/]+\/docs\//],
  ["get", /^GET \/v1\/tables\/[^/]+\/docs\//],
  ["page", /^GET \/v1\/tables\/[^/]+\/docs\?/],
  ["changes", /^GET \/v1\/feeds\/[^/]+\/changes/],
  ["ack", /^POST \/v1\/feeds\/[^/]+\/acks/],
  ["feed", /^(PUT|DELETE) \/v1\/feeds\//],
];

/** Repeats a request while the cluster is busy, so that a client meets only the faults of its case, on any machine. */
export async function deliver(request) {
  for (const end = Date.now() + PATIENCE_MS; ; await sleep(200)) {
    const answer = await exchange(request);
    const isBatch = answer.status === 200 && request.path.startsWith("/v1/batch");
    const parts = isBatch ? JSON.parse(answer.body).results : [answer];
    if (!parts.some(({ status }) => status === 429 || status >= 500) || Date.now() > end) return answer;
  }
}

/** Puts the text at a document's path. It reserves first, or a try that a busy cluster left open could land later. */
export async function store({ url, path, headers: { authorization } }, body) {
  const [document] = path.split("?");
  const request = { url, headers: { authorization, "content-type": "application/json" } };
  const reserved = await deliver({ ...request, method: "POST", path: document.replace("/docs/", "/reservations/") });
  const reservation = encodeURIComponent(JSON.parse(reserved.body).reservation);
  return deliver({ ...request, method: "PUT", path: `${document}?reservation=${reservation}`, body });
}

async function exchange({ url, method, path, headers, body }) {
  const { hostname, port } = new URL(url);
  try {
    const signal = AbortSignal.timeout(PATIENCE_MS);
    const sent = http.request({ hostname, port, method, path, headers, signal, agent: false });
    const [response] = await once(sent.on("error", () => {}).end(body), "response");
    const passed = Object.entries(response.headers).filter(([name]) => PASSED_BACK.includes(name));
    return { status: response.statusCode, headers: Object.fromEntries(passed), body: await bodyOf(response) };
  } catch (error) {
    return { status: 502, headers: {}, body: Buffer.from(String(error)) };
  }
}

async function bodyOf(message) {
  return Buffer.concat(await message.toArray());
}

export class FaultyProxy {
  /** The address at which a client finds each server, by its name. */
  urls = {};
  /** The requests since `expect`. */
  seen = [];
  #faults = [];
  #held = [];
  #listeners = [];

  /** Listens for each of the servers, which are URLs by their names, and makes one more that is `dead`. */
  async start(servers) {
    for (const [name, url] of Object.entries(servers)) {
      // An idle connection stays open, or a client could meet its closing as one more fault.
      const listener = http.createServer({ keepAliveTimeout: 0 }, (incoming, response) =>
        this.#serve(name, url, incoming, response).catch(() => response.destroy()),
      );
      await once(listener.listen(0, "127.0.0.1"), "listening");
      this.#listeners.push(listener);
      this.urls[name] = `http://127.0.0.1:${listener.address().port}`;
    }
    // The near end of a connection refuses others, and unlike a closed port cannot go to another process.
    const holder = net.connect({ ...this.#listeners[0].address(), host: "127.0.0.1", localAddress: "127.0.0.2" });
    await once(holder, "connect");
    holder.on("error", () => {}).resume();
    this.urls.dead = `http://127.0.0.2:${holder.localPort}`;
  }

  close() {
    for (const listener of this.#listeners) listener.close().closeAllConnections();
  }

  expect(faults) {
    this.#faults = faults.map((fault) => ({ skip: 0, times: 1, ...fault, met: 0 }));
    this.seen = [];
  }

  /** A fault that never came would leave its case testing nothing. */
  get missedFaults() {
    return this.#faults.filter(({ skip, times, met }) => met < skip + (times === "all" ? 1 : times));
  }

  /** Delivers the requests that were held, and gives the distinct statuses of their answers. */
  async release() {
    const statuses = new Set();
    for (const request of this.#held.splice(0)) statuses.add((await deliver(request)).status);
    return [...statuses];
  }

  #faultFor({ kind, server }) {
    for (const fault of this.#faults) {
      const fits = (fault.on ?? kind) === kind && (fault.server ?? server) === server;
      if (fits && (fault.times === "all" || fault.met < fault.skip + fault.times) && fault.met++ >= fault.skip) {
        return fault;
      }
    }
    return { do: "pass" };
  }

  async #serve(server, url, incoming, response) {
    const { method, url: path } = incoming;
    const body = await bodyOf(incoming);
    const { "transfer-encoding": _, connection: __, ...headers } = incoming.headers;
    const ops = path.startsWith("/v1/batch") ? JSON.parse(body).ops : undefined;
    const batchKind = ops?.some(({ op }) => op === "reserve") ? "reserve" : "batch";
    const kind = ops ? batchKind : (KINDS.find(([, form]) => form.test(`${method} ${path}`))?.[0] ?? "other");
    const request = { server, kind, ops, url, method, path, headers, body };
    this.seen.push(request);
    await this.#play(this.#faultFor(request), request, response);
  }

  async #play(fault, request, response) {
    const begin = ({ status, headers, body }) =>
      response.writeHead(status, { ...headers, "content-length": body.length });
    const give = (answer) => begin(answer).end(answer.body);
    const giveHalf = (answer, then) => begin(answer).write(answer.body.subarray(0, answer.body.length / 2), then);
    switch (fault.do) {
      case "pass":
        return give(await deliver(request));
      case "drop":
        return response.destroy();
      case "hold":
        this.#held.push(request);
        return response.destroy();
      case "stall":
        return deliver(request);
      case "stall-midway":
        return giveHalf(await deliver(request));
      case "lose-answer":
        await deliver(request);
        return response.destroy();
      case "cut-answer":
        return giveHalf(await deliver(request), () => response.destroy());
      case "cut-head":
        await deliver(request);
        return response.socket.end("HTTP/1.1 200 OK\r\ndecant-site: u");
      case "tidy-path":
        return give(await deliver({ ...request, path: request.path.replaceAll("%2F%2F", "/") }));
      case "repeat":
        await deliver(request);
        return give(await deliver(request));
      case "overtake":
        await store(request, JSON.stringify(fault.doc));
        return give(await deliver(request));
      case "answer":
        return give(problemOf(fault));
      case "replace-answer":
        await deliver(request);
        return give(problemOf(fault));
      case "replace-results":
        return give(withFailedOps(request, await deliver(request), fault));
      default:
        // It then counts as missed.
        fault.met = Number.NEGATIVE_INFINITY;
        return response.destroy();
    }
  }
}

/** Without a code, it is a load balancer's page. */
function problemOf({ status, code, headers }) {
  const text = code ? JSON.stringify({ status, code, detail: "the proxy says so" }) : "<html>Bad Gateway</html>";
  const type = code ? "application/problem+json" : "text/html";
  return { status, headers: { ...headers, "content-type": type }, body: Buffer.from(text) };
}

function withFailedOps({ ops }, answer, { op, status, code }) {
  const failure = { status, code, detail: "the proxy says so" };
  const results = JSON.parse(answer.body).results.map((result, at) => (ops[at].op === op ? failure : result));
  return { ...answer, body: Buffer.from(JSON.stringify({ results })) };
}
