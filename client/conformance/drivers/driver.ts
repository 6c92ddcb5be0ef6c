// Makes the calls of the conformance cases with the Node.js client: a line of JSON in, and a line out.

import { createInterface } from "node:readline";
import {
  type Change,
  Decant,
  type Json,
  type Op,
  type Options,
  type PutOptions,
  Refused,
  type Result,
  Unanswered,
} from "decant-client";

interface Call extends Options, PutOptions {
  call: string;
  table: string;
  tableId?: string;
  key: string;
  doc: Json;
  atLeast?: string;
  waitMs?: number;
  atOnce?: number;
  ops: Omit<Op, "table">[];
  prefix: string;
  order: "asc" | "desc";
  after?: string;
  segments: number;
}

function failure(error: unknown): Json {
  if (error instanceof Refused) return { refused: error.code, status: error.status, home: error.home };
  if (!(error instanceof Unanswered)) return { crashed: String(error) };
  if (error.code === "not-yet") return { unanswered: "not yet" };
  return { unanswered: error.isPending ? "pending" : error.mayTakeEffect ? "may take effect" : "nothing changed" };
}

function result({ error, version, doc, skipped }: Result): Json | null {
  if (skipped) return { skipped };
  return error ? failure(error) : version ? { version, doc } : null;
}

function latest(changes: Change[]): Json {
  changes.sort((one, other) => (one.version < other.version ? -1 : 1));
  return Object.fromEntries(changes.map(({ key, doc }) => [key, doc ?? null]));
}

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const found = [];
  for await (const item of items) found.push(item);
  return found;
}

async function make(decant: Decant, call: Call): Promise<unknown> {
  const { table, tableId, key, doc, ifMatch, ifAbsent, ttlMs, segments } = call;
  const documents = decant.documents(table, tableId);
  const feed = decant.feed(table);
  switch (call.call) {
    case "get":
      return result((await documents.get(key, { atLeast: call.atLeast, waitMs: call.waitMs })) ?? {});
    case "put":
      return { version: await documents.put(key, doc, { ifMatch, ifAbsent, ttlMs }) };
    case "patch":
      return { version: await documents.patch(key, doc, { ifMatch }) };
    case "delete":
      return { version: await documents.delete(key, { ifMatch }) };
    case "update": {
      const counters = decant.documents<{ n: number }>(table);
      const update = () => counters.update(key, (old) => ({ ...old, n: (old?.n ?? 0) + 1 }));
      return (await Promise.all(Array.from({ length: call.atOnce ?? 1 }, update))).map((it) => it.doc.n).sort();
    }
    case "batch":
      return (await decant.batch(call.ops.map((it) => ({ table, tableId, ...it }) as Op))).map(result);
    case "list": {
      const listing = documents.list(call.prefix, { order: call.order, after: call.after, pageSize: 2 });
      return (await all(listing)).map((it) => [it.key, it.doc]);
    }
    case "scan": {
      const part = (_: unknown, segment: number) => all(documents.scan({ segment, segments, pageSize: 2 }));
      return (await Promise.all(Array.from({ length: segments }, part)))
        .flat()
        .map((it) => it.key)
        .sort();
    }
    case "createFeed":
      return feed.create(table);
    case "deleteFeed":
      return feed.delete();
    case "peek":
      for (;;) {
        const { changes } = await feed.changes();
        if (changes.length > 0) return latest(changes);
      }
    case "follow":
      return latest(await all(feed.follow({ untilCaughtUp: true })));
    default:
      throw new Error(call.call);
  }
}

let client: Decant | undefined;
for await (const line of createInterface({ input: process.stdin })) {
  const call: Call = JSON.parse(line);
  const { servers, token, site, attempts, timeoutMs } = call;
  if (call.call === "connect") client = new Decant({ servers, token, site, attempts, timeoutMs });
  const outcome = call.call === "connect" ? null : await make(client as Decant, call).catch(failure);
  console.log(JSON.stringify(outcome ?? null));
}
