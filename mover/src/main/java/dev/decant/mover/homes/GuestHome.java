package dev.decant.mover.homes;

import dev.decant.protocol.row.Storage;
import dev.decant.protocol.support.Async;
import dev.decant.store.catalog.Directory;
import dev.decant.store.format.Group;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A home that does not store its table decides at its host's replicas. The next host may lack what the retired one had given to a
 * third site, so such a home has to take all that the others have, just as a new home does.
 */
record GuestHome(Directory directory, String site) {
    /** For each of the storages that has no replicas in this site, the sites that it would use in turn. */
    CompletableFuture<List<List<String>>> hostsOf(List<Storage> storages) {
        return Async.map(
                        storages.stream().filter(it -> !it.runs().isEmpty()).toList(),
                        storage -> directory.group(storage.runs().get(0).group()))
                .thenApply(groups -> groups.stream()
                        .filter(group -> !group.isIn(site))
                        .map(Group::only)
                        .toList());
    }

    /** Those of the hosts that have had their turn. */
    static List<String> lost(List<List<String>> hosts, List<String> gone) {
        return hosts.stream()
                .flatMap(inTurn -> inTurn.stream().takeWhile(gone::contains))
                .distinct()
                .toList();
    }
}
