package dev.decant.node.bulk;

import dev.decant.bulk.NodeFence;
import dev.decant.bulk.wire.RpcCredentials;
import dev.decant.bulk.wire.RpcServer;
import dev.decant.node.admission.BackgroundBudget;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.config.EncryptionOptions;
import org.apache.cassandra.security.SSLFactory;

/** Listens where the node listens for CQL, and with the same TLS. Until the {@link BulkService} starts, it only fences. */
public record BulkPort(RpcServer server, RpcCredentials access) {

    public static BulkPort open(int port, List<String> secrets, NodeFence fence) throws IOException {
        EncryptionOptions encryption = DatabaseDescriptor.getNativeProtocolEncryptionOptions();
        Optional<SSLContext> tls =
                encryption.getEnabled() ? Optional.of(SSLFactory.createSSLContext(encryption, true)) : Optional.empty();
        RpcCredentials access = new RpcCredentials(secrets, tls);
        InetSocketAddress address = new InetSocketAddress(DatabaseDescriptor.getRpcAddress(), port);
        return new BulkPort(
                new RpcServer(address, access, NodeFence.class, fence, BackgroundBudget.NODE::isHeld), access);
    }
}
