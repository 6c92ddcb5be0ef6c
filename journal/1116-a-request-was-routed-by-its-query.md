# A request was routed by its query

**How it showed.** An outside tester of the clients sent `GET http://h?x=/v1/tables/T/docs/K`, and got the document. A proxy in front would have judged it as a request for `/`.

**Cause.** The path of an absolute target was taken to begin at the first slash after the host, wherever that was.

**Fix.** The host ends at `/`, `?` or `#`.

**Test.** `HttpListenerTest.anAbsoluteTargetIsNotRoutedByItsQueryOrFragment`, which failed before.

**Cost.** None.
