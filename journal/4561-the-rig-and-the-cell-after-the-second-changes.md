# The rig and the cell after the second changes to moves

**The questions, which one machine cannot answer.** [4361](4361-where-the-time-goes-after-the-first-changes.md) left the rig's pieces waiting for something unknown, and [4560](4560-five-hundred-machines-again.md) saw the steering go the wrong way on machines of one core. What does a piece wait for on the rig's hosts, and what is the number now? Does the default pace keep the limit on the cell? Both depend on hosts that steal cores, and on packets that cost.
