package dev.decant.cassandra;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequiredSettingTest {
    private static final List<RequiredSetting> ALL = Stream.concat(
                    RequiredSetting.OF_NODES.stream(), RequiredSetting.OF_TABLES.stream())
            .toList();

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            commitlog_sync                          | periodic                    | group
            disk_failure_policy                     | best_effort                 | stop
            tombstone_failure_threshold             | 100000                      | 2000000000
            partition_keys_in_select_fail_threshold | 20                          | -1
            batch_size_fail_threshold               | 5KiB                        | 12MiB
            batch_size_warn_threshold               | 5KiB                        | 8MiB
            max_mutation_size                       | 8192KiB                     | 16384KiB
            read_consistency_levels_disallowed      | [EACH_QUORUM]               | [SERIAL]
            read_consistency_levels_disallowed      | [ALL]                       | [ONE]
            endpoint_snitch                         | GossipingPropertyFileSnitch | dev.decant.node.SteeringSnitch
            default_time_to_live                    | 86400                       | 0
            additional_write_policy                 | 99p                         | 12000.00ms
            additional_write_policy                 | MIN(99p,20000ms)            | 12000ms
            additional_write_policy                 | 50ms                        | 60000ms
            """)
    void namesTheBadValueAndPassesTheGoodOne(String setting, String bad, String good) {
        assertThat(RequiredSetting.check(ALL, "here", Map.of(setting, bad)))
                .singleElement()
                .matches(found ->
                        found.setting().equals(setting) && found.value().equals(bad));
        assertThat(RequiredSetting.check(ALL, "here", Map.of(setting, good))).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            commitlog_compression.class_name            | LZ4Compressor | true  | true
            commitlog_compression.class_name            |               | false | false
            transparent_data_encryption_options.enabled | true          | true  | true
            transparent_data_encryption_options.enabled | false         | false | false
            commitlog_disk_access_mode                  | direct        | true  | false
            commitlog_disk_access_mode                  | auto          | true  | false
            commitlog_disk_access_mode                  | legacy        | false | false
            commitlog_disk_access_mode                  | mmap          | false | false
            """)
    void aCommitLogThatIgnoresAShortWriteBreaksAPromise(String setting, String value, boolean stock, boolean own) {
        assertThat(breaksOn("SimpleSnitch", setting, value)).isEqualTo(stock);
        assertThat(breaksOn("dev.decant.node.SteeringSnitch", setting, value)).isEqualTo(own);
    }

    private static boolean breaksOn(String snitch, String setting, String value) {
        Map<String, String> settings = new HashMap<>(Map.of("endpoint_snitch", snitch));
        settings.put(setting, value);
        return RequiredSetting.checkNode("here", settings).stream()
                .anyMatch(found -> found.severity() == DoctorFinding.Severity.BREAKS);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            dev.decant.node.SteeringSnitch | false | 4MiB  |      | true  | true  | 0
            dev.decant.node.SteeringSnitch | false | 64MiB |      | true  | true  | 1
            dev.decant.node.SteeringSnitch | true  | 4MiB  |      | true  | true  | 1
            SimpleSnitch                   | false |       |      | true  | false | 3
            SimpleSnitch                   | true  | 4MiB  | 4MiB | true  | false | 0
            SimpleSnitch                   | true  | 4MiB  | 4MiB | true  | true  | 2
            SimpleSnitch                   | false |       |      | false | true  | 0
            """)
    void readsOfDocumentsMustBeBoundedAndThoseOfTheCatalogNot(
            String snitch,
            String enabled,
            String local,
            String coordinator,
            boolean rows,
            boolean catalog,
            int faults) {
        Map<String, String> settings = new HashMap<>();
        settings.put("endpoint_snitch", snitch);
        settings.put("read_thresholds_enabled", enabled);
        settings.put("local_read_size_fail_threshold", local);
        settings.put("coordinator_read_size_fail_threshold", coordinator);
        assertThat(RequiredSetting.checkReadSizes("here", settings, rows, catalog))
                .hasSize(faults);
    }

    @Test
    void replicationMustBeWholeAndInExactlyTheSites() {
        assertThat(replication("NetworkTopologyStrategy", "a", "3", "b", "3")).isEmpty();
        assertThat(replication("NetworkTopologyStrategy", "a", "3", "b", "1"))
                .containsExactly(DoctorFinding.Severity.WARNS);
        assertThat(replication("NetworkTopologyStrategy", "a", "3", "b", "3/1"))
                .containsExactly(DoctorFinding.Severity.BREAKS);
        assertThat(replication("NetworkTopologyStrategy", "a", "3", "c", "3"))
                .containsExactly(DoctorFinding.Severity.BREAKS);
        assertThat(replication("SimpleStrategy", "a", "3", "b", "3")).containsExactly(DoctorFinding.Severity.BREAKS);
    }

    @Test
    void everyRingMustSpanEverySite() {
        assertThat(CassandraDoctor.examineSites(Map.of("hot", Set.of("a", "b"), "cold", Set.of("a", "b"))))
                .isEmpty();
        assertThat(CassandraDoctor.examineSites(Map.of("hot", Set.of("a", "b"), "cold", Set.of("a"))))
                .singleElement()
                .matches(found -> found.where().equals("cold") && found.severity() == DoctorFinding.Severity.BREAKS);
    }

    private static Stream<DoctorFinding.Severity> replication(String strategy, String... sites) {
        Schema.Part part = new Schema.Part("keyspace", Map.of("a", 3, "b", 3), "rows", "", "");
        Map<String, String> found =
                Map.of("class", "org.apache.cassandra.locator." + strategy, sites[0], sites[1], sites[2], sites[3]);
        return CassandraDoctor.examineReplication("here", part, found).stream().map(DoctorFinding::severity);
    }
}
