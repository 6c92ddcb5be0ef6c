package dev.decant.protocol.rounds;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Version;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ProposalTest {
    private static final String OF_LEVEL_4 =
            "0201057461626c65c247cf1d047465787401cb1c0463656c6c01c01e18000000000000046e0000000000001dc3"
                    + "0000000000001a20010776657273696f6eb52785219c07f901cc2301fd35dd38a90f";

    @Test
    void aValueWithoutTagsKeepsTheBytesOfLevel4() {
        byte[] bytes = HexFormat.of().parseHex(OF_LEVEL_4);
        Key record = Key.of("record");

        Proposal read = Proposal.of(Row.document(record, new Version(1, 1), bytes));

        assertThat(read.stamps().orElseThrow().open())
                .extracting(Stamps.Open::tag)
                .containsExactly(0L);
        assertThat(read.under(record, 1).text()).isEqualTo(bytes);
    }
}
