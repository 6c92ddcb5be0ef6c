# A mistake in the usage was not JSON

An outside test gave `--json --ttl 30`, and got plain text alone.

**Cause.** Only failures after parsing heeded `--json`.

**Fix.** The handler of mistakes looks for the flag among the arguments. The refusal of an argument that the locale cannot decode goes the same way.

**Cost.** None.

**Test.** Without the fix this fails: `UsageTest.aMistakeIsJsonToo`.
