# A letter was taken for a hex digit

**How it showed.** An outside tester of the fix of [1083](1083-an-import-went-past-a-bad-line.md) found it, in the case `import-takes-a-letter-for-a-hex-digit`. A line had `"\u00İİ"`, which is no JSON. In an export's form it was imported as `"\u0000"`, with exit code 0. With `--key` the server refused its batch, after later lines were stored.

**Cause.** Jackson's parser of text looks a hex digit up by its low byte.

**Fix.** The client refuses a `\u` that four ASCII hex digits do not follow, before Jackson sees it.

**Test.** A row of `JsonLinesTest.namesTheLineThatIsWrong`, which failed before.

**Cost.** None that was measured.
