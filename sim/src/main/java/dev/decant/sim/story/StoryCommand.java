package dev.decant.sim.story;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** One command of a story: a verb, what it acts on, and options as a keyword and the word after it. */
record StoryCommand(List<String> all) {
    static StoryCommand of(String line) {
        return new StoryCommand(List.of(line.strip().split(" +")));
    }

    String verb() {
        return all.get(0);
    }

    String word(int index) {
        return all.get(index);
    }

    boolean has(String word) {
        return all.contains(word);
    }

    Optional<String> option(String keyword) {
        return has(keyword) ? Optional.of(all.get(all.indexOf(keyword) + 1)) : Optional.empty();
    }

    String after(String keyword) {
        return option(keyword)
                .orElseThrow(() -> new IllegalArgumentException("\"" + keyword + "\" is missing in " + all));
    }

    int number(String keyword, int otherwise) {
        return option(keyword).map(Integer::parseInt).orElse(otherwise);
    }

    Duration duration(String keyword, Duration otherwise) {
        return option(keyword).map(StoryCommand::duration).orElse(otherwise);
    }

    /** Such as {@code 30s}, {@code -1h} or {@code 3d}. */
    static Duration duration(String text) {
        return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
    }

    static <E extends Enum<E>> E constant(Class<E> type, String word) {
        return Enum.valueOf(type, word.toUpperCase(Locale.ROOT).replace('-', '_'));
    }
}
