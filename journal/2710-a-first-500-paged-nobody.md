# A route's first 500 paged nobody

An outside test suspected it, and a test of the rules confirmed it.

**Cause.** A route's series for a status begins with its first request, and Prometheus sees no increase in a first sample.

**Fix.** The alert watches one counter for all routes, which begins at zero. A rule that pages for each new series was rejected, as it would page again after every gap in the scrapes.

**Cost.** One series for each server.

**Test.** Without the fix this fails: "a route's first 500" in `alerts.test.yaml`.
