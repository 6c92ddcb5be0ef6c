# Claims that follow use, and rare paths by stories

**The problem.** The suite admitted jobs by the cores that `suite/costs.txt` gave them. Thirty cases shared one guessed line of 198 core-seconds, and one of them took 79. Thirteen classes had no line, and claimed four cores each for one.
So the machine's load depended on how stale that file was, and refreshing it would have crowded the machine more than any run before had.

## The scheduler

- **A running job claims the cores that it has used of late:** an average over about 40 s, which starts at its listed cost. Chosen. The run then keeps to 80% of the cores whatever the file says. The limit itself is unchanged, as fault tests need the slack. Its gain is argued, and not measured.
- **Passing over a job that does not fit.** Not built. Replayed on the listed costs, it gives 32.7 minutes for 34.0. With the cases at 70% and at 50% of theirs it gives 26.4 for 26.9, and 22.5 for 22.2, as the large scenarios are left to the end.
- **The lint as a job.** Chosen. Error Prone, NullAway and the format check took 262 s on four cores, of which they kept 1.9 busy, since each module waits for those below it. Every test waited for that.
  A build without them takes about 40 s there. The price is a second compilation, and that a warning no longer ends the run early.

The replay gave 27 minutes for 37,000 core-seconds, and 22 for 30,000, without the build. **A whole run of b1952c68 took 26 minutes with the build,** where 1827d500 took 38. Its 189 jobs used 33,000 core-seconds and kept 21 of 32 cores busy, while the host took 6 to 12% of the time when sampled. That run still went by the old `costs.txt`, whose claims add up to 51,000. Fresh costs start jobs closer together, so they should be tried in a whole run before they are kept.

## Rare paths

`SeedsTest` demanded that 300 seeds take every rare path, but each change of the protocol deals those seeds anew. Of 120 seeds, 3 took `order-void`, 9 `shard-lost`, 13 `successor-vouched-for` and 15 `seat-taken-over`. Every other path had 17 or more.

- **A line `seen PATH` in one story for each path.** It would have meant edits to some 35 stories, and one more for each new event.
- **`StoriesTest` gathers the paths that its stories take, and counts one only if the story takes it with every seed.** Chosen. It costs no run. The stories took all paths but three, and two new stories take those.

The seeds must still take all but those four, so that a kind of fault cannot drop out of the random runs unnoticed.
