package dev.decant.store.call;

import dev.decant.store.format.Tag;
import dev.decant.store.format.Voice;
import java.util.Optional;

/**
 * What goes before every answer.
 *
 * @param refusal why there is no answer, in words for an operator, or empty. A refused write may still have been stored
 */
public record AnswerHead(@Tag(1) String refusal, @Tag(2) Optional<Voice> voice) {}
