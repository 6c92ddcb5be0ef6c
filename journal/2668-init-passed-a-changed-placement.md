# `init` passed a changed placement

A review found that `decant init` skipped the check that `placement add` makes. Run again with a placement on another ring, it added a second open one of that name. With another profile it changed nothing, and said that the cluster was ready.

Both now make the same check, before any group is made. It costs nothing. `InitAgainTest` failed without the fix.

## Going back needs the new nodes

The same review noted that `upgrade --go-back` waits for the new catalog in every site. That wait stays, by reading. The catalog alone says that the shutting out has not begun. It is also where a paused new server learns that the upgrade is abandoned, and one that did not would serve tables that old movers have since moved.
