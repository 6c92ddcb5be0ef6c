package dev.decant.cluster;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.decant.cluster.layout.Credentials;
import dev.decant.cluster.layout.ProcessFiles;
import dev.decant.server.json.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.util.function.Consumer;

/** The files of a new process of a local cluster, made from those of one that is there. */
record CopiedFiles(ClusterFolder folder, ClusterProcess model, String name, String address) {
    void write(String configuration, boolean isSecure, Consumer<ObjectNode> change) throws IOException {
        ObjectNode config = (ObjectNode) Json.MAPPER.readTree(copyOf(configuration));
        change.accept(config.put("name", name));
        ProcessFiles files = new ProcessFiles()
                .addJson(configuration, config)
                .add(
                        ProcessFiles.ARGUMENTS,
                        copyOf(ProcessFiles.ARGUMENTS).replace("=" + model.address() + "\n", "=" + address + "\n"));
        if (isSecure) {
            Credentials.keptIn(folder.secrets(), true).authority().orElseThrow().certify(files, name, address);
        }
        files.writeTo(folder.config(name));
    }

    private String copyOf(String file) throws IOException {
        return Files.readString(folder.config(model.name()).resolve(file))
                .replace("/conf/" + model.name() + "/", "/conf/" + name + "/");
    }
}
