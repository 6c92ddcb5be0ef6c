package dev.decant.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.decant.client.DecantException.Unanswered;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ProposalsTest {
    private static final String RESERVED = "{\"reservation\": \"r\"}";
    private static final String WRITTEN = "{\"version\": \"%016x%016x\"}".formatted(1000, 1);

    @AutoClose
    private final ScriptedServer server = new ScriptedServer()
            .answers(200, RESERVED, "Decant-Clock", "0123abcd.1000")
            .answers(200, WRITTEN);

    private volatile Duration roundTrip = Duration.ofMillis(1);

    private final Documents reviews = DecantClient.builder()
            .servers(List.of(server.url()))
            .token("t")
            .clock(() -> server.heard.size() * roundTrip.toNanos())
            .build()
            .documents("t");

    ProposalsTest() throws IOException {}

    @Test
    void onceItKnowsTheTimeAWriteIsOneRequestUntilAnotherWriterShows() {
        server.answers(200, WRITTEN, "Decant-Replaced", "1000").answers(200, WRITTEN, "Decant-Replaced", "1001");
        server.answers(200, RESERVED).answers(200, WRITTEN);

        assertThat(requestsOfPuts(4)).containsExactly("PUT proposal", "PUT proposal", "POST", "PUT reservation");
    }

    @Test
    void aRefusedProposalGivesWayToAReservation() {
        server.answers(409, "{\"code\": \"proposal-overtaken\"}")
                .answers(200, RESERVED)
                .answers(200, WRITTEN);

        assertThat(requestsOfPuts(2)).containsExactly("PUT proposal", "POST", "PUT reservation");
    }

    @Test
    void afterAnUnansweredProposalThatVeryVersionIsReserved() {
        server.hangsUp().answers(200, RESERVED).answers(200, WRITTEN);

        assertThat(requestsOfPuts(2)).containsExactly("PUT proposal", "POST proposal", "PUT reservation");
        assertThat(server.heard.get(3).line())
                .endsWith(server.heard.get(2).line().replaceAll(".*\\?", ""));
    }

    @Test
    void aProposalThatMayHaveLandedNeverGetsASecondVersion() {
        server.answers(503, "{}").answers(409, "{\"code\": \"proposal-overtaken\"}");

        assertThatExceptionOfType(Unanswered.class)
                .isThrownBy(() -> requestsOfPuts(2))
                .matches(Unanswered::mayTakeEffect);
        assertThat(server.heard).hasSize(4);
    }

    @Test
    void nothingIsProposedThatMightBeFarAheadOfTheSitesTime() {
        roundTrip = Duration.ofMillis(41);
        server.answers(200, RESERVED, "Decant-Clock", "0123abcd.1000");
        server.answers(200, "{\"version\": \"%016x%016x\"}".formatted(60_000, 1));
        server.answers(200, RESERVED).answers(200, WRITTEN);
        reviews.put("other", "{}").execute();
        roundTrip = Duration.ofMillis(1);

        assertThat(requestsOfPuts(2)).containsExactly("POST", "PUT reservation", "POST", "PUT reservation");
    }

    /** Without those of the first, which learns the time. */
    private List<String> requestsOfPuts(int count) {
        for (int i = 0; i < count; i++) {
            reviews.put("k", "{}").execute();
        }
        return server.heard.stream()
                .skip(2)
                .map(it -> it.line().replaceAll("/[^?]*\\??|=.*", "").strip())
                .toList();
    }
}
