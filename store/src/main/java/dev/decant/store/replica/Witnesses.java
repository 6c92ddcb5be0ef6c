package dev.decant.store.replica;

import dev.decant.store.call.Answer;
import dev.decant.store.format.Term;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * What a successor's neighbours have said of the term that its own has replaced. A neighbour keeps that only in its memory. But if it
 * comes back in the same term, it has forgotten nothing else and has voted all along, so its word still holds.
 */
final class Witnesses {
    /** @param in the neighbour's own term */
    private record Word(Term in, Term announced, Term replaced) {}

    private final Map<Integer, Word> bySeat = new HashMap<>();

    void note(Term announced, Answer<PeerCalls.Known> answer) {
        answer.body()
                .replaced()
                .filter(any -> answer.voice().voting())
                .ifPresent(it ->
                        bySeat.put(answer.from().seat(), new Word(answer.voice().term(), announced, it)));
    }

    /** By that answer of a neighbour to the announcement, or by an earlier one. */
    Optional<Term> replacedBy(Term announced, Answer<PeerCalls.Known> answer) {
        return Optional.ofNullable(bySeat.get(answer.from().seat()))
                .filter(it -> it.announced.equals(announced)
                        && it.in.equals(answer.voice().term()))
                .map(Word::replaced);
    }
}
