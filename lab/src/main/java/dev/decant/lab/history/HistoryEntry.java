package dev.decant.lab.history;

/**
 * One thing that a client saw. Times are nanoseconds on the recorder's own monotonic clock, and mean nothing beside
 * another recorder's. Sites and tables are indexes into the history's {@link HistoryHeader}.
 */
public sealed interface HistoryEntry {

    /**
     * One document read or written.
     *
     * @param request shared by the operations of one batch, and by the rows of one scan
     * @param write the id inside the document that was sent or came back, or 0 where there was no document
     * @param version as the server gave it, or empty
     */
    record Access(
            Verb verb,
            int site,
            int table,
            int key,
            long request,
            long start,
            long end,
            Outcome outcome,
            long write,
            String version)
            implements HistoryEntry {}

    /** From {@code end} on, every site must show what any site had acknowledged by {@code start}. */
    record Settled(long start, long end) implements HistoryEntry {}

    /** An operator is about to ask for a move, a cancel or a promotion. */
    record Order(int table, long start) implements HistoryEntry {}

    /**
     * How one server described a table, at a time when the table's moves had had all the time they are promised.
     *
     * @param state of the latest move, or empty if there was none
     * @param target of the latest move, or empty
     * @param storages how many copies were not yet purged
     */
    record Sighting(int table, String server, long start, String primary, String state, String target, int storages)
            implements HistoryEntry {

        /** Whether the table has one copy, and that is where its latest move, if any, sent it. */
        public boolean isAtRest() {
            return storages == 1 && (state.isEmpty() || (state.equals("purged") && target.equals(primary)));
        }
    }
}
