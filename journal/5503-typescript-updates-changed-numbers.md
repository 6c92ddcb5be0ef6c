# A TypeScript update changed numbers that it had not touched

**Found by** outside tests. After `structuredClone`, a 64-bit id was stored as `{"text": …}`. An integer over 2^53 that ends in zeros was read as a rounded number, and `1.0` was stored as `1`.

**Causes.** An `ExactNumber` was known only by its prototype. An integer counted as safe if its double printed alike. Spellings were not kept.

**Fix.** An `ExactNumber` has a field whose value is random for each program, so any copy is known, and no stored document can pass for one. A copy from another program is refused. An integer is a number only if a double holds it exactly, and prints it alike. An update writes a number that is still the same with its old text, unless its array has changed its length. The package exports `stringify`.

**Not chosen:** `bigint`, or a `toJSON` that throws. Either would make `JSON.stringify` throw in programs that only log a document, and `bigint` does nothing for fractions.

**Cost.** An update parses its document twice. Round integers over 2^53 are now `ExactNumber`s.

**Tests.** `json.test.mjs`, and the conformance case `an update keeps round integers…`.
