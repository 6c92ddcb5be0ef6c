# A restore resumed in another site

**How it showed.** `restore-resumed-in-another-site`: a restore's site was cut off and lost. Run again in another, it skipped the parts that only the lost site had, and exited 0.

**Cause.** Its progress did not say in which site the parts were durable.

**Fix.** It does now, and in any other site the restore sends every part again.

**Test.** `RestoreIT.inAnotherSiteEveryPartIsSentAgain`.

**Cost.** Those parts are sent twice.
