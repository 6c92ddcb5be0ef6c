package dev.decant.node.integrity;

import java.io.IOException;

@FunctionalInterface
interface DiskAction {
    void run() throws IOException;
}
