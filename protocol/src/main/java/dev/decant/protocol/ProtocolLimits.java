package dev.decant.protocol;

import java.time.Duration;

/** The protocol's own bounds and periods. The simulator overrides some, so that rare paths run. */
public interface ProtocolLimits {

    /** Whether such a lease is over after so long. The tenth is for clocks that tick at other rates. */
    static boolean leaseEndsWithin(Duration lease, Duration time) {
        return time.compareTo(lease.plus(lease.dividedBy(10))) > 0;
    }

    default Duration heartbeat() {
        return Duration.ofMillis(500);
    }

    /** How long announcements, and the rows of runs that have gone quiet, are kept. */
    default Duration logKeep() {
        return Duration.ofMinutes(10);
    }

    /** A server further behind one invalidation log than this flushes its cache instead of reading on. */
    default int logBacklog() {
        return 256;
    }

    default int tablesPerAnnouncement() {
        return 1024;
    }

    /** In a site with so many servers, a mover tells each of an announcement directly. The heartbeats of fewer cost the catalog little. */
    default int leastServersToTell() {
        return 9;
    }

    default int cachedTables() {
        return 200_000;
    }

    /** A server that has loaded so many tables one by one, since its start or a flush, reads the views of all in bulk. */
    default int missesWhenCold() {
        return 128;
    }

    /** It does so again after at least so many more, as when a batch has made its views stale. */
    default int missesWhenWarm() {
        return 4096;
    }

    /** The calls that this takes. */
    default int viewSlices() {
        return 256;
    }

    /** Only a table that a request has used within this time is loaded again unasked. Else each server would load each table of a batch. */
    default Duration reloadIfUsedWithin() {
        return Duration.ofMinutes(1);
    }

    /** Such a table is loaded again once it has not been announced for this long. */
    default Duration reloadAfter() {
        return Duration.ofSeconds(5);
    }

    /** One that a request has used within this time is loaded again at once. */
    default Duration inDemandFor() {
        return Duration.ofSeconds(3);
    }

    /** For so long a server may put off applying an announcement, while it loads such tables and warms their new storages. */
    default Duration loadAheadFor() {
        return Duration.ofMillis(30);
    }

    /** At most so many at each heartbeat, which is one statement. */
    default int reloadsAtOnce() {
        return 32;
    }

    /** How often a request starts over because its lease or its view did not stand. */
    default int requestAttempts() {
        return 8;
    }

    /** How long a request waits for a lease that has lapsed. */
    default Duration leaseWait() {
        return Duration.ofSeconds(2);
    }

    default int requestsPerRound() {
        return 256;
    }

    /** A round takes no more patches once it has worked through this many bytes, so that it never holds up the loop for long. */
    default long bytesPerRound() {
        return 4 << 20;
    }

    /** With more than these, a key's rulings are filed apart from its record. */
    default int rulingsInRecord() {
        return 8;
    }

    /** No round is begun for a request that has waited this long. */
    default Duration roundPatience() {
        return Duration.ofSeconds(15);
    }

    /** Whole seconds, by which a site's count advances. */
    default Duration countStep() {
        return Duration.ofSeconds(10);
    }

    /** Of that count. A reservation is good for a conditional write or a patch for at least this long. */
    default Duration epochLength() {
        return Duration.ofMinutes(10);
    }

    default long scanBytes() {
        return 2 << 20;
    }

    default int partitionPageLines() {
        return 1000;
    }

    /** Before anything is known of a table's rows. Even the largest documents must fit one answer of the store. */
    default int firstPageRows() {
        return 12;
    }

    default int pageRows() {
        return 1024;
    }

    /** Of the rows of all rounds under way in a process. A round has about four copies of its row. */
    default long bytesInRounds() {
        return 8 << 20;
    }

    /** Of the failed writes that a process leaves in ballots at a time. It allows about 1,000 small ones at once, and 250 a second. */
    default long bytesInBequests() {
        return 8 << 20;
    }

    default long pageBytes() {
        return 1 << 20;
    }

    /** A table's old copies pile up while a fault stops purges, and a small one spends its time on round trips. */
    default int copiesAtOnce() {
        return 8;
    }

    /** How long a promotion tries to carry from a ring that fails, before it frees clients from it. */
    default Duration deadRingPatience() {
        return Duration.ofSeconds(10);
    }

    /** A target has caught up with its source once a round of that has taken less than this. */
    default Duration shortRound() {
        return Duration.ofSeconds(5);
    }

    /** Calls that one process has in flight for facts, so that a batch cannot flood the catalog's ring. */
    default int catalogCalls() {
        return 128;
    }

    /** A waiting or failed table is looked at again after this long, then ever less often. */
    default Duration firstRetry() {
        return Duration.ofMillis(500);
    }

    /** How recently the destination must have answered in every site for a target to join the live set. */
    default Duration lately() {
        return Duration.ofSeconds(2);
    }
}
