# One valid document stopped a client's feed for good

**Found by** an outside test and a review: an array nested 1,100 deep, an integer of 4,400 digits, or `1e9999999999999999999` failed Python's whole page. TypeScript failed at a depth of 20,000.

**Cause.** Servers store any JSON, and the languages' parsers have limits.

**Fix.** Both clients read all of it. Python falls back on a parser without recursion, reads such an integer as a `Decimal`, and such an exponent as an `ExactNumber`. TypeScript walks the parsed value in place of a reviver. Giving the odd document as an error was not chosen: every page, change and result would need a second form. Refusing it at the server would not help with those that are stored.

**Cost.** Such a page is parsed twice in Python. Writing a document that deep still fails, by itself.

**Tests.** `test_json.py`, which also compares the two parsers on 60,000 texts, and `json.test.mjs`.
