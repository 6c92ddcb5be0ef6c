package dev.decant.cassandra;

import com.datastax.oss.driver.api.core.metadata.Node;
import com.datastax.oss.driver.api.core.metadata.NodeStateListenerBase;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Notices a node of this site that comes up after it was down, as opposed to one that is first connected to. */
final class Returns extends NodeStateListenerBase {
    private final String site;
    private final Runnable listener;
    private final Set<Node> down = ConcurrentHashMap.newKeySet();

    Returns(String site, Runnable listener) {
        this.site = site;
        this.listener = listener;
    }

    @Override
    public void onDown(Node node) {
        if (site.equals(node.getDatacenter())) {
            down.add(node);
        }
    }

    @Override
    public void onUp(Node node) {
        if (down.remove(node)) {
            listener.run();
        }
    }
}
