# One blocking callback stopped every Java client's retries

**Found by** an outside test. `put.async().exceptionally(e -> put.execute())` hung for good after a timeout, and so did every other client in the JVM that needed a second try.

**Cause.** A timeout ended its future on the JDK's one timer thread, so the callback ran there, and waited for a retry that needed the same thread.

**Fix.** The client has a timer of its own, which hands each timeout and pause to the future's default executor.

**Cost.** One thread, which ends after an idle minute.

**Test.** `TimersTest`.
