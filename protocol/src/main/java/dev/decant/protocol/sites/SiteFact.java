package dev.decant.protocol.sites;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;

/**
 * One site's word, for good, on retiring others.
 *
 * @param leaving sorted, and never the site itself
 */
public record SiteFact(String site, Stage stage, List<String> leaving) {

    /** How far the site has gone. */
    public enum Stage implements Coded {
        /** It will give them up, and follows no word of theirs about sites any more. */
        AGREED(1),
        /** Its storage nodes exchange nothing with theirs. */
        FENCED(2);

        private final int code;

        Stage(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    MetadataRow toRow() {
        return new MetadataRow(
                site + " " + stage.code() + " " + String.join(" ", leaving),
                Fact.STAMP,
                RecordCodec.out()
                        .text(site)
                        .code(stage)
                        .list(leaving, RecordCodec.Out::text)
                        .seal());
    }

    static SiteFact of(MetadataRow row) {
        return RecordCodec.read(
                row.value(), in -> new SiteFact(in.text(), in.code(Stage.class), in.list(RecordCodec.In::text)));
    }
}
