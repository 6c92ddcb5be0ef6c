# Python took an answer that was cut in its headers for whole

**Found by** an outside test. The call raised a `JSONDecodeError` and was not repeated. A cut inside `Decant-Site` tied the client to the site `us-e` for good.

**Cause.** `http.client` takes the end of the stream for the end of the headers, and the body was parsed outside the retries.

**Fix.** An empty answer that does not say so counts as none, before its site is taken. In both clients a success that is no JSON counts as none too.

**Tests.** `test_transport.py` cuts an answer at every byte. The conformance case `an answer that ends amid its headers…` has all three clients.
