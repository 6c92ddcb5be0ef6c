# An oversize record ignored `--rejects`

**Found by** an outside test, after 2581. A writer's import stopped at an exported document of over 1 MiB, at every run.

**The cause.** The record no longer counted as bad, and a server's refusal ends an import.

**The fix.** With `--rejects` it is a bad record again, as in 0.5.0. The note says that an operator can import it without that option.

**The cost.** An operator who gives `--rejects` needs a second import, of the rejects.

**The test** is in `DocumentSourceTest`, and failed before.
