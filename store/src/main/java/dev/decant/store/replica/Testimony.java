package dev.decant.store.replica;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.support.Async;
import dev.decant.store.format.LogVector;
import dev.decant.store.format.Tagged;
import java.util.concurrent.CompletableFuture;

/** What the witnesses of a node's roll call know of one replica's past. They may show an old disk where no vector in reach does. */
record Testimony(Core core) {
    /** A log that stands for the replica itself has come this far once it has voted. */
    private static final long VOTED = 2;

    /** Only once its disk has dropped those signs: any disk that shows them later is an old one. */
    void tellOfVote(LossSigns past) {
        LogVector told = LogVector.of(ownLog(), VOTED);
        for (long log : past.unwritten().logs()) {
            told = told.raise(LogVector.of(log, past.unwritten().at(log) + 1));
        }
        Async.detach(core.roster().callWitnesses(told));
    }

    CompletableFuture<LossSigns> signs() {
        LossSigns own = core.state().terms().signs().orElse(LossSigns.NONE);
        if (!own.isCertain() && own.unwritten().isEmpty()) {
            return CompletableFuture.completedFuture(own);
        }
        LogVector firstPositions = own.unwritten().logs().stream()
                .map(log -> LogVector.of(log, 1))
                .reduce(LogVector.of(ownLog(), 1), LogVector::raise);
        return core.roster()
                .callWitnesses(firstPositions)
                .thenApply(heard -> own.and(new LossSigns(
                        own.unwritten().logs().stream()
                                .anyMatch(log -> heard.at(log) > own.unwritten().at(log)),
                        LogVector.EMPTY,
                        false,
                        heard.at(ownLog()) >= VOTED)));
    }

    private long ownLog() {
        return Key.digest(Tagged.encode(core.self().id()));
    }
}
