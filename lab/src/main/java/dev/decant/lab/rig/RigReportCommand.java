package dev.decant.lab.rig;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import dev.decant.lab.load.LatencyLog;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "report",
        sortOptions = false,
        description = "Count a run, and print its figures as JSON. Exits with 1 if it broke a limit.")
final class RigReportCommand implements Callable<Integer> {
    @Option(names = "--timeline", required = true, description = "From `decant lab rig run`.")
    private Path timeline;

    @Option(names = "--latencies", arity = "1..*", description = "From every `decant lab load --latencies`.")
    private List<Path> latencies = List.of();

    @Option(names = "--cpu", arity = "1..*", description = "From every machine's `decant lab rig cpu`.")
    private List<Path> cpu = List.of();

    @Option(names = "--commit", description = "What was measured.")
    private String commit = "";

    @Option(names = "--plot", description = "Draw MB/s and p99 over time into this SVG file.")
    private @Nullable Path plotFile;

    private long requests;
    private long failed;

    @Override
    public Integer call() throws IOException {
        List<BatchTimeline> batches = JsonLinesFile.read(timeline, BatchTimeline.class);
        List<MachineCpu> machines = new ArrayList<>();
        for (Path file : cpu) {
            machines.add(new MachineCpu(file.toString(), JsonLinesFile.read(file, MachineCpu.Sample.class)));
        }
        LatencyCount count = new LatencyCount(batches);
        RunPlot plot = new RunPlot(batches);
        List<OptionalLong> verdicts = new ArrayList<>();
        List<LatencyCount> byLoad = new ArrayList<>();
        for (Path file : latencies) {
            LatencyCount ofLoad = new LatencyCount(batches);
            byLoad.add(ofLoad);
            verdicts.add(LatencyLog.read(file, request -> {
                requests++;
                failed += request.failed() ? 1 : 0;
                count.add(request);
                ofLoad.add(request);
                plot.add(request);
            }));
        }
        Long violations = verdicts.isEmpty() || verdicts.contains(OptionalLong.empty())
                ? null
                : verdicts.stream().mapToLong(OptionalLong::getAsLong).sum();
        RigFigures figures = RigFigures.of(
                commit,
                new BatchCount(batches, machines),
                count,
                byLoad,
                new RigFigures.Answers(requests, failed, violations));
        System.out.println(json(figures));
        if (plotFile != null) {
            Files.writeString(plotFile, plot.svg());
        }
        return figures.limitsBroken().isEmpty() ? 0 : 1;
    }

    /** With three digits, which is more than any figure here is good for. */
    static String json(RigFigures figures) throws IOException {
        StringWriter text = new StringWriter();
        JsonGenerator plain = JsonLinesFile.JSON.createGenerator(text).useDefaultPrettyPrinter();
        JsonLinesFile.JSON.writeValue(
                new JsonGeneratorDelegate(plain, false) {
                    @Override
                    public void writeNumber(double figure) throws IOException {
                        if (Double.isFinite(figure)) {
                            writeNumber(new BigDecimal(figure, new MathContext(3)).toPlainString());
                        } else {
                            writeNull();
                        }
                    }
                },
                figures);
        return text.toString();
    }
}
