package dev.decant.lab.check;

/** Each way in which a history can be wrong. */
public enum ViolationKind {
    LOST_WRITE("P1: an acknowledged write is readable in every site once replication settles"),
    STALE_READ("P2: a read returns the write last acknowledged in its site, or a later one"),
    SPLIT_PRIMARY("P3: servers agree on one primary, which changes only by a new move"),
    READ_WENT_BACK("P4: what a read in a site has returned, no later read there takes back"),
    UNFINISHED_MOVE("P4: moves finish after healing, and leave one copy"),
    LOW_VERSION("a write's version is above all that its site had acknowledged or read"),
    CHANGED_VERSION("one write has one version, and one version one write"),
    GARBLED("a document comes back as it was written, and an answer has the API's form"),
    PHANTOM("a read returns only what a client had already sent"),
    REFUSED_WRITE_LANDED("a 4xx changes nothing, and bad input gets one"),
    TABLE_VANISHED("a table is there until it is deleted"),
    SCANNED_TWICE("a scan shows a key once"),
    NOT_AT_LEAST("a read that names a version returns that one, or a later one"),
    OUT_OF_ORDER("a listing shows the keys with its prefix once each, in order"),
    CHANGE_NOT_REPORTED("a feed reports every changed key before it has caught up"),
    BATCH_ORDER("a batch's operations on one key apply in order"),
    TOO_LITTLE("a run proves nothing unless enough happened in it");

    private final String promise;

    ViolationKind(String promise) {
        this.promise = promise;
    }

    public String promise() {
        return promise;
    }
}
