package dev.decant.core.catalog;

import dev.decant.core.flow.Async;
import dev.decant.core.flow.Wire;
import dev.decant.core.port.Ledger;
import dev.decant.core.port.Line;
import dev.decant.core.port.Sheet;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The sheets by which facts are found. They are written before the order, so they may name one that never landed. */
public final class Indexes {
    /** Every table's name. The stamp is its life, so that erasing a deleted table cannot hide the next one. */
    public static final Sheet DIRECTORY = Sheet.everywhere("directory");

    /** The orders that movers have not finished with. */
    public static final Sheet AGENDA = Sheet.everywhere("agenda");

    /** The moves of the last months, the latest first. */
    public static final Sheet MOVES = Sheet.everywhere("moves").keptFor(Duration.ofDays(90));

    private static final byte[] NOTHING = {};

    private final Ledger ledger;

    public Indexes(Ledger ledger) {
        this.ledger = ledger;
    }

    public CompletableFuture<Void> enter(String table, Order order) {
        Line agenda = new Line(agendaKey(table, order.rank().key()), Fact.STAMP, NOTHING);
        return CompletableFuture.allOf(ledger.write(AGENDA, List.of(agenda)), list(table, order));
    }

    /** The part of {@link #enter} that is for people and for the slow scan. */
    public CompletableFuture<Void> list(String table, Order order) {
        return switch (order.kind()) {
            case CREATION ->
                ledger.write(DIRECTORY, List.of(new Line(table, order.rank().life(), NOTHING)));
            case DELETION, EXPIRY -> Async.done();
            default -> ledger.write(MOVES, List.of(new Line(mirrored(order.moveId()), Fact.STAMP, encode(table))));
        };
    }

    /** Takes a finished order off the agenda, with the orders of its life that it outranks. */
    public CompletableFuture<Void> leave(String table, Order order) {
        Rank rank = order.rank();
        CompletableFuture<Void> unlisted =
                order.isDeletion() ? ledger.erase(DIRECTORY, table, table, rank.life()) : Async.done();
        return unlisted.thenCompose(erased -> ledger.erase(
                AGENDA, agendaKey(table, Rank.lifeKey(rank.life())), agendaKey(table, rank.key()), Fact.STAMP));
    }

    public static String tableOnAgenda(Line line) {
        return line.key().substring(0, Math.max(0, line.key().indexOf(' ')));
    }

    public static String tableOfMove(Line line) {
        return Wire.read(line.value(), Wire.In::text);
    }

    public static String idOfMove(Line line) {
        return mirrored(line.key());
    }

    private static String agendaKey(String table, String rankKey) {
        return table + " " + rankKey;
    }

    /** Turns the order of hex strings around, and back again. */
    private static String mirrored(String hex) {
        StringBuilder digits = new StringBuilder(hex.length());
        hex.chars().forEach(digit -> digits.append(Character.forDigit(15 - HexFormat.fromHexDigit(digit), 16)));
        return digits.toString();
    }

    private static byte[] encode(String table) {
        return Wire.out().text(table).seal();
    }
}
