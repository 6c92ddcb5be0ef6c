package dev.decant.store.call;

import dev.decant.store.port.Network;

/**
 * A kind of request, and its answer. Both are {@linkplain Tagged tagged} records.
 *
 * @param code its own for good. 1 to 19 are {@link ReplicaCalls}, 20 to 39 between replicas, 40 to 49 the catalog's, 50 to 79
 *     those of moves, 80 to 99 {@link NodeCalls}, 210 to 219 those of backups, and 220 to 224 those of archives
 */
public record Call<Q extends Record, A extends Record>(
        int code,
        String name,
        Callee callee,
        Network.Lane lane,
        Class<Q> request,
        Class<A> answer,
        boolean mayBeBundled) {

    public Call(int code, String name, Callee callee, Network.Lane lane, Class<Q> request, Class<A> answer) {
        this(code, name, callee, lane, request, answer, false);
    }

    public enum Callee {
        NODE,
        /** A replica whose disk is open, in one run from the request to the answer. */
        REPLICA,
        /** A replica that also votes, in one term from the request to the answer. */
        VOTER
    }

    /** A request or an answer with nothing in it. */
    public record Nothing() {}

    public static final Nothing NOTHING = new Nothing();

    /** The same call, for a caller whose bytes belong in another lane. */
    public Call<Q, A> in(Network.Lane other) {
        return new Call<>(code, name, callee, other, request, answer, mayBeBundled);
    }

    /** The same call, which movers and nodes may send in {@link Bundles}. Its answers must be small. */
    public Call<Q, A> bundled() {
        return new Call<>(code, name, callee, lane, request, answer, true);
    }
}
