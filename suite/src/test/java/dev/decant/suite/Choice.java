package dev.decant.suite;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Chooses the tests whose names contain one of some words, or all if there is no word. */
final class Choice implements Predicate<String> {
    private final List<String> words;
    private final Set<String> unused;

    Choice(String commaSeparated) {
        words = Stream.of(commaSeparated.split(","))
                .map(String::strip)
                .filter(word -> !word.isEmpty())
                .toList();
        unused = new LinkedHashSet<>(words);
    }

    @Override
    public boolean test(String name) {
        unused.removeIf(name::contains);
        return words.isEmpty() || words.stream().anyMatch(name::contains);
    }

    /** The words that no name has contained so far. */
    Set<String> unused() {
        return unused;
    }
}
