# The simulator's last checks asked a retired site

**How it showed.** Once in 3,000 seeds of a changed simulator: "after 4 minutes without faults, a repair is not done". The story `a-retirement-surfaces-before-the-servers-look` shows the same on seed 1 of the old checks.

**Cause.** The checks' own. An order to retire a site can fail, and surface later. Movers look at the sites every 2 s and servers every 10 s, and the checks asked only the servers, and only once.
So they could ask for a repair in a site whose mover had just stopped. An order that surfaced with the late facts was not waited for at all.

**Fix.** The checks have every server look at the sites before they wait for retirements, and do both again after the late facts have surfaced. If the site that was asked for a repair is retired all the same, one that remains is asked, with the same 4 minutes.

**As strict.** No limit changes, and a repair in a site that remains must still be done. It is stricter in that a late retirement must now end too.

**Test.** That story, and `a-retirement-surfaces-at-the-very-end`. Both fail on the old checks.
