package dev.decant.bulk.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

public class RpcCodecTest {
    public record Message(long large, int small, String text, List<RpcAddress> records) {}

    /** These bytes change only with the protocol's version in {@link RpcConnection}. */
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
