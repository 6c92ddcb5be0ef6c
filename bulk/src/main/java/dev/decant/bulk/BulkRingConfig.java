package dev.decant.bulk;

import dev.decant.bulk.wire.RpcAddress;
import dev.decant.bulk.wire.RpcCredentials;
import java.util.List;

/**
 * How to reach a placement's nodes in this site. Nodes call each other too, so all rings share one secret.
 *
 * @param contactPoints some of the nodes; they name the rest
 */
public record BulkRingConfig(String keyspace, List<RpcAddress> contactPoints, RpcCredentials access) {}
