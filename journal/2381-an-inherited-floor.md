# 2381. An inherited floor

Release 0.4.0 left no notes of its collections, so a late replica hands over no row from below such a floor. A floor counted as noted if any note had it.
But a later collecting move with a greater age inherits the table's floor, and its note then has the same one. Its list lacks the markers that 0.4.0 dropped, so a replica that was away for both moves could have brought deleted documents back.

A floor now counts as noted only if a noted move raised it. This was found by reading. `LateRowsTest` checks that rule alone, as the simulator cannot play a collection of 0.4.0.
