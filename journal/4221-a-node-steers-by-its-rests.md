# A node steers its budget by its rests

**The question for separate machines.** On one machine all nodes share a disk, and no host steals a core. Does a node of four cores, on a noisy host, find a budget that keeps clients' p99 within 1.25 times, or does the noise drive it to its floor? One site of the rig is the least that can say.
