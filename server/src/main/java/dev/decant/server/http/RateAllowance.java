package dev.decant.server.http;

import dev.decant.server.access.RateDivision;
import org.jspecify.annotations.Nullable;

/**
 * What one token may still spend on this server. A request is let in while anything is left, and its whole cost is taken
 * once that is known, so a large one leaves a debt. A second's rate can be saved up.
 */
final class RateAllowance {
    private final int rate;
    private double perSecond;
    private double balance;
    private long paidAt;
    private long countedSince;
    private long spent;
    private boolean hasRefused;

    RateAllowance(int rate, long now) {
        this.rate = rate;
        this.perSecond = rate;
        this.balance = rate;
        this.paidAt = now;
        this.countedSince = now;
    }

    /** The whole seconds until a request may come in, or 0 if it may now. */
    long secondsToWait(long now) {
        payUpTo(now);
        hasRefused |= balance < 1;
        return balance < 1 ? (long) Math.ceil((1 - balance) / perSecond) : 0;
    }

    void spend(long cost) {
        balance -= cost;
        spent += cost;
    }

    /** Since the last one. Nobody knows how much a token wants that was refused, so it asks for all. */
    RateDivision.Demand takeDemand(long now) {
        payUpTo(now);
        double asked = hasRefused || balance < 0
                ? rate
                : Math.max(0, Math.min(rate, spent * 1e9 / Math.max(1, now - countedSince)));
        countedSince = now;
        spent = 0;
        hasRefused = false;
        return new RateDivision.Demand(rate, asked);
    }

    /** @param cap this server's part of the rate, or null for all of it */
    void capAt(@Nullable Double cap, long now) {
        payUpTo(now);
        perSecond = cap == null ? rate : cap;
    }

    private void payUpTo(long now) {
        balance = Math.min(rate, balance + perSecond * (now - paidAt) / 1e9);
        paidAt = now;
    }
}
