package dev.decant.server.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.decant.store.call.NodeCalls;
import dev.decant.store.format.Group;
import dev.decant.store.format.Holder;
import dev.decant.store.format.NodeRef;
import dev.decant.store.format.ReplicaId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeMonitorTest {
    /** Each word is a group, and each letter one of its replicas: voting, joining, or on a node that is down. */
    @ParameterizedTest
    @CsvSource({"v, 1", "d, 0", "vv, 1", "vj, 0", "vvv, 2", "vdv, 1", "vdj, 0", "dvv vvd, 1", "vvv ddd, 0"})
    void theWeakestGroupTellsHowNearAnOutageIs(String states, int failures) {
        List<Group> groups = new ArrayList<>();
        Map<String, NodeCalls.Report> reports = new HashMap<>();
        for (String word : states.split(" ")) {
            List<Holder> holders = new ArrayList<>();
            for (int seat = 0; seat < word.length(); seat++) {
                ReplicaId id = new ReplicaId(groups.size(), "site", seat, 0);
                NodeRef node = new NodeRef(id.toString(), "site", "ring", "", "");
                holders.add(new Holder(id, node, true));
                String waitingFor = word.charAt(seat) == 'v' ? "" : "a neighbour";
                if (word.charAt(seat) != 'd') {
                    reports.put(
                            node.name(),
                            new NodeCalls.Report(
                                    node,
                                    waitingFor,
                                    List.of(new NodeCalls.ReplicaReport(
                                            id, waitingFor, false, 0, List.of(), false, false, false)),
                                    0,
                                    0,
                                    0,
                                    0,
                                    0,
                                    List.of(),
                                    false,
                                    false,
                                    "",
                                    0));
                }
            }
            groups.add(new Group(groups.size(), "", false, word.length(), holders));
        }
        assertThat(NodeMonitor.failuresToOutage(groups, "ring", "site", reports))
                .isEqualTo(failures);
    }
}
