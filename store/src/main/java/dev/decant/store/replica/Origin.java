package dev.decant.store.replica;

import dev.decant.protocol.row.Coded;

/** How a logged row came to this replica. It decides only who is sent the document unasked. */
enum Origin implements Coded {
    /** A client's write in this site, which other sites will lack. */
    ORIGINAL(1),
    /** From another site, so the neighbours will lack it. */
    AFAR(2),
    /** A write-back, a carry, or a neighbour's entry. Most followers have it already. */
    REPEATED(3);

    private final int code;

    Origin(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }
}
