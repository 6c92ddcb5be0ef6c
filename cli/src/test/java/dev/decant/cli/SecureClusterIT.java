package dev.decant.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.cli.terminal.ExitCode;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.ClusterShape;
import dev.decant.cluster.LocalCluster;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.protocol.port.Unavailable;
import dev.decant.server.StoreAdmin;
import dev.decant.server.StoreConfig;
import dev.decant.wire.WireCredentials;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster with everything on: it works, and it lets in nobody else. */
class SecureClusterIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path dir;

    private static LocalCluster cluster;
    private static SSLContext trusting;
    private static ClusterProcess node;

    @BeforeAll
    static void up() {
        cluster = LocalCluster.up(
                dir,
                new ClusterShape()
                        .sites(2)
                        .nodes(1)
                        .servers(1)
                        .movers(1)
                        .nodeHeapMiB(384)
                        .frugal(true)
                        .secure(true));
        trusting = cluster.file().tls().orElseThrow();
        node = cluster.process("us-east-hot-1");
    }

    @AfterAll
    static void noSecretReachedALog() throws IOException {
        cluster.close();
        String storageSecret = Files.readString(dir.resolve("secrets/generation-0/storage-secret"))
                .strip();
        for (ClusterProcess member : cluster.processes()) {
            assertThat(cluster.log(member.name()))
                    .content()
                    .doesNotContain(cluster.token(), storageSecret, "PRIVATE KEY");
        }
    }

    @Test
    void aTableMovesToAnotherRing() {
        decant("table create t --placement hot --shards 2");
        decant("doc put t key {\"stars\":5}");
        decant("repair start t --wait");
        decant("move start t --placement cold --shards 8 --wait");

        assertThat(decant("doc get t key --site us-west").out()).contains("{\"stars\":5}");
    }

    @Test
    void aTableStaysWhereItWasMadeThoughItsPlacementWasAddedOnTwoRingsAtOnce() {
        List<Integer> exits = Stream.of("hot --site us-east", "cold --site us-west")
                .map(ring -> CompletableFuture.supplyAsync(
                        () -> attempt("placement add luke --ring " + ring).exit(), task -> new Thread(task).start()))
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .toList();
        assertThat(exits).contains(ExitCode.OK.code());
        decant("table create raced --placement luke --shards 2");
        decant("doc put raced key {\"stars\":4}");
        decant("repair start raced --wait");

        restart(cluster.processes().stream()
                .filter(it -> it.role() != ClusterProcess.Role.STORAGE)
                .toList());

        cluster.sites()
                .forEach(site -> assertThat(
                                decant("doc get raced key --site " + site).out())
                        .contains("{\"stars\":4}"));
    }

    /** The whole rotation, under traffic, is the scenario {@code new-credentials}. */
    @Test
    void afterTheFirstStepOfARotationANodeTakesBothSecrets() throws IOException {
        cluster.rotateCredentials();
        ClusterProcess cold = cluster.process("us-east-cold-1");
        restart(List.of(cold));

        for (String generation : List.of("generation-0", "generation-1")) {
            String secret =
                    Files.readString(dir.resolve("secrets").resolve(generation).resolve("storage-secret"));
            assertThat(clusterSeenBy(cold, secret.strip(), tls()))
                    .isEqualTo(cluster.file().cluster());
        }
    }

    private static void restart(List<ClusterProcess> members) {
        members.forEach(member -> cluster.kill(member.name()));
        members.forEach(member -> cluster.start(member.name()));
        members.forEach(member -> cluster.awaitReady(member.name()));
    }

    @Test
    void aNodeListensOnTwoPortsAndSoOnNoJmxPort() throws IOException {
        assertThat(listeningPorts(node.pid())).containsExactlyInAnyOrder(Ring.INTERNODE_PORT, Ring.HTTP_PORT);
    }

    @Test
    void everyPortSpeaksTls() throws IOException {
        for (ClusterProcess member : cluster.processes()) {
            for (int port : listeningPorts(member.pid())) {

                assertThat(namedBy(member.address(), port)).as("port %d", port).isEqualTo("CN=" + member.name());
            }
        }
        String server = cluster.process("us-east-server-1").address();
        try (Socket plain = new Socket(server, ServiceProcess.Kind.SERVER.port(0))) {
            plain.getOutputStream().write("GET /healthz HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(new String(plain.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1))
                    .doesNotContain("HTTP");
        }
    }

    @Test
    void aNodesPlainPortShowsNothingOfTablesOrSecrets() throws IOException {
        decant("table create hidden-name --placement hot --shards 1");
        decant("doc put hidden-name hidden-key {}");

        for (String path : List.of("/healthz", "/readyz", "/metrics")) {
            assertThat(plainAnswer(path))
                    .contains(" 200 ")
                    .doesNotContain(
                            "hidden-",
                            cluster.token(),
                            cluster.store("us-east").credentials().secrets().get(0));
        }
        assertThat(plainAnswer("/v1/tables")).contains(" 404 ");
    }

    private static String plainAnswer(String path) throws IOException {
        try (Socket socket = new Socket(node.address(), Ring.HTTP_PORT)) {
            socket.setSoTimeout(60_000);
            socket.getOutputStream()
                    .write(("GET " + path + " HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n")
                            .getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        }
    }

    /** A peer's handshake may take as long as a lag between sites, so a node bounds how many wait, and not for how long. */
    @ParameterizedTest
    @ValueSource(ints = {Ring.INTERNODE_PORT, Ring.HTTP_PORT})
    void aSilentStrangerAtANodeGivesWayToNewerOnes(int port) throws IOException {
        List<Socket> strangers = new ArrayList<>();
        try {
            for (int i = 0; i < 600; i++) {
                strangers.add(new Socket(node.address(), port));
            }
            for (Socket oldest : strangers.subList(0, 50)) {
                assertThat(bytesUntilClosed(oldest)).isLessThan(100);
            }
            decant("table create beside-" + port + " --placement hot --shards 1");
        } finally {
            for (Socket stranger : strangers) {
                stranger.close();
            }
        }
    }

    @Test
    void aStrangerCannotPassForANode() throws IOException {
        try (SSLSocket socket = connect(node.address(), Ring.INTERNODE_PORT)) {
            assertThatThrownBy(() -> socket.getInputStream().read()).hasMessageMatching(".*certificate.*");
        }
    }

    @Test
    void aCallNeedsBothTlsAndTheSecret() {
        String secret = cluster.store("us-east").credentials().secrets().get(0);

        assertThat(clusterSeenBy(node, secret, tls())).isEqualTo(cluster.file().cluster());
        assertThatThrownBy(() -> clusterSeenBy(node, secret, null)).isInstanceOf(Unavailable.class);
        assertThatThrownBy(() -> clusterSeenBy(node, "not this cluster's secret", tls()))
                .isInstanceOf(Unavailable.class);
    }

    @Test
    void strangersGetLittleOfANodesPorts() throws IOException {
        long logged = Files.size(cluster.log(node.name()));
        for (int port : List.of(Ring.INTERNODE_PORT, Ring.HTTP_PORT)) {
            for (int i = 0; i < 500; i++) {
                try (Socket socket = new Socket(node.address(), port)) {
                    socket.getOutputStream()
                            .write(("no handshake " + i + "\r\n\r\n").getBytes(StandardCharsets.US_ASCII));
                    bytesUntilClosed(socket);
                }
            }
        }
        assertThat(Files.size(cluster.log(node.name())) - logged).isLessThan(200_000);

        ClusterProcess server = cluster.process("us-east-server-1");
        try (Socket withoutHello = new Socket(
                server.address(), listeningPorts(server.pid()).iterator().next())) {
            assertThat(bytesUntilClosed(withoutHello)).isZero();
        }
        decant("table create after-strangers --placement hot --shards 1");
    }

    @Test
    void aNodeKeepsNothingOfStrangersThatHaveLeft() throws IOException {
        for (int i = 0; i < 500; i++) {
            try (Socket socket = new Socket(node.address(), Ring.INTERNODE_PORT)) {
                socket.shutdownOutput();
                bytesUntilClosed(socket);
            }
        }
        assertHasFewerThan(node, 250, "SocketChannel( .*)?|SSLEngineImpl .*");
    }

    @Test
    void aServerKeepsFewOfTheSessionsThatStrangersLeave() throws IOException {
        String tickets = "jdk.tls.client.enableSessionTicketExtension";
        ClusterProcess server = cluster.process("us-west-server-1");
        System.setProperty(tickets, "false");
        SSLContext withoutTickets = cluster.file().tls().orElseThrow();
        System.clearProperty(tickets);
        for (int i = 0; i < 250; i++) {
            try (SSLSocket socket = (SSLSocket) withoutTickets
                    .getSocketFactory()
                    .createSocket(server.address(), ServiceProcess.Kind.SERVER.port(0))) {
                socket.setTcpNoDelay(true);
                socket.setEnabledProtocols(new String[] {"TLSv1.2"});
                socket.getSession().invalidate();
            }
        }
        assertHasFewerThan(server, 200, "ssl\\.SSLSessionImpl .*");
    }

    private static void assertHasFewerThan(ClusterProcess member, int objects, String classes) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process histogram = new ProcessBuilder(jcmd, String.valueOf(member.pid()), "GC.class_histogram").start();
        assertThat(histogram.inputReader().lines())
                .filteredOn(line -> line.matches(".*(" + classes + ")"))
                .isNotEmpty()
                .allSatisfy(line -> assertThat(Integer.parseInt(line.strip().split("\\s+")[1]))
                        .as(line)
                        .isLessThan(objects));
    }

    /** After its first, each handshake is a key update that asks for an answer. */
    @Test
    void aStrangerThatUpdatesItsKeysAndNeverReadsIsClosedOn() throws IOException {
        for (String name : List.of("us-east-server-1", "us-east-mover-1", node.name())) {
            ClusterProcess member = cluster.process(name);
            for (int port : listeningPorts(member.pid())) {
                try (Socket plain = new Socket()) {
                    plain.setReceiveBufferSize(1024);
                    plain.connect(new InetSocketAddress(member.address(), port));
                    SSLSocket socket =
                            (SSLSocket) trusting.getSocketFactory().createSocket(plain, member.address(), port, true);
                    assertThatThrownBy(() -> {
                                for (int sent = 0; sent < 800_000; sent++) {
                                    socket.startHandshake();
                                }
                            })
                            .as("%s, port %d", name, port)
                            .isInstanceOf(IOException.class);
                }
            }
        }
        decant("status");
    }

    private static int bytesUntilClosed(Socket socket) throws IOException {
        socket.setSoTimeout(60_000);
        int bytes = 0;
        try {
            while (socket.getInputStream().read() >= 0) {
                bytes++;
            }
        } catch (SocketException | SSLException reset) {
            // Closed all the same.
        }
        return bytes;
    }

    private static WireCredentials.Tls tls() {
        return cluster.store("us-east").credentials().tls();
    }

    private static String clusterSeenBy(ClusterProcess node, String secret, WireCredentials.Tls tls) {
        StoreConfig config = new StoreConfig(
                null,
                List.of(node.address() + ":" + Ring.INTERNODE_PORT),
                new WireCredentials(List.of(secret), tls),
                List.of());
        try (StoreAdmin admin = new StoreAdmin(config, node.site(), Duration.ofSeconds(10))) {
            return admin.cluster();
        }
    }

    private static Run decant(String words) {
        return attempt(words).exits(ExitCode.OK);
    }

    private static Run attempt(String words) {
        return Run.of(Stream.concat(Stream.of(words.split(" ")), Stream.of("--dir", dir.toString()))
                .toArray(String[]::new));
    }

    private static SSLSocket connect(String address, int port) throws IOException {
        SSLSocket socket = (SSLSocket) trusting.getSocketFactory().createSocket(address, port);
        socket.setSoTimeout(60_000);
        return socket;
    }

    private static String namedBy(String address, int port) throws IOException {
        try (SSLSocket socket = connect(address, port)) {
            return socket.getSession().getPeerPrincipal().getName();
        }
    }

    /** From the kernel's table of sockets, whose fourth column is the state and whose tenth the inode. */
    private static Set<Integer> listeningPorts(long pid) throws IOException {
        Set<String> owned;
        try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
            owned = descriptors.map(SecureClusterIT::target).collect(Collectors.toSet());
        }
        List<String> sockets = new ArrayList<>(Files.readAllLines(Path.of("/proc/net/tcp")));
        if (Files.exists(Path.of("/proc/net/tcp6"))) {
            sockets.addAll(Files.readAllLines(Path.of("/proc/net/tcp6")));
        }
        return sockets.stream()
                .map(line -> line.strip().split("\\s+"))
                .filter(columns -> columns[3].equals("0A") && owned.contains("socket:[" + columns[9] + "]"))
                .map(columns -> Integer.parseInt(columns[1].substring(columns[1].indexOf(':') + 1), 16))
                .collect(Collectors.toSet());
    }

    private static String target(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString();
        } catch (IOException closedMeanwhile) {
            return "";
        }
    }
}
