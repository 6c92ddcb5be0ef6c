# Failures passed in silence

A review found that a timer's exception vanished, since nobody read what Netty's `schedule` returned. A chain that re-armed last then ended for good, as did a task of a node's upkeep. `Async.bestEffort` swallowed every failure, in the simulator too. No handler heard of a thread that died, and a broken invariant was logged with one frame.

`Bugs` is now the one policy. `Unavailable`, `DiskFailure` and `CorruptRow` are expected. All else, and whatever a task, a timer or a thread throws, is an `invariant-broken` with its stack. That is counted, raises an alert, and fails the simulator, every scenario, and now each scripted case that gets its cluster from `run`. `Async.ended` waits for a call whose failure another hears. Chains re-arm first. The process goes on, since a bug that ended one node might end all three of a group.

Three decisions read the words of a refusal. Each now goes by `Unavailable.Reason`, whose code is sent under a tag that 0.5.0 skips. Where no code comes, the words of 0.5.0 are still looked for, in one place, and they stay in the messages for its callers.

One of 300 seeds then failed: a mover that surveyed the catalog threw at a node with no charter, and so passed it over. It now does that on purpose.

It costs one small object for each task. A failed future that nobody looks at, or that a `handle` of its own drops, is still silent.

`SilentFailuresTest`, `NettyLoopTest` and `RefusalsTest` failed with the fix taken out.
