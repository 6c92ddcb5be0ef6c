package dev.decant.protocol.rounds;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.RecordCodec;
import java.util.HexFormat;

/** One key of one table, which is what a round is about. */
record Subject(String table, int incarnation, Key key) {
    TableRef tableRef() {
        return TableRef.of(table, incarnation);
    }

    /** The key of its record. That is a digest, so that the record of an erased key tells nothing of it. */
    Key record() {
        String name = table + " " + incarnation + " " + key.text();
        return new Key(Key.of(name).hash(), HexFormat.of().toHexDigits(Key.digest((" " + name).getBytes(UTF_8))));
    }

    static void write(RecordCodec.Out out, Subject subject) {
        out.text(subject.table)
                .number(subject.incarnation)
                .number(subject.key.hash())
                .text(subject.key.text());
    }

    static Subject read(RecordCodec.In in) {
        return new Subject(in.text(), in.integer(), new Key(in.number(), in.text()));
    }
}
