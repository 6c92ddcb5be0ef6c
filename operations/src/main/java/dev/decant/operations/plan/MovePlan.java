package dev.decant.operations.plan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.decant.mover.config.Durations;
import dev.decant.protocol.RequestRefused;
import dev.decant.protocol.catalog.TableIncarnation;
import dev.decant.protocol.catalog.TableRef;
import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.RecordCodec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A plan file, as docs/moving.md describes it.
 *
 * @param digest of the moves alone, so that comments and spacing may change
 * @param problems every line that could not be read. Such lines are not among the moves
 */
public record MovePlan(String name, String digest, List<Move> moves, List<Problem> problems) {
    public static final String NAME = "[a-z0-9][a-z0-9_.:-]{0,127}";

    private static final Duration USUAL_RETAIN = Duration.ofHours(24);
    private static final int MOST_SHARDS = 1 << 16;

    // Parsed, a line or a word takes a hundred times the bytes of a short one, so the size of the text is no bound.
    private static final int MOST_LINES = 100_000;
    private static final int MOST_WORDS = 11;

    /**
     * One line. What is absent stays as it is.
     *
     * @param runs the group of each shard, or none to have them chosen
     * @param because of a line that a plan has proposed
     */
    public record Move(
            int line,
            TableRef table,
            Optional<String> placement,
            Optional<Integer> shards,
            Duration retain,
            boolean hold,
            int priority,
            List<Storage.Run> runs,
            Optional<Duration> collect,
            Optional<MoveReason> because) {
        public Move(
                int line,
                TableRef table,
                Optional<String> placement,
                Optional<Integer> shards,
                Duration retain,
                boolean hold,
                int priority) {
            this(line, table, placement, shards, retain, hold, priority, List.of(), Optional.empty(), Optional.empty());
        }

        public Move withRuns(List<Storage.Run> chosen) {
            return new Move(line, table, placement, shards, retain, hold, priority, chosen, collect, because);
        }

        public Move collecting(Duration age) {
            return new Move(line, table, placement, shards, retain, hold, priority, runs, Optional.of(age), because);
        }

        public Move because(MoveReason reason) {
            return new Move(line, table, placement, shards, retain, hold, priority, runs, collect, Optional.of(reason));
        }

        /** The same line, for this table alone and no later one of its name. */
        public Move boundTo(TableIncarnation incarnation) {
            return new Move(
                    line,
                    TableRef.of(table.name(), incarnation.number()),
                    placement,
                    shards,
                    retain,
                    hold,
                    priority,
                    runs,
                    collect,
                    because);
        }

        /** Only for a line that is bound, and without its runs, its age to collect and its reason. */
        public RecordCodec.Out write(RecordCodec.Out out) {
            return out.number(line)
                    .text(table.name())
                    .number(table.incarnation().orElseThrow())
                    .optional(placement, RecordCodec.Out::text)
                    .optional(shards, (to, count) -> to.number(count))
                    .number(retain.toMillis())
                    .flag(hold)
                    .number(priority);
        }

        public static Move read(RecordCodec.In in) {
            return new Move(
                    in.integer(),
                    TableRef.of(in.text(), in.integer()),
                    in.optional(RecordCodec.In::text),
                    in.optional(RecordCodec.In::integer),
                    Duration.ofMillis(in.number()),
                    in.flag(),
                    in.integer());
        }

        private String canonical() {
            return "%s %s %s %s %s %s%s%s\n"
                    .formatted(
                            table.incarnation().isEmpty() ? table.name() : table.name() + " " + table.id(),
                            placement.orElse("-"),
                            shards.orElse(0),
                            retain.toMillis(),
                            hold,
                            priority,
                            runs.stream()
                                    .map(it -> " " + it.firstShard() + ":" + it.group())
                                    .collect(Collectors.joining()),
                            collect.map(it -> " collect " + it.toMillis()).orElse("")
                                    + because.map(it -> " because " + it).orElse(""));
        }
    }

    /** Lines count from 1. */
    public record Problem(int line, String message) {}

    public static MovePlan parse(String text) {
        Parser parser = new Parser();
        // Some editors begin a file with a byte order mark, and plans may be joined.
        text.replace("\ufeff", "").lines().forEach(parser::take);
        String digest = digestOf(parser.moves);
        return new MovePlan(
                parser.name.orElse("plan-" + digest.substring(0, 12)), digest, parser.moves, parser.problems);
    }

    public static MovePlan of(String name, List<Move> moves) {
        return new MovePlan(name, digestOf(moves), moves, List.of());
    }

    private static String digestOf(List<Move> moves) {
        StringBuilder canonical = new StringBuilder();
        moves.forEach(move -> canonical.append(move.canonical()));
        return UUID.nameUUIDFromBytes(canonical.toString().getBytes(UTF_8))
                .toString()
                .replace("-", "");
    }

    private static final class Parser {
        final List<Move> moves = new ArrayList<>();
        final List<Problem> problems = new ArrayList<>();
        final Map<String, Integer> lineOfTable = new HashMap<>();
        Optional<String> name = Optional.empty();
        int line;

