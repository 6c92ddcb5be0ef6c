package dev.decant.cluster;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonPointer;
import dev.decant.cluster.faults.LoopbackAddresses;
import dev.decant.cluster.layout.ServiceFiles;
import dev.decant.cluster.layout.ServiceProcess;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** The files of a site that joins a running local cluster. It gets a process for each that the model site has. */
record AddedSite(ClusterFolder folder, String site, String model, List<String> retired) {
    private static final String NAME = "[a-zA-Z0-9][a-zA-Z0-9_.-]{0,39}";

    /** The caller holds the file's lock. */
    ClusterFile addTo(ClusterFile before) {
        if (!site.matches(NAME) || before.sites().size() == LoopbackAddresses.MAX_SITES) {
            throw new ClusterException("a local cluster has at most %d sites, whose names match %s"
                    .formatted(LoopbackAddresses.MAX_SITES, NAME));
        }
        Map<Boolean, List<ClusterProcess>> models = before.processes().stream()
                .filter(it -> it.site().equals(model) && it.cql() == null)
                .collect(Collectors.partitioningBy(it -> it.role() == ClusterProcess.Role.STORAGE));
        List<ClusterProcess> all = new ArrayList<>(before.processes());
        for (ClusterProcess like : requireNonNull(models.get(false))) {
            String address = LoopbackAddresses.around(like.address())
                    .of(before.sites().size(), all.size() - before.processes().size());
            all.add(service(like, address, before.ca() != null));
        }
        // The nodes come last, as they put themselves among the others' seeds.
        ClusterFile file = before.withSite(site).withProcesses(all);
        for (ClusterProcess like : requireNonNull(models.get(true))) {
            file = new AddedNode(folder, site, requireNonNull(like.ring()), Optional.ofNullable(like.rack()), retired)
                    .addTo(file);
        }
        return file;
    }

    private ClusterProcess service(ClusterProcess like, String address, boolean isSecure) {
        ServiceProcess.Kind kind =
                like.role() == ClusterProcess.Role.SERVER ? ServiceProcess.Kind.SERVER : ServiceProcess.Kind.MOVER;
        ServiceProcess service =
                new ServiceProcess(kind, site + like.name().substring(model.length()), site, address, kind.port(0));
        try {
            new CopiedFiles(folder, like, service.name(), address).write(ServiceFiles.CONFIG, isSecure, config -> {
                config.put("site", site).put("listen", address + ":" + service.port());
                config.withArray(JsonPointer.compile("/sites")).add(site);
                config.withArray(JsonPointer.compile("/store/seeds")).removeAll();
            });
        } catch (IOException e) {
            throw new ClusterException("cannot write the files of " + service.name(), e);
        }
        return ClusterProcess.service(service, isSecure);
    }
}
