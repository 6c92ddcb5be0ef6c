# Three known faults, and a lapse without a flush

## `consistent` too early

[1701](1701-the-departures-from-the-design-checked.md) left one case: a mover looks at its clock, pauses through the loss of its catalog, and then confirms MIRRORING. The story `a-confirmation-lands-after-its-step-was-lost` shows it, as west reads the old document after `consistent`.

| option | why, or why not |
| --- | --- |
| Look at the clock after the write | The write may land at any time, and is then a fact |
| A weaker confirmation, which forbids the barrier on the target | It changes a stored format. Argued |
| **Give the step to every site beside its handshake and carry, and confirm only after that** | Built. It costs a round between the sites, and none if another site has confirmed. A long carry is no longer repeated |

## Seed 201483

Repairs did end, after minutes. With a log of ten entries each barrier on the catalog took 10 to 28 s, and had 10 s at first. A repair needed all six to pass in the same try, and a barrier that passed lost its longer patience. It now keeps each that has passed, and with that change alone the seed passes on 1f396deb. A wrong guess was that the endless comparisons were the fault.

## Seed 200227

[1761](1761-the-first-whole-runs.md) said that ending a circle of retirements would retire a site without an operator's word. But an operator has named every site of a circle, and the same orders, taken in turn, leave one site too. So the first by name now retires those that it waits for, once no site of the circle can go on.

## A lapse

A server forgot all its tables after any lapse, as the site's catalog might have lost a log. A replica forgets nothing within a term. So the server now counts the new terms that it meets there, and keeps its cache if there were none. With 70,000 tables, requests were served 4.1 and 0.6 s after a stall of 15 s. It was not measured without this.
