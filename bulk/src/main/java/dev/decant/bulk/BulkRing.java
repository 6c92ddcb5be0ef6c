package dev.decant.bulk;

import dev.decant.bulk.wire.Access;
import dev.decant.bulk.wire.Address;
import java.util.List;

/**
 * How to reach a placement's nodes in this site. Nodes call each other too, so all rings share one secret.
 *
 * @param contactPoints some of the nodes; they name the rest
 */
public record BulkRing(String keyspace, List<Address> contactPoints, Access access) {}
