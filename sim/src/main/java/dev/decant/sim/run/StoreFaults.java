package dev.decant.sim.run;

import dev.decant.protocol.row.Storage;
import java.util.List;

/** The {@link Nemesis}'s faults that depend on the kind of store. */
interface StoreFaults {
    /** Those that bring failed writes to light. */
    List<Runnable> stirring();

    /** Those for which no request may fail. */
    List<Runnable> gentle();

    List<Runnable> harsh();

    boolean mayEmpty(Storage storage);

    /** The site loses every disk that has the storage. */
    void empty(int site, Storage storage, boolean catchesUp);

    /** The site keeps only the facts that the others have of the table. Says whether it did. */
    boolean forgetOwnFacts(int site, String table);
}
