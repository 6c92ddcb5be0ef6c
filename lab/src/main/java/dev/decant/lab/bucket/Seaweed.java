package dev.decant.lab.bucket;

import static java.util.Objects.requireNonNullElse;

import dev.decant.bucket.BucketConfig;
import dev.decant.bucket.ConfiguredBuckets;
import dev.decant.lab.load.RetryingCalls;
import dev.decant.store.port.Bucket;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;

/** SeaweedFS as one process with the bucket {@code decant}. It listens only on loopback, and reports to nobody. */
public final class Seaweed implements AutoCloseable {
    private static final String LOOPBACK = "127.0.0.1";
    private static final String BUCKET = "decant";
    private static final String ACCESS_KEY = "testAccessKey7Q2W";
    private static final String SECRET_KEY = "testSecretKey9Z4X";
    private static final int FIRST_VOLUMES = 7;
    private static final List<String> PORTS = List.of(
            "master.port",
            "master.port.grpc",
            "volume.port",
            "volume.port.grpc",
            "filer.port",
            "filer.port.grpc",
            "s3.port",
            "s3.port.grpc");

    private final Process process;
    private final Thread endOnExit;
    private final Map<String, Integer> ports = new LinkedHashMap<>();

    /** The program that {@code DECANT_WEED} names, as .ci/run sets it, or else {@code weed} on the path. */
    private static Optional<Path> program() {
        return Optional.ofNullable(System.getenv("DECANT_WEED"))
                .map(Path::of)
                .or(() -> Stream.of(
                                requireNonNullElse(System.getenv("PATH"), "").split(File.pathSeparator))
                        .map(it -> Path.of(it, "weed"))
                        .filter(Files::isExecutable)
                        .findFirst());
    }

    /** CI must never skip the tests that need it. */
    public static boolean isExpected() {
        return program().isPresent() || "true".equals(System.getenv("CI"));
    }

    /** Returns once the bucket is there. */
    public Seaweed(Path folder) throws IOException {
        Files.createDirectories(folder);
        Path keys = Files.writeString(folder.resolve("keys.json"), """
{"identities": [{"name": "test", "credentials": [{"accessKey": "%s", "secretKey": "%s"}], "actions": ["Read", "Write", "List"]}]}""".formatted(ACCESS_KEY, SECRET_KEY));
        choosePorts();
        List<String> command = new ArrayList<>(List.of(
                program()
                        .orElseThrow(() -> new IOException("SeaweedFS is not installed"))
                        .toString(),
                "server",
                "-dir=" + folder,
                "-ip=" + LOOPBACK,
                "-ip.bind=" + LOOPBACK,
                "-master.telemetry=false",
                "-master.peers=none",
                "-master.volumeSizeLimitMB=256",
                "-volume.max=64",
                "-volume.minFreeSpace=64MiB",
                "-s3",
                "-s3.ip.bind=" + LOOPBACK,
                "-s3.port.iceberg=0",
                "-s3.config=" + keys));
        ports.forEach((name, port) -> command.add("-" + name + "=" + port));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("weed.log").toFile());
        builder.environment().clear();
        builder.environment().put("HOME", folder.toString());
        builder.environment().put("GOMAXPROCS", "2");

        process = builder.start();
        endOnExit = new Thread(process::destroyForcibly);
        Runtime.getRuntime().addShutdownHook(endOnExit);
        HttpClient client = HttpClient.newBuilder()
                .proxy(HttpClient.Builder.NO_PROXY)
                .version(HttpClient.Version.HTTP_1_1)
                .build();
        Bucket bucket =
                ConfiguredBuckets.open(Map.of(BUCKET, bucket()), Runnable::run).named(BUCKET);
        if (!RetryingCalls.await(Duration.ofMinutes(2), () -> !process.isAlive() || isReady(client, bucket, folder))
                || !process.isAlive()) {
            close();
            throw new IOException("SeaweedFS has not started; see " + folder.resolve("weed.log"));
        }
    }

    /** Below the ports that Linux gives to connections, or another test's could take one before SeaweedFS does. */
    private void choosePorts() {
        Random random = new Random();
        while (ports.size() < PORTS.size()) {
            try (ServerSocket free =
                    new ServerSocket(20_000 + random.nextInt(12_000), 1, InetAddress.getLoopbackAddress())) {
                if (!ports.containsValue(free.getLocalPort())) {
                    ports.put(PORTS.get(ports.size()), free.getLocalPort());
                }
            } catch (IOException taken) {
                // The next try has another.
            }
        }
    }

    /**
     * A folder of the filer is a bucket. It is ready once it has all its first volumes: the master makes one at once and the others 15 s after its
     * start, and in between concurrent puts hang or fail with a 500.
     */
    private boolean isReady(HttpClient client, Bucket bucket, Path folder) {
        try {
            client.send(
                    request("filer.port", "/buckets/" + BUCKET + "/")
                            .POST(HttpRequest.BodyPublishers.noBody())
                            .build(),
                    HttpResponse.BodyHandlers.discarding());
            return bucket.put("ready", new byte[1])
                            .handle((put, failure) -> failure == null)
                            .join()
                    && Files.exists(folder.resolve(BUCKET + "_" + FIRST_VOLUMES + ".dat"));
        } catch (IOException notYet) {
            return false;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    private HttpRequest.Builder request(String port, String path) {
        return HttpRequest.newBuilder(URI.create("http://" + LOOPBACK + ":" + ports.get(port) + path))
                .timeout(Duration.ofSeconds(20));
    }

    /** Frozen, it takes connections and answers none. */
    public void setFrozen(boolean isFrozen) throws IOException {
        if (process.isAlive()) {
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -s \"$0\" \"$1\"",
                            isFrozen ? "STOP" : "CONT",
                            String.valueOf(process.pid()))
                    .start()
                    .onExit()
                    .join();
        }
    }

    public BucketConfig bucket() {
        return BucketConfig.at("http://" + LOOPBACK + ":" + ports.get("s3.port"), BUCKET, ACCESS_KEY, SECRET_KEY);
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
        Runtime.getRuntime().removeShutdownHook(endOnExit);
    }
}
