package dev.decant.storage;

import dev.decant.bucket.ConfiguredBuckets;
import dev.decant.budget.WorkBudget;
import dev.decant.os.FolderLock;
import dev.decant.os.ShortSlices;
import dev.decant.os.StopSignal;
import dev.decant.protocol.support.Async;
import dev.decant.server.access.Tokens;
import dev.decant.server.monitoring.ReleaseGauges;
import dev.decant.storage.disk.Proofs;
import dev.decant.storage.disk.RocksDisks;
import dev.decant.storage.work.ArchiveWorkers;
import dev.decant.storage.work.PacedWorkers;
import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import dev.decant.store.host.StoreNode;
import dev.decant.store.port.NodePorts;
import dev.decant.wire.WireFiles;
import dev.decant.wire.WireListener;
import dev.decant.wire.WireNetwork;
import dev.decant.wire.process.JsonLogs;
import dev.decant.wire.process.LoggingEventListener;
import dev.decant.wire.process.Meters;
import dev.decant.wire.process.NettyLoop;
import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A storage node as a process: wired by hand, started, and stopped in good order. */
final class StorageProcess {
    /** Archives' workers mostly wait, so they get as many threads as so many cores would. None is started until it is needed. */
    private static final int WAITING_FOR_BUCKETS = 24;

    private static final Logger LOG = LoggerFactory.getLogger("process");

    /** For a process that has been killed, and has yet to let go of the folder. */
    private static final Duration LOCK_PATIENCE = Duration.ofSeconds(5);

    /** All that was acknowledged is synced, so a stop that a stalled disk holds up may be cut short. */
    private static final long STOPS_WITHIN_SECONDS = 10;

    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final int LOOKS_BETWEEN_COMPLAINTS = 10;

    private final StorageConfig config;
    private final NettyLoop loop;
    private final RocksDisks disks;
    private final WireNetwork network;
    private final WireFiles files;
    private final StoreNode node;
    private final WireListener calls;
    private final StatusPort status;
    private final Systemd systemd = new Systemd();
    private volatile NodeCalls.Report report;
    private boolean isStopping;
    private int looksUnready = 1;

    private StorageProcess(StorageConfig config, NettyLoop loop) throws IOException {
        this.config = config;
        this.loop = loop;
        int cores = Runtime.getRuntime().availableProcessors();
        PrometheusMeterRegistry meters = Meters.of(loop);
        LongSupplier threadCpuNanos = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        WorkBudget budget = new WorkBudget(() -> cores);
        LoggingEventListener events = new LoggingEventListener(meters);
        NodeBudget diskBudget = new NodeBudget(budget, meters, events);
        PacedWorkers workers = new PacedWorkers(config.name(), loop, budget, cores, threadCpuNanos);
        diskBudget.threadsThatGiveWay().forEach(workers::lend);
        RocksDisks.Setup setup = new RocksDisks.Setup(
                Path.of(config.data()), config.name(), config.site(), (long) config.cacheMiB() << 20, cores);
        disks = new RocksDisks(setup, Proofs.ofMachine(), loop, diskBudget, diskBudget);
        network = new WireNetwork(loop, config.credentials());
        files = new WireFiles(config.node().address(), config.credentials(), budget::charge);
        NodePorts ports = new NodePorts(
                loop,
                network,
                files,
                disks,
                workers,
                events,
                ConfiguredBuckets.open(config.buckets(), loop),
                new ArchiveWorkers(
                        new PacedWorkers(
                                config.name(), loop, budget, Math.max(cores, WAITING_FOR_BUCKETS), threadCpuNanos),
                        Runtime.getRuntime().maxMemory()));
        loop.reportBugsTo(ports.events());
        node = onLoop(() -> new StoreNode(
                        ports,
                        config.node(),
                        config.access(),
                        new HeapLimits(Runtime.getRuntime().maxMemory())))
                .join();
        report = onLoop(node::report).join();
        Counter served = Counter.builder("decant.storage.calls")
                .description("Calls that it has taken, of which a bundle is one")
                .register(meters);
        calls = new WireListener(loop, config.credentials(), request -> {
                    served.increment();
                    return node.serve(request);
                })
                .serving(files);
        status = new StatusPort(
                () -> onLoop(this::waitingFor),
                meters::scrape,
                MetricsGate.of(new Tokens(loop, node.catalog(), new SecureRandom(), null), loop),
                config.credentials().forAnyCaller(),
                StatusPort::isLocal);
        StorageGauges.register(meters, () -> report, disks, files, workers, budget);
        ReleaseGauges.register(meters, node.level());
        loop.execute(() -> budget.start());
    }

