package dev.decant.store.call;

import dev.decant.store.format.Holder;
import dev.decant.store.format.Voice;

/**
 * What one replica said. Its voice was taken after its work was done.
 *
 * @param isBusy see {@link AnswerHead}
 */
public record Answer<A>(Holder from, Voice voice, A body, boolean isBusy) {
    public Answer(Holder from, Voice voice, A body) {
        this(from, voice, body, false);
    }
}
