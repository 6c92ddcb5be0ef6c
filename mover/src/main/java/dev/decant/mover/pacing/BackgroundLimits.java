package dev.decant.mover.pacing;

import dev.decant.protocol.support.RecordCodec;
import java.util.Optional;

/**
 * What operators may set, for every site. The rates are in bytes that moves copy or verify in one site.
 *
 * @param nodeSharePercent of each storage node's cores, in place of what the node would choose
 */
public record BackgroundLimits(
        Optional<Long> minBytesPerSecond, Optional<Long> maxBytesPerSecond, Optional<Long> nodeSharePercent) {
    public static final BackgroundLimits NONE =
            new BackgroundLimits(Optional.empty(), Optional.empty(), Optional.empty());

    static BackgroundLimits fromBytes(byte[] bytes) {
        return RecordCodec.read(
                bytes,
                in -> new BackgroundLimits(
                        in.optional(RecordCodec.In::number),
                        in.optional(RecordCodec.In::number),
                        in.optional(RecordCodec.In::number)));
    }

    byte[] toBytes() {
        return RecordCodec.out()
                .optional(minBytesPerSecond, RecordCodec.Out::number)
                .optional(maxBytesPerSecond, RecordCodec.Out::number)
                .optional(nodeSharePercent, RecordCodec.Out::number)
                .seal();
    }
}
