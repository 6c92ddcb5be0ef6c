# A TypeScript program's own large numbers became strings

**Found by** an outside test of [5503](5503-typescript-updates-changed-numbers.md), which had caused it. `1e18` came back as an `ExactNumber`, `+` joined two texts, and the update stored that string. An element that moved in its array also took its neighbour's spelling.

**Cause.** The first fix took only safe integers for numbers, while large doubles were still written without an exponent.

**Fix.** A double that would not come back as itself is written with an exponent. `+` on an `ExactNumber` throws. Spellings are not kept in an array whose length has changed.

**Cost.** `"id " + id` throws too. A template or `String(id)` works.

**Tests.** Three in `json.test.mjs`.
