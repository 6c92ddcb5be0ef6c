# A site mended its emptied mirror, and promoted without pushing it

**How it showed.** The mirrors of two sites were emptied. One site mended its own and promoted, the other's servers switched, and acknowledged documents were 404 there until its own mover had carried.
[0500](0500-a-move-promoted-an-emptied-copy.md) pushes for just that reason, but two other timings got past it.

**Causes.**

- The move was released while the destination was down. Its replicas gave the carry no marks, so it had no log to find broken, and saw no loss. Nor would it have seen one during its own passes.
- The loss came after one site had confirmed COPIED and before the other had. That one mended its mirror and renewed its proof, so it found nothing wrong when it promoted.

**Fix.** A comparison that ends with a replica that had given no mark goes round once more. The carry of COPIED pushes after a loss, as the promotion's does.

**Tests.** The stories `a-move-is-released-while-its-mirror-is-down` and `a-mirror-is-emptied-between-two-comparisons` each broke a promise before.

**Cost.** The shards of a replica that returns during a comparison are compared again at once, and not only by the next carry.
