# A cancel went back to a retired site

**Found by** an outside test: `cancel-to-a-retired-site-drops-the-last-copy`.

**How it showed.** A held move's source lost its only site. A cancel was taken all the same, and dropped the mirror, which was the last copy.

**Cause.** Nothing in a cancel asks for its target.

**Fix.** 2620 keeps the mirror. Besides, a cancel back to such a copy gets 409. One that was given before the retirement can itself be cancelled, which takes the table to the mirror, if that was whole.

**Cost.** None.

**Tests.** The stories `a-cancel-would-go-back-to-a-retired-site` and `a-cancel-has-gone-back-to-a-lost-site`.
