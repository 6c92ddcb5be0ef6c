package dev.decant.client;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Ordering and steering moves. Each call returns once its order is stored, and the move goes on by itself. */
public final class Moves {
    private final Transport transport;

    Moves(Transport transport) {
        this.transport = transport;
    }

    /** Moves the table that has this name when the call begins. However often it is sent, it starts one move. */
    public Call<Move> start(String table, MoveRequest move) {
        return start(table, move, UUID.randomUUID().toString());
    }

    /** Starts one move for all calls that share the key, even from other processes. */
    public Call<Move> start(String table, MoveRequest move, String idempotencyKey) {
        return new Tables(transport)
                .get(table)
                .flatMap(found -> transport.call(order(found, move).idempotencyKey(idempotencyKey), Move.class));
    }

    public Call<Move> get(String table, String id) {
        return transport.call(Request.get("tables", table, "moves", id), Move.class);
    }

    /** The moves of all tables in a state; in any, for null. */
    public Listing<Move> list(Move.@Nullable State state) {
        return new Listing<>(transport, Request.get("moves").query("state", state), "moves", Move.class);
    }

    /** The moves that a batch has ordered. */
    public Listing<Move> listOfBatch(String batch) {
        return new Listing<>(transport, Request.get("moves").query("batch", batch), "moves", Move.class);
    }

    /** Gives a new move, back to where the table was: a cancel before promotion, a rollback after it. A move is undone only once. */
    public Call<Move> cancel(String table, String id) {
        return transport.call(
                Request.post("tables", table, "moves", id, "cancel").idempotencyKey(id), Move.class);
    }

    /** Lets a held move go on. */
    public Call<Move> promote(String table, String id) {
        return steer(table, id, "promote");
    }

    /** Gives up the rollback of a promoted move, so that its old copy is erased now. */
    public Call<Move> expire(String table, String id) {
        return steer(table, id, "expire");
    }

    public Call<Move> pause(String table, String id) {
        return steer(table, id, "pause");
    }

    public Call<Move> resume(String table, String id) {
        return steer(table, id, "resume");
    }

    private Call<Move> steer(String table, String id, String verb) {
        return transport.call(Request.post("tables", table, "moves", id, verb), Move.class);
    }

    private static Request order(Table table, MoveRequest move) {
        record Order(
                @Nullable String placement,
                @Nullable Integer shards,
                @Nullable String retain,
                boolean hold,
                @Nullable String collect,
                @Nullable Integer priority) {}
        return Request.post("tables", table.name(), "moves")
                .query("tableId", table.id())
                .body(new Order(
                        move.placement(),
                        move.shards(),
                        Request.spell(move.retain()),
                        move.hold(),
                        Request.spell(move.collect()),
                        // A server of an earlier release refuses the field.
                        move.priority() == 0 ? null : move.priority()));
    }
}
