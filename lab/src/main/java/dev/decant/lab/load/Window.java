package dev.decant.lab.load;

import com.fasterxml.jackson.core.JsonProcessingException;
import dev.decant.lab.load.Stats.Group;
import dev.decant.lab.load.Stats.Tally;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/**
 * The statistics of a few seconds, as one line of JSON. Whole histograms are kept, as percentiles cannot be added up
 * over machines. The wall clock only labels a window: no check rests on it.
 */
record Window(long endSecond, List<Part> parts) {

    record Part(Group group, byte[] micros, Map<String, Long> failures) {}

    static Window of(long endSecond, Stats stats) {
        List<Part> parts = stats.groups().entrySet().stream()
                .map(entry -> new Part(
                        entry.getKey(),
                        encode(entry.getValue().micros()),
                        entry.getValue().failures()))
                .toList();
        return new Window(endSecond, parts);
    }

    static Window parse(String line) throws JsonProcessingException {
        return Answer.JSON.readValue(line, Window.class);
    }

    String line() throws JsonProcessingException {
        return Answer.JSON.writeValueAsString(this);
    }

    Stats stats() throws DataFormatException {
        Stats stats = new Stats();
        for (Part part : parts) {
            Histogram micros = Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(part.micros()), 0);
            stats.add(part.group(), new Tally(micros, part.failures()));
        }
        return stats;
    }

    private static byte[] encode(Histogram histogram) {
        ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
        int length = histogram.encodeIntoCompressedByteBuffer(buffer);
        return Arrays.copyOf(buffer.array(), length);
    }
}
