# A put ignored what its headers asked

**How it showed.** By hand, with no case: a PUT with `Content-Encoding`, a wrong `Content-Digest` or a merge-patch type was stored as a whole, plain document. With `Transfer-Encoding: gzip` its body ran as the next request.

**Cause.** Only conditions and `Content-Range` were refused, and Netty takes any coding but `chunked` for no body.

**Fix.** Codings, digests, patches' and multipart types, overrides of the method and trailers get a 400. Any `Transfer-Encoding` but a lone `chunked` on HTTP/1.1, or one beside a length, gets a 400 and closes the connection.
Other types are still taken for JSON, since `curl -d` sends a form's.

**Tests.** `HttpListenerTest.aHeaderThatChangesWhatABodyMeansIsRefused` and `aBodyWhoseEndIsInDoubtIsNeverTakenForARequest`. **Cost.** A client that sends even a right digest is now refused.
