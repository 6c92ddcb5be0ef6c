# `control` did not see systemd's processes

**How it showed.** An outside tester of the operator's tools started a node by its unit's own command. The runbook's `control go-on` then exited with 0 and gave no order, and `control status` called the node dead.

**Cause.** The script went by a pid file, which only its own `start` writes.

**Fix.** It also looks for the process by its argument file. `go-on` fails for a node that is dead. `stop` fails for a process that it did not start, and names the unit: systemd would only start it again.

**Test.** `ControlScriptTest`, which fails without the fix. **Cost.** None.
