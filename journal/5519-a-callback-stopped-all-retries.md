# One blocking callback stopped every Java client's retries

**Found by** an outside test. `put.async().exceptionally(e -> put.execute())` hung for good after a timeout, and so did every other client in the JVM that needed a second try.

**Cause.** A timeout ended its future on the JDK's one timer thread, so the callback ran there, and waited for a retry that needed the same thread.

**Fix.** The client has a timer of its own, which hands each timeout and pause to the future's default executor.

**Cost.** One thread, which ends after an idle minute. The JDK lets about 256 callbacks wait at once. A further one now gets `Unanswered`, where a second outside test met the JDK's own exception. That has no test.

**Test.** `TimersTest`.
