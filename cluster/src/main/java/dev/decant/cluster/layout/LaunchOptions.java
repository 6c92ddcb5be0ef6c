package dev.decant.cluster.layout;

import java.nio.file.Path;
import java.util.List;

/**
 * How and where one process will run, which is all that differs between a local cluster and a real one.
 *
 * @param folder where its configuration will be by then
 */
public record LaunchOptions(Path folder, List<Path> classPath, List<String> options) {}
