# Two drains amid a switch fail reads (open)

An outside test found this, and [2920](2920-a-switch-onto-old-disks.md) caused it. A dead server held a switch's handshake up, and two nodes of the target were drained meanwhile. Reads got 503 for 6 s.

Until the handshake ends, a proof names only terms, and a successor has a new one. It would have to say that its predecessor handed over without a break. No fix was tried. 2920 stays, as the old bug was a stale read.

`by-hand/drains-amid-a-switch` is expected to fail.
