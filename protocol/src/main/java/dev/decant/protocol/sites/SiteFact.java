package dev.decant.protocol.sites;

import dev.decant.protocol.catalog.Fact;
import dev.decant.protocol.port.MetadataRow;
import dev.decant.protocol.row.Coded;
import dev.decant.protocol.support.RecordCodec;
import java.util.List;

/**
 * One site's word, for good, on retiring others, or on how far it has come with joining them.
 *
 * @param leaving sorted, and never the site itself
 */
public record SiteFact(String site, Stage stage, List<String> leaving) {

    /** How far the site has gone. */
    public enum Stage implements Coded {
        /** It will give them up, and follows no word of theirs about sites any more. */
        AGREED(1),
        /** Its storage nodes exchange nothing with theirs. */
        FENCED(2),
        /** It has been added to a running cluster, which had retired them before. So it begins behind their fence. */
        ADDED(3),
        /** It was added, has copied the tables once, and is to be waited for. It names those that were retired by then. */
        COUNTED(4),
        /** It was added, and serves. */
        ACTIVE(5);

        private final int code;

        Stage(int code) {
            this.code = code;
        }

        @Override
        public int code() {
            return code;
        }
    }

    public MetadataRow toRow() {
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
