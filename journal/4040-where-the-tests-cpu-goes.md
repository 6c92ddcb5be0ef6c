# Where the tests' CPU goes

**The problem.** The full CI took 38 minutes on 32 cores, and `suite/costs.txt` added up to 51,000 core-seconds. [4041](4041-claims-that-follow-use.md) is about the scheduler.

All figures are CPU seconds, measured with `perf` on 4 cores of a machine that other work kept busy. **That work matters:** one scenario took 184 s of CPU beside little of it, and 361 s when every core was busy.
So compare only within a table, whose rows were run side by side or in turn.

## A case

About half of a short case's CPU was in the JVM itself, loading and compiling the same classes in 20 to 30 processes. RocksDB took under 1%, and an idle process 0.01 to 0.04 cores.
`old-ring-hears-a-retired-site`, two rounds in turn:

| | first round | second | gain by itself |
| --- | --- | --- | --- |
| before | 57.4 | 54.7 | |
| **the quick compiler alone for `cluster`, `node`, `site` and other short commands** | 49.4 | 44.7 | 16% |
| **and one archive of classes for every process and command** | 35.5 | 32.8 | 27% |
| and methods compiled five times later | 40.8 | 31.6 | none: the interpreter takes what the compiler saves |

With both, `two-damaged-files` went from 79 to 45, and the scenario `rush` only from 194 to 184. Those were one run each, at different times. A scenario's CPU is in its processes' loops, where no method has over 2%.

[0021](0021-forty-jvms-on-one-machine.md) turned an archive down, as one cluster does not win back its making. A run of all tests has over a hundred clusters, and the archive takes 64 s of CPU once, beside the unit tests.
It fits only the very jars that it was made from, so these clusters run on the build's jars, and not on copies. Clusters of an earlier release, and those outside such a run, do without it.

## The simulator

Seeds 1 to 14 on one core, side by side. No history changes, since only the JVM's options do.

| | the process | of which the seeds' thread |
| --- | --- | --- |
| huge pages alone | 261 | 135 |
| shallow inlining alone | 187 | 143 |
| **both** | 168 | 122 |
| both, and a young generation of 96 MB in place of 1 GB | 166 | 115 |

So deep inlining cost about 90 s in each JVM, and its code was no faster. Huge pages save a tenth. The scenarios' clients and the tests' JVMs now inline as little: in `rush`, the full compiler then took 2% of the CPU, where it had taken 6 to 7.5% in three runs.

The simulator's own profile is flat. Calls through interfaces take 12%, the codec about 15%, and no line of its own over 3%. Of 120 seeds, two took 125 s each and the rest 5 s on average, and those two are just as flat. Its code was left alone.

## Not done

- **Cases that share a cluster.** By a search of their text, all but about five kill, cut, damage or fill something, or need a shape of their own. A start now costs under 20 s of CPU, so sharing would save under 0.3%.
- **States in place of sleeps.** The cases' 163 sleeps of whole seconds add up to 3,654 s, in which a cluster is mostly idle. CI is short of cores and not of time, and each would have to be shown not to be the fault's own timing.
- **Huge pages for the clusters' quick compiler.** They gained 2% on one story.
- **Earlier releases** were already built once for all cases.

## Wrong guesses

- *The simulator has a few hot spots.* The hot spot was its compiler.
- *A class list from a killed JVM is whole.* Its last line may be half a line, which failed the third archive that was made.
