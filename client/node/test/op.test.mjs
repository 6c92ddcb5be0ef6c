import assert from "node:assert/strict";
import { test } from "node:test";
import { Decant } from "../dist/index.js";
import { seal } from "../dist/op.js";

const put = { op: "put", table: "reviews", key: "r1", doc: {} };

test("a misspelled option is refused, as the write would else lose its condition or its expiry", () => {
  for (const name of ["if_absent", "if_match", "ifNoneMatch", "ttl"]) {
    assert.throws(() => seal({ ...put, [name]: "*" }), new TypeError(`there is no option ${name}`));
  }
  assert.equal(seal({ ...put, tableId: "1", ifMatch: "*", ifAbsent: false, ttlMs: 1 }).body, "{}");
});

test("so is one of another call", async () => {
  const decant = new Decant({ servers: "http://127.0.0.1:1", token: "t" });
  const docs = decant.documents("reviews");
  const calls = [
    () => docs.get("k", { at_least: "v" }),
    () => docs.put("k", {}, { tableId: "1" }),
    () => docs.delete("k", { ifAbsent: true }),
    () => docs.update("k", () => ({}), { ttl: 1 }),
    () => docs.list("p/", { reverse: true }),
    () => docs.scan({ limit: 1 }),
    () => decant.feed("f", { part: 1 }),
    () => decant.batch([{ op: "get", table: "t", key: "k", ifMatch: "v" }]),
  ];
  for (const call of calls) await assert.rejects(async () => call(), /^TypeError: there is no option/);
});
