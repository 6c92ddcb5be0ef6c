package dev.decant.cluster.deploy;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.decant.cluster.ClusterFile;
import dev.decant.cluster.ClusterProcess;
import dev.decant.cluster.layout.ServiceProcess;
import dev.decant.cluster.layout.WholeFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Keeps each server's and mover's name through the renders into one folder, since its host's script and systemd know it by that.
 * No name is given twice.
 */
final class ServiceNames {
    private static final String FILE = "services.json";
    private static final ObjectMapper JSON = new ObjectMapper();

    private record Place(String site, String host, int port) {
        static Place of(ServiceProcess service) {
            return new Place(service.site(), service.address(), service.port());
        }
    }

    private final Map<Place, ServiceProcess> everNamed = new LinkedHashMap<>();
    private final Set<String> taken = new HashSet<>();
    private final Set<Place> staying = new HashSet<>();

    ServiceNames(Path out, Optional<ClusterFile> earlier) throws IOException {
        if (Files.exists(out.resolve(FILE))) {
            JSON.readValue(out.resolve(FILE).toFile(), new TypeReference<List<ServiceProcess>>() {})
                    .forEach(this::enter);
        } else {
            earlier.ifPresent(this::enterListed);
        }
    }

    /** The listing has no mover's port, but is in the order of the ports. */
    private void enterListed(ClusterFile listed) {
        Map<String, Integer> onHost = new HashMap<>();
        for (ClusterProcess it : listed.processes()) {
            if (it.role() != ClusterProcess.Role.STORAGE) {
                ServiceProcess.Kind kind = ServiceProcess.Kind.valueOf(it.role().name());
                int index = onHost.merge(kind + " " + it.address(), 1, Integer::sum) - 1;
                enter(new ServiceProcess(kind, it.name(), it.site(), it.address(), kind.port(index)));
            }
        }
    }

    private void enter(ServiceProcess service) {
        everNamed.put(Place.of(service), service);
        taken.add(service.name());
    }

    /** With the name that its port of its host has had, or else the next number. */
    ServiceProcess name(ServiceProcess service) {
        Place place = Place.of(service);
        staying.add(place);
        ServiceProcess named = everNamed.get(place);
        if (named == null) {
            String name = Stream.iterate(1, number -> number + 1)
                    .map(number -> service.site() + "-" + service.kind() + "-" + number)
                    .filter(it -> !taken.contains(it))
                    .findFirst()
                    .orElseThrow();
            named = new ServiceProcess(service.kind(), name, service.site(), service.address(), service.port());
            enter(named);
        }
        return named;
    }

    /** Those of any earlier render that this one has not named. Nothing here can tell whether they still run. */
    List<ServiceProcess> leftOut() {
        return everNamed.values().stream()
                .filter(it -> !staying.contains(Place.of(it)))
                .toList();
    }

    void writeTo(Path out) throws IOException {
        WholeFile.write(
                out.resolve(FILE), JSON.writerWithDefaultPrettyPrinter().writeValueAsString(everNamed.values()) + "\n");
    }
}
