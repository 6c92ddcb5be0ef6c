# A guest patched before it had its own last writes

**Found by** an outside test. A guest's host was retired, it patched the next host's older documents, and its own earlier puts surfaced and erased the patches.

**Cause.** Only conditions waited for a catch-up, and only in the home.

**Fix.** From format level 7, every round of a site that has lost its host waits for the catch-up of [5510](5510-a-successor-decided-too-soon.md). The guest records that as an opened claim 0 of its own, which every release ignores as a claim to be the home. So it needs no new record.

**Cost.** A guest's patches get 503 from the retirement until then.

**Test.** The story `a-guest-patches-only-once-it-has-caught-up`. Without the fix, a patch is acknowledged and then hidden by an earlier deletion.
