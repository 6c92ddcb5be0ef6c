# Tokens ran out for good

**How it showed.** `tokens-run-out-for-good`: after 4,096 replacements no token could be issued, though none was valid.

**Cause.** Revoked and expired tokens counted toward the limit, which kept the one read of all tokens small. A revocation cannot simply be erased: a replica that missed it would bring the token back.

**Fix.** Only valid tokens count, and the read goes on in pages. To keep it small, an issue that finds 2,048 revoked lines writes one line with 16 digits of each digest, settles that in every site, and then erases them.
A token that such a line names is revoked, whatever its own line says.

**Test.** `TokensTest.revokedTokensMakeRoomAndStayRevoked`.

**Cost.** A new kind of line, which earlier versions log as unreadable and do not obey. Those tokens leave the list, and revoking one again gets a 404.
The read still grows, by 16 bytes for each token ever revoked, and by a whole line for each that expired in the last 30 days.
