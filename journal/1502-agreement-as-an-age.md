# Agreement as an age, and a repair as a barrier

**Problem.** "Sites agree up to" was a wall-clock time, and needed site clocks and setbacks to stay true. An age by monotonic clocks needs neither. But the mover that measures it is not the server that shows it, and they share no monotonic clock.

| option | why not, or what it costs |
| --- | --- |
| The server measures when it is asked | 2,900 groups times 12 pairs of sites for each call, and no answer about a site that is lost. Not built |
| The mover writes the age, and servers count on from when they first saw it | A server that starts during a cut takes an old row for a new one. Not built |
| **A moment is a reading of the site's catalog nodes' monotonic clocks** | Built. Any process of the site can ask those nodes how long ago that was |

Each site posts such a moment every 2 s. Every 10 s each site reads all of them, then passes its barriers and makes its late carries, and echoes them. So each pair is measured once, by the site that receives.
In the simulator the age is under 15 s, and after a cut of two minutes it is between 115 and 140 s, with the nodes' wall clocks set back by a day (`GroupMovesTest`).
If all of a site's catalog nodes restart, it shows no age until the next echo. For a lost site that never comes.

**A wrong guess.** A requested repair first just posted a moment, and waited for every echo. The scenario `ghost-promotion` pauses one site's movers, and the repair never ended; on Cassandra it does.
The asking site's mover now drives the barriers in every site itself.

**Still open.** A call for another site's marks has 5 s. So a ring that lags by more than half of that holds the age and new moves up until the lag ends, and not only by the lag.
