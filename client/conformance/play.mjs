// Plays the cases against one client, through its driver. README.md describes both.

import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { readdirSync, readFileSync } from "node:fs";
import { createInterface } from "node:readline";
import { deliver, FaultyProxy, store } from "./proxy.mjs";

const FOLDER = new URL("cases/", import.meta.url);
const USUAL_CLIENT = { servers: ["a", "b"], attempts: 8, timeoutMs: 150_000 };

export const cases = readdirSync(FOLDER)
  .sort()
  .flatMap((file) => JSON.parse(readFileSync(new URL(file, FOLDER), "utf8")));

/** The tables that a client's cases use, each with the separator "/" and its home in the first site. */
export function tablesOf(client) {
  return [...new Set(cases.map((it) => tableOf(client, it)))];
}

function tableOf(client, { table = "docs" }) {
  return `${client}.${table}`;
}

/**
 * Gives the failures, as lines. `cluster` has the `token`, the names of two `sites`, and the URLs of `servers`: `a` and
 * `b` in the first site, and `far` in the second.
 */
export async function play(client, [program, ...words], cluster) {
  const driver = spawn(program, words, { stdio: ["pipe", "pipe", "inherit"] });
  const lines = createInterface({ input: driver.stdout })[Symbol.asyncIterator]();
  driver.stdin.on("error", () => {});
  const ask = async (call) => {
    driver.stdin.write(`${JSON.stringify(call)}\n`);
    const { value, done } = await lines.next();
    assert(!done, "the driver has ended");
    return JSON.parse(value);
  };
  const failures = [];
  for (const it of cases) {
    await playCase(it, tableOf(client, it), ask, cluster).catch((error) =>
      failures.push(`${client}: ${it.name}: ${error.message.replace(/\s+/g, " ")}`),
    );
  }
  driver.stdin.end();
  return failures;
}

async function playCase({ name, client, steps }, table, ask, { servers, token, sites }) {
  const proxy = new FaultyProxy();
  await proxy.start(servers);
  const known = { $table: table, $home: sites[0] };
  const direct = (key) => ({
    url: servers.a,
    path: `/v1/tables/${table}/docs/${encodeURIComponent(key)}`,
    headers: { authorization: `Bearer ${token}` },
  });
  const special = {
    connect(call) {
      const options = { token, ...USUAL_CLIENT, ...call };
      return ask({ ...options, servers: options.servers.map((server) => proxy.urls[server]) });
    },
    release: () => proxy.release(),
    store: async ({ key, text }) => (await store(direct(key), text)).status,
    stored: async ({ key }) => String((await deliver(direct(key))).body),
  };
  try {
    for (const [at, step] of [{ call: "connect", ...client, gives: null }, ...steps].entries()) {
      const { faults = [], gives, ...call } = step;
      proxy.expect(faults);
      const began = performance.now();
      const outcome = await (special[call.call] ?? ask)(filled({ table, key: name, ...call }, known));
      const where = `step ${at}, ${call.call}`;
      assert(matches(outcome, gives, known), `${where} gave ${JSON.stringify(outcome)}, not ${JSON.stringify(gives)}`);
      assert(performance.now() - began >= (step.takesAtLeastMs ?? 0), `${where} did not wait`);
      assert(proxy.missedFaults.length === 0, `${where} never met ${JSON.stringify(proxy.missedFaults)}`);
      checkRequests(step, proxy.seen, where);
    }
  } finally {
    proxy.close();
  }
}

function checkRequests({ call, sends = [], neverSends, withoutDigests, reservesAgain }, seen, where) {
  const parameters = (kind, name) =>
    seen
      .filter((it) => it.kind === kind)
      .flatMap(({ path, ops }) =>
        ops
          ? ops.filter(({ op }) => op !== "get" && op !== "backfill").map((op) => op[name])
          : [new URLSearchParams(path.split("?")[1]).get(name)],
      );
  const reservations = parameters("write", "reservation");
  assert([...reservations, ...parameters("batch", "reservation")].every(Boolean), `${where} wrote with no reservation`);
  const most = reservesAgain ? 2 : 1;
  assert(call === "update" || new Set(reservations).size <= most, `${where} changed its reservation`);
  assert(withoutDigests || parameters("reserve", "digest").every(Boolean), `${where} reserved with no digest`);
  assert(
    seen.every(({ kind, headers }) => kind !== "write" || headers["decant-site"]),
    `${where} named no site`,
  );
  assert(!seen.some(({ kind }) => kind === neverSends), `${where} sent a ${neverSends}`);
  for (const text of sends) {
    assert(
      seen.some(({ path, body }) => `${path} ${body}`.includes(text)),
      `${where} never sent ${text}`,
    );
  }
}

function filled(call, known) {
  return JSON.parse(JSON.stringify(call), (_, it) => (isName(it) ? known[it] : it));
}

function isName(value) {
  return typeof value === "string" && value.startsWith("$");
}

/** "?" stands for any text. "$name" does the first time, and for that same text from then on. */
function matches(value, pattern, known) {
  if (pattern === "?") return typeof value === "string";
  if (isName(pattern)) {
    known[pattern] ??= value;
    return typeof value === "string" && known[pattern] === value;
  }
  if (!(pattern instanceof Object && value instanceof Object)) return value === pattern;
  const names = Object.keys(pattern);
  return names.length === Object.keys(value).length && names.every((it) => matches(value[it], pattern[it], known));
}
