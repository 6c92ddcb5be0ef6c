# A TypeScript append respelled an array's numbers

**Found by** an outside test of [5522](5522-a-programs-own-numbers-became-strings.md), which had caused it. An update appended to an array, and its untouched `10.0` was stored as `10`.

**Cause.** Every array whose length had changed counted as shifted.

**Fix.** One that still has all earlier elements in their places keeps their spellings.

**Test.** One in `json.test.mjs`.
