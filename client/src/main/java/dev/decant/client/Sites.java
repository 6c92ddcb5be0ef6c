package dev.decant.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sites, as one of them knows them.
 *
 * @param site the one that answered
 * @param waitingFor the sites that a retirement under way still needs
 */
public record Sites(String site, List<Member> sites, List<String> waitingFor) {

    /**
     * @param state {@code joining}, {@code active}, {@code retiring} or {@code retired}
     * @param replicatedUpTo what it acknowledged before then is in every other site. Null if no such time is known
     * @param hosts the placements in some sites, for which the other sites use this one's replicas
     */
    public record Member(
            String name, String state, @Nullable String replicatedUpTo, List<String> hosts) {
        public Member {
            hosts = hosts == null ? List.of() : hosts;
        }
    }

    /** A storage node of a site that is being added. Its address is {@code HOST:PORT}. */
    public record FirstNode(
            String name,
            String ring,
            String address,
            @Nullable String rack) {}
}
