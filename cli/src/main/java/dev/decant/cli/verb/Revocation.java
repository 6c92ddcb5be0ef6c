package dev.decant.cli.verb;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.decant.cli.terminal.ExitCode;
import dev.decant.client.Call;
import dev.decant.client.DecantClient;
import dev.decant.client.DecantException;
import dev.decant.client.Status;
import dev.decant.client.Tokens.Token;
import dev.decant.server.access.Tokens;
import java.net.URI;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Revokes a token by its id, or all valid tokens of a name. A site that is cut off from the others goes on serving, and cannot
 * hear of a revocation from them. So whenever the answering site cannot speak for all, this calls each other site's own servers.
 */
final class Revocation {
    /**
     * @param first as the API shows a revocation, but {@code everywhere} also counts the sites that were called directly
     * @param ids of all tokens that were revoked
     * @param unreached the sites that may still accept them, each with the reason
     */
    record Result(@JsonUnwrapped Token first, List<String> ids, Map<String, String> unreached) {
        @Override
        public String toString() {
            String revoked = "Revoked %s (%s)".formatted(first.name(), String.join(", ", ids));
            return first.everywhere()
                    ? revoked + " in every site."
                    : revoked + ", but not in every site. These accept it until they hear, so run this again:"
                            + lines(unreached);
        }
    }

    private final CommandSession session;
    private final String which;
    private final Map<String, String> unreached = new TreeMap<>();
    private final List<Status.Site> otherSites;
    private final List<Token> knownHere;

    Revocation(CommandSession session, String which) {
        this.session = session;
        this.which = which;
        this.knownHere = matchesAt(session.client());
        // Now, since the token that this command uses may be among those that it revokes.
        this.otherSites = readOtherSites();
    }

    /** A token that was issued beyond a cut is known only there. */
    List<Token> find() {
        List<Token> found = knownHere.isEmpty() ? inOtherSites(this::matchesAt) : knownHere;
        if (found.isEmpty()) {
            throw ExitCode.REFUSED.because("there is no such token"
                    + (unreached.isEmpty() ? "" : ", unless these sites have it:" + lines(unreached)));
        }
        return found;
    }

    Result perform() {
        List<Token> revoked = new ArrayList<>(revokeAt(session.client(), knownHere));
        if (!haveAllHeard(revoked)) {
            revoked.addAll(inOtherSites(site -> revokeAt(site, matchesAt(site))));
        } else {
            unreached.clear();
        }
        if (revoked.isEmpty()) {
            throw ExitCode.UNREACHABLE.because(
                    "no site that answers has a valid token of that name" + lines(unreached));
        }
        Token it = revoked.get(0);
        Token first = new Token(
                it.id(),
                it.name(),
                it.role(),
                it.prefix(),
                it.rate(),
                it.createdAt(),
                it.createdBy(),
                it.expiresAt(),
                true,
                it.token(),
                unreached.isEmpty());
        return new Result(first, revoked.stream().map(Token::id).distinct().toList(), unreached);
    }

    private static boolean haveAllHeard(List<Token> revoked) {
        return !revoked.isEmpty() && revoked.stream().allMatch(Token::everywhere);
    }

    private List<Token> matchesAt(DecantClient site) {
        return site.tokens().list().execute().stream()
                .filter(token -> token.id().equals(which) || TokenVerbs.isValidAs(which, token))
                .toList();
    }

    /** The command's own token goes last, or the calls for the others would be refused. */
    private List<Token> revokeAt(DecantClient site, List<Token> tokens) {
        String own = Tokens.digestOf(session.secret());
        return tokens.stream()
                .sorted(Comparator.comparing(token -> own.startsWith(token.id())))
                .map(token -> site.tokens().revoke(token.id()))
                .map(Call::execute)
                .toList();
    }

    /** A status that fails must not keep a token from being revoked here. */
    private List<Status.Site> readOtherSites() {
        try {
            Status status = session.client().status().execute();
            return status.sites().stream()
                    .filter(site -> !site.name().equals(status.site()))
                    .toList();
        } catch (DecantException e) {
            unreached.put("the other sites", "their addresses are unknown: " + e.getMessage());
            return List.of();
        }
    }

    private List<Token> inOtherSites(Function<DecantClient, List<Token>> call) {
        List<Token> tokens = new ArrayList<>();
        for (Status.Site site : otherSites) {
            List<URI> servers = site.processes().stream()
                    .filter(it -> it.role().equals("server"))
                    .sorted(Comparator.comparing(it -> !it.ready()))
                    .map(it -> URI.create(it.url()))
                    .toList();
            try {
                tokens.addAll(call.apply(session.clientOf(site.name(), servers)));
                unreached.remove(site.name());
            } catch (DecantException | ExitCode.Stop e) {
                unreached.put(site.name(), String.valueOf(e.getMessage()));
            }
        }
        return tokens;
    }

    private static String lines(Map<String, String> reasons) {
        return reasons.entrySet().stream()
                .map(it -> "\n  " + it.getKey() + ": " + it.getValue())
                .collect(joining());
    }
}
