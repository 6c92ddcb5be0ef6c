package dev.decant.cluster.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.decant.bucket.BucketConfig;
import dev.decant.cluster.ClusterException;
import dev.decant.cluster.layout.Ring;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopologyFileTest {
    private static final Path EXAMPLES = Path.of("../deploy/topology");

    @Test
    void theLargeExampleHasAThousandMachinesAnd600Servers() {
        Topology topology = TopologyFile.read(EXAMPLES.resolve("thousand.yaml")).topology();

        Stream<String> hosts = Stream.concat(
                topology.rings().stream().flatMap(ring -> ring.nodes().stream()).map(Ring.Node::address),
                topology.services().stream().map(ServiceProcess::address));
        assertThat(hosts.distinct()).hasSize(1000);
        assertThat(topology.services())
                .filteredOn(service -> service.kind() == ServiceProcess.Kind.SERVER)
                .hasSize(600);
    }

    @Test
    void rangesNestAndKeepTheirLeadingZeros() {
        assertThat(HostRanges.expand(List.of("r{1..2}-db{09..10}", "solo")))
                .containsExactly("r1-db09", "r1-db10", "r2-db09", "r2-db10", "solo");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            name: small          | nmae: small          | give a name
            name: small          | name: Small          | the name Small must match
            catalogRing: main    | catalogRing: builder | the ring builder is left out
            catalogRing: main    | catalogRing: other   | exactly the rings [main, other]
            10.2.0.{1..3}        | 10.1.0.{3..5}        | 10.1.0.3 is listed twice
            10.2.0.{1..3}        | 10.2.0.{3..1}        | runs backwards
            10.2.0.{1..3}        | ../up                | ../up is not a host name
            main: {heapMiB: 4096}| mian: {heapMiB: 4096}| sizes has mian
            heapMiB: 4096        | heapMiB: 4096, cacheMiB: 8 | cacheMiB must be at least 32
            heapMiB: 4096        | heapMiB: 4g          | "sizes.main.heapMiB" must be a whole number
            """)
    void aMistakeIsNamed(String right, String wrong, String message, @TempDir Path dir) throws IOException {
        String example = Files.readString(EXAMPLES.resolve("small.yaml"));
        Path file = Files.writeString(dir.resolve("topology.yaml"), example.replace(right, wrong));

        assertThatThrownBy(() -> TopologyFile.read(file))
                .isInstanceOf(ClusterException.class)
                .hasMessageContaining(message);
    }

    @Test
    void aSiteMayReachABucketAtItsOwnAddress(@TempDir Path dir) throws IOException {
        String everywhere =
                "buckets: {main: {endpoint: 'http://127.0.0.1:1', bucket: decant, accessKey: a, secretKey: s}}\n";
        String own = "    buckets: {main: {folder: /mnt/main}}\n";
        Path file = dir.resolve("topology.yaml");

        assertThat(TopologyFile.read(Files.writeString(file, everywhere + ALIASED))
                        .topology()
                        .buckets()
                        .get("no"))
                .isEqualTo(Map.of("main", BucketConfig.at("http://127.0.0.1:1", "decant", "a", "s")));
        assertThat(TopologyFile.read(Files.writeString(file, everywhere + ALIASED + own))
                        .topology()
                        .buckets()
                        .get("no"))
                .isEqualTo(Map.of("main", BucketConfig.inFolder("/mnt/main")));
        assertThatThrownBy(() -> TopologyFile.read(Files.writeString(file, ALIASED + own)))
                .hasMessageContaining("not listed under buckets");
    }

    @ParameterizedTest
    @CsvSource({
        "decant, auto, 004512e3400000000000001",
        "decant, auto, .inf",
        "decant, auto, 2027-01-10",
        "shop_backups, auto, key",
        "ShopBackups, RegionOne, key"
    })
    void aBucketIsTakenAsItIsWritten(String bucket, String region, String key, @TempDir Path dir) throws IOException {
        String buckets =
                "buckets: {main: {endpoint: 'http://127.0.0.1:1', bucket: %s, region: %s, accessKey: %s, secretKey: s}}\n"
                        .formatted(bucket, region, key);

        assertThat(read(dir, buckets + ALIASED).buckets().get("no").get("main"))
                .extracting(BucketConfig::bucket, BucketConfig::region, BucketConfig::accessKey)
                .containsExactly(bucket, region, key);
    }

    @Test
    void anEmptyFileAndAnInvisibleCharacterAreNamed(@TempDir Path dir) throws IOException {
        Path file = dir.resolve("topology.yaml");

        assertThatThrownBy(() -> TopologyFile.read(Files.writeString(file, "# soon\n")))
                .hasMessageContaining("it is empty");
        assertThatThrownBy(() -> TopologyFile.read(Files.writeString(file, ALIASED.replace("Ring: ", "Ring:\u00a0"))))
                .hasMessageContaining("line 3 has the character U+00A0 (NO-BREAK SPACE)");
        assertThat(TopologyFile.read(Files.writeString(file, "\ufeff# a\u00a0comment\n" + ALIASED))
                        .name())
                .isEqualTo("test");
    }

    private static final String ALIASED = """
            name: test
            placements: {hot: main}
            catalogRing: main
            sites:
              no:
                rings: {main: [&range "10.0.0.{1..3}"]}
                servers: &group {hosts: [*range], perHost: 2}
                movers: {<<: *group, perHost: 1}
            """;

    @Test
    void aliasesAndMergesStandForWhatTheyName(@TempDir Path dir) throws IOException {
        String spelt = ALIASED.replace("<<: *group", "hosts: [*range]")
                .replace("*range", "\"10.0.0.{1..3}\"")
                .replaceAll("&\\w+ ", "");

        assertThat(read(dir, ALIASED)).isEqualTo(read(dir, spelt));
        assertThat(read(dir, "\ufeff" + ALIASED.replace("\n", "\r\n"))).isEqualTo(read(dir, spelt));
        assertThat(read(dir, ALIASED).sites()).containsExactly("no");
    }

    @Test
    void noPartOfTheYamlIsPassedOver(@TempDir Path dir) {
        assertThatThrownBy(() -> read(dir, ALIASED.replace("*range", "*rnage")))
                .hasMessageContaining("undefined alias rnage");
        assertThatThrownBy(() -> read(dir, ALIASED + "---\nlease: 5s\n")).hasMessageContaining("another document");
        assertThatThrownBy(() -> read(dir, ALIASED + "name: other\n")).hasMessageContaining("duplicate key name");
        assertThatThrownBy(() -> read(dir, ALIASED.replace("*range", "!include hosts.txt")))
                .hasMessageContaining("!include");
        assertThatThrownBy(() -> read(dir, ALIASED.replace("*range", "*group"))).hasMessageContaining("inside");
    }

    @Test
    void aProfileIsStatedOrGoesByTheNames(@TempDir Path dir) throws IOException {
        String placements = "{hot: cold, big: main, archive: main, cold-2: main, old: cold,"
                + " logs: {ring: main, profile: cold}, colder: {ring: cold, profile: hot}, wide: {ring: main}}";
        String yaml = ALIASED.replace("{hot: main}", placements).replace("rings: {", "rings: {cold: [10.0.1.1], ");

        assertThat(read(dir, yaml).coldPlacements()).containsExactlyInAnyOrder("archive", "cold-2", "old", "logs");
        assertThatThrownBy(() -> read(dir, yaml.replace("profile: hot", "profile: warm")))
                .hasMessageContaining("one of [hot, cold, archive]");
    }

    @Test
    void anArchiveNamesOneOfTheBuckets(@TempDir Path dir) throws IOException {
        String yaml = ALIASED.replace("{hot: main}", "{hot: main, old: {ring: main, bucket: far}}");
        String buckets = "buckets: {far: {folder: /mnt/far}}\n";

        assertThat(read(dir, yaml + buckets).archives()).isEqualTo(Map.of("old", "far"));
        assertThatThrownBy(() -> read(dir, yaml)).hasMessageContaining("not listed under buckets");
        assertThatThrownBy(() -> read(dir, yaml.replace("bucket: far", "bucket: far, profile: hot") + buckets))
                .hasMessageContaining("has the profile archive");
        assertThatThrownBy(() -> read(dir, yaml.replace("bucket: far", "profile: archive") + buckets))
                .hasMessageContaining("needs a bucket");
    }

    @Test
    void buildersOfAnOlderTopologyHoldNoTables(@TempDir Path dir) throws IOException {
        String older = ALIASED.replace("{hot: main}", "{hot: main, builder: builder}")
                        .replace("rings: {", "rings: {builder: [10.0.1.1], ")
                + "sizes: {builder: {heapMiB: 6144}}";

        assertThat(read(dir, older)).isEqualTo(read(dir, ALIASED));
    }

    private static Topology read(Path dir, String yaml) throws IOException {
        return TopologyFile.read(Files.writeString(dir.resolve("topology.yaml"), yaml))
                .topology();
    }
}