    /** Returns once a signal has stopped the node. */
    static void run(StorageConfig config, Clock wall) throws IOException, InterruptedException {
        CompletableFuture<String> signalled = StopSignal.listen();
        Path data = Path.of(config.data());
        RocksDisks.refuseOldFolder(data);
        FolderLock.take(Files.isDirectory(data) ? data : Files.createDirectories(data), LOCK_PATIENCE);
        try (JsonLogs logs = new JsonLogs(config.name(), config.site());
                NettyLoop loop = new NettyLoop(wall)) {
            StorageProcess process = new StorageProcess(config, loop);
            loop.execute(ShortSlices::ask);
            process.start();
            LOG.atInfo()
                    .addKeyValue("address", config.address())
                    .addKeyValue("http", config.http())
                    .log("started");
            String signal = signalled.join();
            CompletableFuture<String> signalledAgain = StopSignal.listen();
            LOG.atInfo().addKeyValue("signal", signal).log("stopping");
            if (signal.equals("TERM")) {
                process.awaitSafeStop(signalledAgain);
            }
            process.stop();
            LOG.info("stopped");
        }
    }

    private void start() {
        listen(config.address(), calls::listen);
        disks.startUpkeep();
        IdleMemory.watch();
        CompletableFuture.runAsync(node::start, loop).join();
        listen(config.http(), status::listen);
        loop.execute(this::look);
    }

    private void awaitSafeStop(CompletableFuture<?> orElse) {
        Set<String> told = new HashSet<>();
        CompletableFuture<Void> safe = onLoop(() -> node.awaitSafeStop(obstacle -> {
                    if (told.add(obstacle)) {
                        LOG.atInfo().addKeyValue("because", obstacle).log("stop-delayed");
                    }
                }))
                .thenCompose(moment -> moment);
        CompletableFuture.anyOf(safe, orElse)
                .completeOnTimeout(null, config.stopPatience().toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void stop() {
        status.close();
        onLoop(() -> {
                    isStopping = true;
                    calls.close();
                    network.close();
                    files.close();
                    return node.stop();
                })
                .thenCompose(stopped -> stopped)
                .whenCompleteAsync((stopped, failure) -> disks.close())
                .orTimeout(STOPS_WITHIN_SECONDS, TimeUnit.SECONDS)
                .exceptionally(failure -> {
                    LOG.warn("its disks were not closed in good order", failure);
                    return null;
                })
                .join();
    }

    private String waitingFor() {
        return node.report().waitingFor();
    }

    /** Keeps the report for the metrics, and says in the log what a node that is not ready waits for. */
    private void look() {
        if (isStopping) {
            return;
        }
        loop.inStep(LOOK_EVERY, this::look);
        report = node.report();
        if (report.replicas().stream().anyMatch(it -> it.id().group() == Group.CATALOG)) {
            loop.keepInStep();
        }
        if (report.isReady() && looksUnready > 0) {
            LOG.atInfo().addKeyValue("replicas", report.replicas().size()).log("ready");
        } else if (!report.isReady() && looksUnready % LOOKS_BETWEEN_COMPLAINTS == 0) {
            LOG.atInfo().addKeyValue("waitingFor", report.waitingFor()).log("not-ready");
        }
        // A node of a cluster that is not founded yet cannot vote before an operator goes on to decant init.
        if (report.isReady()
                || (config.cluster() == null && !node.hasCluster() && looksUnready >= LOOKS_BETWEEN_COMPLAINTS)) {
            systemd.started();
        }
        looksUnready = report.isReady() ? 0 : looksUnready + 1;
    }

    private <T> CompletableFuture<T> onLoop(Supplier<T> step) {
        return CompletableFuture.supplyAsync(step, loop);
    }

    private static void listen(String address, Function<InetSocketAddress, CompletableFuture<?>> listener) {
        int colon = address.lastIndexOf(':');
        try {
            listener.apply(new InetSocketAddress(
                            address.substring(0, colon), Integer.parseInt(address.substring(colon + 1))))
                    .join();
        } catch (CompletionException e) {
            throw new IllegalArgumentException("cannot listen on " + address + ": " + Async.cause(e), e);
        }
    }
}
