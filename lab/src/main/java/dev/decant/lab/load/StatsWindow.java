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
record StatsWindow(long endSecond, List<Part> parts) {

    record Part(Group group, byte[] micros, Map<String, Long> failures) {}

    static StatsWindow of(long endSecond, Stats stats) {
        List<Part> parts = stats.groups().entrySet().stream()
                .map(entry -> new Part(
                        entry.getKey(),
                        encode(entry.getValue().micros()),
                        entry.getValue().failures()))
                .toList();
        return new StatsWindow(endSecond, parts);
    }

    static StatsWindow parse(String line) throws JsonProcessingException {
        return HttpAnswer.JSON.readValue(line, StatsWindow.class);
    }

    String line() throws JsonProcessingException {
        return HttpAnswer.JSON.writeValueAsString(this);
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
