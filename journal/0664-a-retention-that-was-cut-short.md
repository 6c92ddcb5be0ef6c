# A retention that was cut short

**How it showed.** Case `undone-cancel-ends-a-retention`. A cancel raced a promotion and was taken back, and the move's old copy, with `retain` 24h, was purged at once.

**The cause.** An order spared only what the top order spared. An order whose writer has not heard of a promotion spares nothing.

**The fix.** What is retained now comes from all orders. And no order trusts its own list: before it writes `expired`, a site asks the facts whether it would give up a retained copy.
If so, an expiry that spares that copy does the work in its place (0665). That also covers a racing move whose write arrives late, which no case had.

**The tests.** The stories `a-cancel-that-raced-a-promotion-is-undone` and `a-late-order-spares-nothing`. `RetentionChecker` now watches every seed, and a third of them also have retentions of 20 s.
The check was wrong at first beside the fault that destroys a promotion on every disk that has it (seeds 14 and 1001025 of that day): no site can know of that retention. It now leaves out just those promotions.

**The cost.** None that was seen.
