package dev.decant.node.catchup;

import dev.decant.node.catchup.RunStatus.Report;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.db.marshal.Int32Type;
import org.apache.cassandra.db.marshal.UTF8Type;
import org.apache.cassandra.db.virtual.AbstractVirtualTable;
import org.apache.cassandra.db.virtual.SimpleDataSet;
import org.apache.cassandra.db.virtual.VirtualKeyspace;
import org.apache.cassandra.db.virtual.VirtualKeyspaceRegistry;
import org.apache.cassandra.dht.LocalPartitioner;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.schema.TableMetadata;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.utils.FBUtilities;

/**
 * The virtual table {@code decant_views.nodes}: how each node of the ring is doing. One that is catching up takes no
 * clients, so any other speaks for it.
 */
public final class NodeStates extends AbstractVirtualTable {
    private static final String KEYSPACE = "decant_views";
    private static final long PATIENCE_MILLIS = 1_000;

    private final RunStatus self;

    private NodeStates(RunStatus self) {
        super(TableMetadata.builder(KEYSPACE, "nodes")
                .kind(TableMetadata.Kind.VIRTUAL)
                .partitioner(new LocalPartitioner(UTF8Type.instance))
                .addPartitionKeyColumn("address", UTF8Type.instance)
                .addRegularColumn("site", UTF8Type.instance)
                .addRegularColumn("state", UTF8Type.instance)
                .addRegularColumn("files_set_aside", Int32Type.instance)
                .build());
        this.self = self;
    }

    public static void publish(RunStatus self) {
        VirtualKeyspaceRegistry.instance.register(new VirtualKeyspace(KEYSPACE, List.of(new NodeStates(self))));
    }

    @Override
    public DataSet data() {
        Map<InetAddressAndPort, CompletableFuture<Optional<Report>>> reports = new LinkedHashMap<>();
        StorageService.instance.getTokenMetadata().getAllEndpoints().forEach(node -> reports.put(node, ask(node)));
        SimpleDataSet rows = new SimpleDataSet(metadata());
        reports.forEach((node, answer) -> {
            Optional<Report> report = answer.join();
            rows.row(node.getHostAddress(false))
                    .column("site", DatabaseDescriptor.getEndpointSnitch().getDatacenter(node))
                    .column("state", report.map(NodeStates::state).orElse("down"))
                    .column("files_set_aside", report.map(Report::filesSetAside).orElse(null));
        });
        return rows;
    }

    private CompletableFuture<Optional<Report>> ask(InetAddressAndPort node) {
        return node.equals(FBUtilities.getBroadcastAddressAndPort())
                ? CompletableFuture.completedFuture(Optional.of(self.own()))
                : RunStatus.of(node).completeOnTimeout(Optional.empty(), PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private static String state(Report report) {
        return report.status().caughtUp() ? "up" : "catching-up";
    }
}
