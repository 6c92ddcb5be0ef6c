import assert from "node:assert/strict";
import { test } from "node:test";
import { seal } from "../dist/op.js";

const put = { op: "put", table: "reviews", key: "r1", doc: {} };

test("a misspelled option is refused, as the write would else lose its condition or its expiry", () => {
  for (const name of ["if_absent", "if_match", "ifNoneMatch", "ttl"]) {
    assert.throws(() => seal({ ...put, [name]: "*" }), new TypeError(`there is no option ${name}`));
  }
  assert.equal(seal({ ...put, tableId: "1", ifMatch: "*", ifAbsent: false, ttlMs: 1 }).body, "{}");
});
