# A command that starts sooner

**The problem.** `decant doc get` took 1.3 s on an idle machine, and the aim was under 0.5 s. The log of class loading showed
where the time went on a busy one: 0.5 s while picocli built every verb, 0.15 s for Jackson, 0.2 s for TLS, which `HttpClient`
sets up even for plain HTTP, and 0.36 s after the answer was printed. That last was a surprise: at its exit the JVM waits 0.3 s for
any thread in native code, and `HttpClient`'s selector is one. The first guess, JVM flags alone, gave 1.62 and 1.52 s against 1.61 and 1.70.

**The options**, seven runs of each in turn, against a local cluster. Other work kept the load near 13 on 32 cores, so these are weak evidence.

| | median | range |
| --- | --- | --- |
| before | 1.58 s | 1.48-1.88 |
| build only the named noun, and interrupt the selector before the exit | 0.83 | 0.78-1.01 |
| and `-XX:TieredStopAtLevel=1 -XX:+UseSerialGC` | 0.77 | 0.67-0.87 |
| those, and an uninitialised `SSLContext` for plain HTTP | 0.72 | 0.66-0.81 |
| those flags, and a class-data archive | 0.56 | 0.48-0.66 |
| all of them | 0.51 | 0.43-0.60 |

**The choice.** The second row, and `-XX:TieredStopAtLevel=1` for short verbs. At a load near 30 that took 0.87 s (0.80-0.92), against
1.00 s without the flag and 1.78 s before. **The aim is missed.**

- A choice of collector would clash with one in `DECANT_JAVA_OPTS`.
- The TLS trick gains little, and nothing for a cluster in production.
- Java 17 does not keep an archive by itself. The launcher would have to record one after each build or installation (2.3 s with a
  cluster, 4.8 s without), and guard against a half-written file. Java 19's `-XX:+AutoCreateSharedArchive` does that in one flag, so it waits for that.
