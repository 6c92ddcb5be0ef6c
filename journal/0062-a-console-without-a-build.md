# A console with no build step and no endpoint of its own

**Problem.** Every API server must serve a live console with no outside assets. It is wanted most when the cluster is in trouble, so it must not add to that, or show old news as new.
The options were judged, not measured.

| the page | for | against |
| --- | --- | --- |
| a framework and a bundler | familiar | a second toolchain in every build |
| a small framework, copied in | no build | minified code that nobody here reviews |
| **plain modules, and a 50-line `dom.js`** (chosen) | what is served is the source; no text meets an HTML parser, and the policy is `default-src 'self'` | our own patching, without keys |

| its data | for | against |
| --- | --- | --- |
| a stream from the server | no polling | a second API, a buffer for each viewer, and the server would poll the catalog all the same |
| history kept by each server | plots are full at once | every server reads every site's report all day, watched or not |
| **polling the public API** (chosen) | costs nothing unwatched, and a token's rights hold by themselves | plots begin when the tab opens |

A refresh waits a second plus three times as long as the last one took. The count of each placement's tables reads the whole catalog, so it is fetched twice a minute, and
never waited for. Search is by prefix in the sorted directory, one page whatever the catalog's size. It was tried with 600 tables, not 70,000.

**What the screenshots showed, and the passing tests had not.** A cut site's card went on saying "no lease" of a server, from a report 16 s old; it now says "unknown". With no traffic
the plot drew a p99 of 0 ms; it now draws nothing.

**The browser.** Selenium with Debian's Chromium and its driver, both named outright. Playwright downloads a browser unless stopped. The four tests took 35 s on a busy machine, 16 s of it the wait for a cut site's news to grow old.
