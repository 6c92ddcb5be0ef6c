# Every warning fails the build, and nulls are declared

Error Prone ran with its warnings off, and nothing checked nulls. Turned on, they gave 386 findings of NullAway in main code (3 in `protocol/`,
74 in `server/`, 72 in `cli/`), 84 in tests, and about 200 others.

| option | for and against |
| --- | --- |
| NullAway only on what stores data | 178 findings instead of 386, but the checkers and the CLI would pass nulls into it unseen |
| on all main code (**chosen**) | about 230 `@Nullable`, 105 `requireNonNull`, 15 suppressions and 2 `@NullUnmarked` records |
| on tests too | tests pass nulls on purpose, and a mistake there fails at once |

Six checks are off, each with its reason in the pom. The largest is `FutureReturnValueIgnored`, with 106 findings: most were the end of a chain, a
periodic task or Netty's `close`. So a future that is dropped by mistake is still not caught.

**The cost.** `mvn test-compile` from clean, on 2 cores of a busy machine: 53 and 59 s before, 99 and 111 s after. `-Dquick` pays nothing.

**What they found: no wrong answer.** A bulk call with an unknown name ended its connection by a `NullPointerException`; it now ends it by a named one.
One field was unused. A ring's `tls` with a `certificate` and no `key` fails with a bare `NullPointerException`, and still does.

**What went wrong.** Wrapping findings in `requireNonNull` by script made three bugs where null was a proper value: the grant of a route that is
open to all, a token read that nobody waits for, and a poll in the fault rig. NullAway was content with all three. Reading the diff found them.

`sun.misc.Signal` draws a warning that cannot be suppressed, and `-XDignore.symbol.file` did not silence it, with or without `--release`. It moved to
`os/`, the one module whose warnings do not fail the build.
