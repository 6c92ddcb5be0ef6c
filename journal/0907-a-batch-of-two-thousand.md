# A batch of two thousand

The fixes of 0601 to 0609 had not met a large batch. These runs had two sites of one node and two movers, and 2,000 tables of one document, on ec9d096c.

- **Steering.** A batch was paused from the other site, each mover was paused for 12 s and woken, and the batch was resumed. Twice it was then cancelled while one mover was paused, which woke after the end.
  No table moved during the pause, and none got an order after the end. The batches showed 1,306 and 781 promoted, in both sites, and just so many tables had moved. Every document was read in both sites.
- **Time.** A plain batch took 19.4 s, and 16.5 s on 555dafc, one after the other. Two more took 29 and 47 s while the machine was overloaded.
  With [0900](0900-orders-for-closed-placements.md), side by side on that overloaded machine, it took 112 s, and 101 s on 555dafc.

No bug showed.
