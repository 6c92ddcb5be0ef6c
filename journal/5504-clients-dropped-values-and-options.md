# Clients dropped values and options in silence

**Found by** outside tests. TypeScript stored a `Set` or `Map` as `{}`, and an invalid `Date` removed its field in a patch. It ignored options that it did not know, such as a get's `at_least`. Python wrote `{1: "a", "1": "b"}` with one name twice.

**Cause.** `JSON.stringify` and `json.dumps` do that, and only writes checked their options.

**Fix.** Each is refused before anything is sent. Every call of the TypeScript client names the options that it takes.

**Cost.** Python walks each document once more. A program that passed extra options, or objects with functions, now gets a `TypeError`.

**Tests.** `json.test.mjs`, `op.test.mjs` and `test_json.py`.
