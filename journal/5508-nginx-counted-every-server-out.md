# The shipped nginx counted every server out

**Found by** outside tests. A few requests without a token gave every client 502 for ten seconds, and a rolling restart failed puts.

**Cause.** nginx's default leaves a server out for 10 s after one failure, which outlasts a client's eight tries. A server's early 431 counts as one.

**Fix.** A server is left out for 1 s, and each is listed again as a backup that is never left out. Kept connections end after 5 idle seconds, and requests go to the least busy server, so that a paused one gets few. Those two settings were not measured.

**Test.** The end of the case `behind-nginx`.
