# A lost step came back after the second handshake

**How it showed.** An outside tester saw by reading that the second handshake after a long confirmation does not write the step again. A story then gave a stale read.
A site's catalog lost `mirroring`, and a server loaded its view without it, again at the second handshake. Another site's write brought the step back while the mover was paused, so it saw no change to announce.
Between the switch and its handshake, that server wrote to the old storage alone, and another read the new one alone.

**Cause.** A handshake for `mirroring` proves nothing for good while only one site has that step.

**Fix.** A site shakes hands once more before its last carry and its switch. By then every site has the promotion, so no loss of one site's disks can take the target out of a view. A cluster that never had a second site needs none.

To write the step again before the second handshake was rejected: the same loss can come just after it, or after a short confirmation.

**Test.** The story `a-lost-step-comes-back-after-the-second-handshake`, which broke P2 before. It has no `catches` line: `handshake-again` takes out the second handshake too, for which its trap waits.

**Cost.** One more handshake for each move in each site. A server that stops just then puts off the switch by a lease, where before it put off only the confirmation. Not timed.
