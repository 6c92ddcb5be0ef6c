package dev.decant.store.call;

import dev.decant.store.call.Call.Callee;
import dev.decant.store.format.Tag;
import dev.decant.store.port.Network.Lane;

/** How the servers of a site share a token's rate. A permit is one request's worth of it. It is sent only from format level 6 on. */
public final class PermitCalls {
    public static final Call<Draw, Drawn> DRAW =
            new Call<>(240, "draw-permits", Callee.REPLICA, Lane.CLIENT, Draw.class, Drawn.class);

    private PermitCalls() {}

    /**
     * @param rate permits a second, and the most that can be saved up
     * @param returned what the caller had drawn, and has not used
     * @param owed what it has used beyond what it had drawn
     * @param needed it gets all of these if even one is left, so that a request of any size can come in
     * @param wanted and of these as many as are left then
     */
    public record Draw(
            @Tag(1) String token,
            @Tag(2) int rate,
            @Tag(3) long returned,
            @Tag(4) long owed,
            @Tag(5) long needed,
            @Tag(6) long wanted) {}

    /** @param emptyForNanos until the next permit is there, or 0 if one is left */
    public record Drawn(@Tag(1) long permits, @Tag(2) long emptyForNanos) {}
}
