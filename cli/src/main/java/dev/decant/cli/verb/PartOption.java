package dev.decant.cli.verb;

import dev.decant.cli.file.DocumentSource;
import dev.decant.client.Table;
import dev.decant.protocol.row.HashRange;
import dev.decant.protocol.row.Key;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A part is a run of a scan's segments, so it has the same keys in an import, an export and a comparison. */
final class PartOption {
    private static final Pattern PART = Pattern.compile("(\\d{1,6})/(\\d{1,6})");
    private static final int MOST = 65_536;
    private static final int SEGMENTS = Export.START.size();

    @Spec(Spec.Target.MIXEE)
    private CommandSpec command;

    private int index;
    private int count = 1;

    /** Scripts count from 0 or from 1. With 0/K the same as K/K, either way takes each key once. */
    @Option(
            names = "--part",
            paramLabel = "I/K",
            description = "Only one of K parts of the keys, so that K commands can share the work."
                    + " Count from 0 or from 1: 0/K is K/K.")
    void set(String text) {
        Matcher part = PART.matcher(text);
        int parts = part.matches() ? Integer.parseInt(part.group(2)) : 0;
        if (parts < 1 || parts > MOST || Integer.parseInt(part.group(1)) > parts) {
            throw new ParameterException(
                    command.commandLine(), "give --part like 3/64: at most 65,536 parts, and I at most K");
        }
        count = parts;
        index = Integer.parseInt(part.group(1)) % parts;
    }

    Export.Segments of(Export.Segments whole) {
        return (segment, segments) -> whole.get(index * segments + segment, count * segments);
    }

    /** All records of a key are in one part, and so keep their order. A bad record has no key, and goes by its line. */
    DocumentSource.Share in(Table table) {
        String separator = Objects.requireNonNullElse(table.keySeparator(), "");
        HashRange range = HashRange.slice(index * SEGMENTS, count * SEGMENTS)
                .endingAt(HashRange.slice((index + 1) * SEGMENTS - 1, count * SEGMENTS)
                        .to());
        return new DocumentSource.Share(
                key -> count == 1 || range.contains(Key.of(key, separator).hash()), line -> line % count == index);
    }
}