        void take(String text) {
            line++;
            int comment = text.indexOf('#');
            String content = (comment < 0 ? text : text.substring(0, comment)).strip();
            try {
                content.codePoints()
                        .filter(it -> it > '~')
                        .findFirst()
                        .ifPresent(it -> require(
                                false,
                                "remove the character U+%04X (%s), which may stand only in a comment"
                                        .formatted(it, Character.getName(it))));
                if (!content.isEmpty()) {
                    take(List.of(content.split("\\s+", MOST_WORDS)));
                }
            } catch (IllegalArgumentException e) {
                problems.add(new Problem(line, requireNonNull(e.getMessage())));
            }
            if (moves.size() + problems.size() > MOST_LINES) {
                throw new RequestRefused(
                        RequestRefused.Kind.INVALID, "bad-plan", "a plan may have at most " + MOST_LINES + " moves");
            }
        }

        /** A table may be called "batch" too. Its line has an equals sign, which a name cannot. */
        void take(List<String> words) {
            if (words.get(0).equals("batch")
                    && words.size() == 2
                    && !words.get(1).contains("=")) {
                require(name.isEmpty(), "the batch has a name already");
                require(words.get(1).matches(NAME), "a batch's name must match " + NAME);
                name = Optional.of(words.get(1));
                return;
            }
            Move move = move(words.get(0), words.subList(1, words.size()));
            Integer earlier = lineOfTable.putIfAbsent(move.table().name(), line);
            require(
                    earlier == null,
                    "line " + earlier + " moves table " + move.table().name() + " already");
            moves.add(move);
        }

        Move move(String table, List<String> words) {
            require(table.matches(NAME), "a line begins with a table's name, which matches " + NAME);
            Map<String, String> terms = new HashMap<>();
            Set<String> known = new HashSet<>(
                    List.of("placement", "shards", "retain", "hold", "priority", "id", "groups", "collect", "because"));
            for (String word : words) {
                String[] parts = word.split("=", 2);
                require(
                        parts.length == 2 && known.remove(parts[0]),
                        "after the table write placement=, shards=, groups=, collect=, retain=, hold=, priority=, because= or id=, each at most once");
                terms.put(parts[0], parts[1]);
            }
            require(
                    terms.containsKey("placement")
                            || terms.containsKey("shards")
                            || terms.containsKey("groups")
                            || terms.containsKey("collect"),
                    "give placement=, shards= or both");
            // Lets an operator pick the moment of this table's switch. Off, since the move then never ends unattended.
            // Turn it on for a table that must be watched. Not measured; journal 0005.
            String hold = terms.getOrDefault("hold", "false");
            require(hold.matches("true|false"), "hold must be true or false");
            String priority = terms.getOrDefault("priority", "0");
            require(priority.matches("-?[0-9]"), "priority must be from -9 to 9");
            Optional<Integer> given = Optional.ofNullable(terms.get("shards")).map(Parser::shards);
            List<Storage.Run> runs = new ArrayList<>();
            Optional<Integer> dealt = Optional.ofNullable(terms.get("groups")).map(text -> deal(text, runs));
            require(
                    given.isEmpty() || dealt.isEmpty() || given.equals(dealt),
                    "the groups' shards must add up to shards=");
            return new Move(
                    line,
                    TableRef.parse(table, Optional.ofNullable(terms.get("id"))),
                    Optional.ofNullable(terms.get("placement")),
                    given.or(() -> dealt),
                    Optional.ofNullable(terms.get("retain"))
                            .map(Durations::parse)
                            .orElse(USUAL_RETAIN),
                    hold.equals("true"),
                    Integer.parseInt(priority),
                    List.copyOf(runs),
                    Optional.ofNullable(terms.get("collect")).map(Durations::parse),
                    Optional.ofNullable(terms.get("because")).map(MoveReason::parse));
        }

        /** Gives the number of shards. */
        static int deal(String text, List<Storage.Run> runs) {
            int first = 0;
            for (String part : text.split(",", Storage.MOST_RUNS)) {
                require(
                        part.matches("[0-9a-f]{14}:[1-9][0-9]{0,4}"),
                        "groups must be at most " + Storage.MOST_RUNS + " of GROUP:SHARDS, with commas between");
                int colon = part.indexOf(':');
                runs.add(new Storage.Run(first, HexFormat.fromHexDigitsToLong(part, 0, colon)));
                first += Integer.parseInt(part.substring(colon + 1));
            }
            return shards(String.valueOf(first));
        }

        static int shards(String text) {
            int shards = text.matches("[0-9]{1,5}") ? Integer.parseInt(text) : 0;
            require(
                    Integer.bitCount(shards) == 1 && shards <= MOST_SHARDS,
                    "shards must be a power of two from 1 to " + MOST_SHARDS);
            return shards;
        }

        static void require(boolean holds, String otherwise) {
            if (!holds) {
                throw new IllegalArgumentException(otherwise);
            }
        }
    }
}
