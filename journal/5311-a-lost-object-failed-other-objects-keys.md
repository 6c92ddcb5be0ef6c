# A lost object failed other objects' keys

**Found by** an outside test.

**How it showed.** Beside one key of a lost object, 119 of a batch's 200 other gets failed, and 199 of 200 puts.

**Cause.** A server sends a shard's waiting keys in one call, and gave its failure to each.

**Fix.** A replica says that it has met a bad object, and the server then asks for each key alone. An answer for each key would have changed the call's format.

**Cost.** One more round trip, and a call for each key, while an object is bad.

**Test.** `BadObjectsTest.aLostObjectFailsNoKeyThatSharesACallWithIt`.
