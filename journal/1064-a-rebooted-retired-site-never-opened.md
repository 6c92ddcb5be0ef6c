# A rebooted retired site never opened

**How it showed.** An outside tester of the operator's tools retired a site and started its nodes as after a reboot. They waited for ever for the other site "to have the same schema", so the site's last writes could not be saved.
`control go-on` helped with three nodes a site, though nothing said so, and not with one.

**Cause.** A fence withholds the schema and the rows, but lets gossip through. So the other site's nodes were up, and `go-on` passes over only those that are down.

**Fix.** A node that is catching up asks such a peer for its fences. If they name its own site, its log says so and names `go-on`, and with that order the peer is no source. The runbook has the step.
The node does not go on by itself: its disk may be old, and a server that has not yet heard of the retirement would answer reads from it.

**Test.** The case `rebooted-retired-site-is-saved`. **Cost.** None.
