# Retentions that ended together were written one by one

**How it showed.** After an unrelated change had shifted its seed, `ExpiryTest.oneExpiryTakesEverySparedCopyThoughTheClocksWereSetBack` saw two expiries. One of 60 other seeds did too. It costs only time.

**Cause.** A site wrote the end of each retention by itself. On a slow store the order's home could see some of them, and start an expiry without the rest.

**Fix.** They go in one write.

**Test.** That one, unchanged. It then passed with 200 seeds.
