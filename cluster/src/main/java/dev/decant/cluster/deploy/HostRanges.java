package dev.decant.cluster.deploy;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Host names and addresses, with ranges as a shell writes them: {@code 10.1.0.{1..40}}, {@code db{01..12}}. */
final class HostRanges {
    private static final Pattern RANGE = Pattern.compile("\\{(\\d{1,4})\\.\\.(\\d{1,4})}");
    private static final Pattern HOST = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,252}");
    private static final int MAX_HOSTS = 10_000;

    private HostRanges() {}

    static List<String> expand(List<String> patterns) {
        List<String> hosts = new ArrayList<>();
        patterns.forEach(pattern -> expand(pattern, hosts));
        return hosts;
    }

    private static void expand(String pattern, List<String> hosts) {
        TopologyFile.require(pattern != null, "a list of hosts has an empty entry");
        Matcher range = RANGE.matcher(pattern);
        if (!range.find()) {
            TopologyFile.require(HOST.matcher(pattern).matches(), pattern + " is not a host name or an IPv4 address");
            TopologyFile.require(hosts.size() < MAX_HOSTS, "a list may have at most " + MAX_HOSTS + " hosts");
            hosts.add(pattern);
            return;
        }
        int first = Integer.parseInt(range.group(1));
        int last = Integer.parseInt(range.group(2));
        TopologyFile.require(first <= last, "the range in " + pattern + " runs backwards");
        String digits = "%0" + range.group(1).length() + "d";
        for (int n = first; n <= last; n++) {
            expand(pattern.substring(0, range.start()) + digits.formatted(n) + pattern.substring(range.end()), hosts);
        }
    }
}
