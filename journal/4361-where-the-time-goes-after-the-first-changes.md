# Where the time goes after the first changes to moves

**The questions, which one machine cannot answer.** [4360](4360-where-the-time-of-a-batch-goes.md) found the rig's machines mostly waiting. Since then files travel beside the loop, verifying goes by the log, steps are shared, and servers steer the budgets. What is the four sites' number now, is it within the limits, and what binds? And does the cell of 44 small machines show a gain, without which a run on 1,000 is not worth its cost?
