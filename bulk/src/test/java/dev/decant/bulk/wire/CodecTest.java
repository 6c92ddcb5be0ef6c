package dev.decant.bulk.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

public class CodecTest {
    public record Message(long large, int small, String text, List<Address> records) {}

    /** These bytes change only with the protocol's version in {@link Connection}. */
    @Test
    void eachTypeKeepsItsBytes() throws ReflectiveOperationException {
        Message message = new Message(1, 2, "é", List.of(new Address("h", 3)));
        Parcel sent = new Parcel();
        Codec.write(message, sent);

        assertThat(Arrays.copyOf(sent.contents().array(), sent.size()))
                .asHexString()
                .isEqualTo("0000000000000001" + "00000002" + "00000002C3A9" + "00000001" + "0000000168" + "00000003");
        assertThat(Codec.read(Message.class, sent.contents())).isEqualTo(message);
    }
}
