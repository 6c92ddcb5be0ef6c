package dev.decant.protocol.catalog;

import dev.decant.protocol.row.Coded;

/** How far one site has come in ordering all writes of a table by rounds. It only ever advances. */
public enum RoundUse implements Coded {
    /** The site has taken no patch or condition of the table since format level 7, so its plain writes need no round. */
    NONE(0),
    /** One has come. A server that knows this gives every write a round, but patches and conditions still wait. */
    ASKED(1),
    /** A handshake has followed, so no server of the site acknowledges a write without a round any more. */
    OPEN(2);

    private final int code;

    RoundUse(int code) {
        this.code = code;
    }

    @Override
    public int code() {
        return code;
    }
}
