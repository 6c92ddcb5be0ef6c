# A target with an odd host was served

**How it showed.** An outside tester saw `GET http://h\/v1/…` served as `/v1/…` ([1142](1142-the-stock-recipe-skipped-a-newer-keyspace.md)). A proxy that takes the backslash for a slash sees another path.

**Cause.** All up to the first slash passed for the host.

**Fix.** An absolute target is routed only if it has a plain name or address, and perhaps a port. Any other is an unknown path: also one with an empty host, or a user's name.

**Test.** `HttpListenerTest.anAbsoluteTargetIsRoutedOnlyBehindAPlainHostAndPort`. It failed without the fix.

**Cost.** None.
