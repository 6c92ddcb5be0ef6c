package dev.decant.lab.rig;

import dev.decant.lab.load.LatencyLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "time",
        sortOptions = false,
        description = "Say where each batch's time went: its phases, what the machines did, and which were last.")
final class RigTimeCommand implements Callable<Integer> {
    @Option(names = "--timeline", required = true, description = "From `decant lab rig run`.")
    private Path timeline;

    @Option(names = "--use", arity = "1..*", description = "From every machine's `decant lab rig cpu --use`.")
    private List<Path> use = List.of();

    @Option(names = "--latencies", arity = "1..*", description = "From every `decant lab load --latencies`.")
    private List<Path> latencies = List.of();

    @Override
    public Integer call() throws IOException {
        List<BatchTimeline> batches = JsonLinesFile.read(timeline, BatchTimeline.class);
        List<MachineUse> machines = new ArrayList<>();
        for (Path file : use) {
            String name = String.valueOf(file.getFileName()).replaceFirst("\\.use$", "");
            machines.add(new MachineUse(name, JsonLinesFile.read(file, MachineUse.Sample.class)));
        }
        batches.forEach(batch -> System.out.println(TimeTables.of(batch, machines)));
        Map<String, Histogram> requests = new TreeMap<>();
        Map<Long, String> phases = phases(batches);
        for (Path file : latencies) {
            var unused = LatencyLog.read(file, request -> {
                String phase = phases.get(request.second());
                if (phase != null) {
                    requests.computeIfAbsent((request.write() ? "writes " : "reads ") + phase, any -> new Histogram(3))
                            .recordValue(request.micros());
                }
            });
        }
        System.out.println("| requests | median, ms | p99, ms | count |\n| --- | --- | --- | --- |");
        requests.forEach((name, micros) -> System.out.printf(
                "| %s | %.1f | %.1f | %,d |%n",
                name, micros.getValueAtPercentile(50) / 1e3, RoundRatio.p99Millis(micros), micros.getTotalCount()));
        return 0;
    }

    private static Map<Long, String> phases(List<BatchTimeline> batches) {
        Map<Long, String> phases = new TreeMap<>();
        for (BatchTimeline batch : batches) {
            List<BatchTimeline.Period> held = batch.held();
            for (long at = batch.quietBefore().from(); at < batch.diskWorkEnded(); at++) {
                long second = at;
                if (held.stream().anyMatch(hold -> hold.has(second))) {
                    phases.put(second, "while held");
                } else if (second < batch.began()) {
                    phases.put(second, "in quiet times");
                } else {
                    phases.put(second, second < batch.promoted() ? "until the last promotion" : "during the disk work");
                }
            }
        }
        return phases;
    }
}
