package dev.decant.bulk.wire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Row;
import dev.decant.protocol.row.Storage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

public class RpcCodecTest {
    public record Message(long large, int small, String text, List<RpcAddress> records) {}

    /** These bytes change only with the protocol's version in {@link RpcConnection}. */
    @Test
    void aStorageAndARowAreSentWithoutRunsAndClaims() throws ReflectiveOperationException {
        ByteBuffer storage = ByteBuffer.wrap(HexFormat.of().parseHex("0000000161" + "0000000162" + "00000004"));
        ByteBuffer row = ByteBuffer.wrap(
                HexFormat.of().parseHex("0000000000000001" + "000000016b" + "0000000000000002" + "00000000"));

        assertThat(RpcCodec.read(Storage.class, storage)).isEqualTo(new Storage("a", "b", 4));
        assertThat(RpcCodec.read(Row.class, row)).isEqualTo(new Row(new Key(1, "k"), 2, new byte[0]));
    }

    @Test
    void eachTypeKeepsItsBytes() throws ReflectiveOperationException {
        Message message = new Message(1, 2, "é", List.of(new RpcAddress("h", 3)));
        ReusableBuffer sent = new ReusableBuffer();
        RpcCodec.write(message, sent);

        assertThat(Arrays.copyOf(sent.contents().array(), sent.size()))
                .asHexString()
                .isEqualTo("0000000000000001" + "00000002" + "00000002C3A9" + "00000001" + "0000000168" + "00000003");
        assertThat(RpcCodec.read(Message.class, sent.contents())).isEqualTo(message);
    }
}
