# More headers that were ignored

**How it showed.** By reading, after [0626](0626-a-put-ignored-what-its-headers-asked.md). A PUT with a `Range`, an unknown `Expect` or a `charset` such as UTF-16 was stored as if it had none.
Of two `Decant-Site` or `Authorization` headers only the first counted, and two idempotency keys became a third. `POST /v1/repairs` took an `Idempotency-Key`, and started a second repair for a repeat.

**Cause.** Nothing read those headers, or only their first line.

**Fix.** On every call they get `400 unsupported-header`, as do two different `Host` lines. Any `Decant-Site` that is not this site gets `421`. A repeated line with the same value counts once.
A `GET` may still answer a `Range` with the whole. Some libraries name ISO-8859-1 unasked, so another charset is taken if the body is ASCII and reads the same in it.

A repair refuses the key, as a hold does. To keep it would take a new record, since a repair's id also names its checkpoints and cannot be used twice. A second repair costs only time.

**Tests.** `HttpListenerTest.aHeaderThatWouldBeIgnoredIsRefused`, `everySiteThatARequestNamesMustBeThisOne` and `whatLibrariesSendUnaskedIsTaken`; `OpenApiTest`'s list of the calls that may take a key.

**Cost.** A client that sent any of these is now refused.
