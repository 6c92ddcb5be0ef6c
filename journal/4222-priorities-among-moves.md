# A higher priority gets the budget first

**The problem.** A priority only ordered the start of moves. Under a greatest rate, a table that fills in 31 s alone took 202 s beside six others of its own rank, in the simulator.

| option | verdict |
| --- | --- |
| Each piece carries its move's priority to the nodes | Not built. Every call of a fill would change, and movers would still have to divide the rate |
| Movers stop all lower moves | Not built. One urgent table would stop a batch on a thousand nodes that it never touches |
| **Movers tell each other their highest priority, and mark lower chunks `OUTRANKED`** | Chosen. A node builds those only with what is left, and a mover whose work is all outranked gives up its part of the rate |

The table now takes 32 s, with priorities 5 over 0, 0 over -3, and 2 over 1. The first version ranked only the fill, and took 136 s in the last case: the carry after the fill waited behind the whole batch.

**What still binds.** Only building is outranked. A receiver that kept a piece waiting would be taken for absent. So two moves that share only their destination's nodes share those alike. Nodes do not tell two outranked moves apart, though each mover's rate does. The nodes' part was not timed on real processes.
