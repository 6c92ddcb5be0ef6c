package dev.decant.server.http;

import dev.decant.server.access.RateDivision;
import org.jspecify.annotations.Nullable;

/**
 * What one token may still spend on this server. A request is let in while anything is left, and its whole cost is taken
 * once that is known, so a large one leaves a debt. A second of its rate can be saved up.
 */
final class RateAllowance {
    /** A mover's cap may know nothing of a claim for so many exchanges. */
    private static final int EXCHANGES_OF_A_CLAIM = 3;

    private final int rate;
    private double cap;
    private double perSecond;
    private double balance;

    /** What would be left had its part always been its cap. */
    private double balanceAtCap;

    private long paidAt;
    private long countedSince;
    private long spent;
    private boolean hasRefused;
    private int exchangesSinceClaim = EXCHANGES_OF_A_CLAIM;

    RateAllowance(int rate, int servers, long now) {
        this.rate = rate;
        this.cap = rate;
        this.perSecond = (double) rate / servers;
        this.balance = rate;
        this.balanceAtCap = rate;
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
        balanceAtCap -= cost;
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

    /** Whether it has run out while its site may have more for it. That is so once between two exchanges. */
    boolean beginClaim(long now) {
        payUpTo(now);
        boolean begins = balance < 1 && perSecond < cap && exchangesSinceClaim > 0;
        exchangesSinceClaim = begins ? 0 : exchangesSinceClaim;
        return begins;
    }

    boolean isHalfSpent(long now) {
        payUpTo(now);
        return balance < rate / 2.0;
    }

    /** Whether something would be left if a claim brought all that it can. */
    boolean couldHaveMore() {
        return balanceAtCap >= 1;
    }

    /** @param claims on how many servers the token has run out */
    void shareWith(int claims, long now) {
        double before = perSecond;
        setPart((double) rate / claims, now);
        if (perSecond > before) {
            balance = Math.max(balance, Math.min(balanceAtCap, balanceAtCap / claims));
        }
    }

    /**
     * Ends an exchange. It keeps little more than it uses, as the cap of a quiet token is nearly the whole rate on every server.
     *
     * @param newCap the mover's, or null if that has none
     * @return whether it still goes by claims, and has to renew its own
     */
    boolean settle(@Nullable Double newCap, double asked, int servers, long now) {
        cap = newCap == null || asked == 0 ? rate : newCap;
        double even = (double) rate / servers;
        boolean goesOn = asked > even && (exchangesSinceClaim < EXCHANGES_OF_A_CLAIM || newCap == null);
        exchangesSinceClaim = goesOn ? Math.min(EXCHANGES_OF_A_CLAIM, exchangesSinceClaim + 1) : EXCHANGES_OF_A_CLAIM;
        setPart(goesOn ? perSecond : Math.max(even, 2 * asked), now);
        return goesOn;
    }

    private void setPart(double wanted, long now) {
        payUpTo(now);
        perSecond = Math.min(cap, wanted);
    }

    private void payUpTo(long now) {
        balance = Math.min(rate, balance + perSecond * (now - paidAt) / 1e9);
        balanceAtCap = Math.min(rate, balanceAtCap + cap * (now - paidAt) / 1e9);
        paidAt = now;
    }
}
