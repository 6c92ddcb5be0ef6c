# A proxy tidied one key into another

**Found by** a review, and shown by an outside test. With a last slash in nginx's `proxy_pass`, a put of `p//y` replaced `p/y`.

**Cause.** The key was only in the path, so no server could notice. The manual only warned.

**Fix.** All three clients send the key's SHA-256 in `Decant-Key-Digest`, and a server answers `400 key-altered` if the path has another key, or none.

**Cost.** 85 bytes and two hashes for each request. A client of one's own is protected only if it sends the header.

**Tests.** `HttpListenerTest.aKeyThatAProxyHasChangedIsRefused`, and the conformance case of that name.

nginx also refuses a path with U+0000, or with five leading `../`, whatever is set. That is a clear refusal, and the manual now names it. Batches carry such keys.
