package dev.decant.protocol.support;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Options that take turns of a second by the clock, in a scrambled order. Each line of the file is one, as words of the form name=number. */
public final class Trial {
    private static volatile Map<String, Integer> now = Map.of();
    private static final Map<String, Integer> COUNTS = new java.util.TreeMap<>();

    static {
        Thread thread = new Thread(() -> {
            while (true) {
                try {
                    Thread.sleep(1000 - System.currentTimeMillis() % 1000);
                    long second = (System.currentTimeMillis() + 100) / 1000;
                    String path = System.getProperty("decant.trial");
                    synchronized (COUNTS) {
                        if (!COUNTS.isEmpty()) {
                            Files.writeString(Path.of(path + ".counts"), (second - 1) + " " + COUNTS + "\n",
                                    java.nio.file.StandardOpenOption.CREATE, java.nio.file.StandardOpenOption.APPEND);
                        }
                        COUNTS.clear();
                    }
                    List<String> lines = Files.readAllLines(Path.of(path));
                    long slot = (second % 1000003) * (second % 1000003) % 1000003 * (second % 1000003) % 1000003;
                    int n = lines.size();
                    Map<String, Integer> next = new HashMap<>();
                    for (String word : lines.get((int) (slot % n)).split(" ")) {
                        String[] pair = (word + "=1").split("=");
                        next.put(pair[0], Integer.parseInt(pair[1]));
                    }
                    now = next;
                } catch (Exception e) {
                    now = Map.of();
                }
            }
        });
        thread.setDaemon(true);
        thread.start();
    }

    private Trial() {}

    public static int get(String name, int otherwise) {
        return now.getOrDefault(name, otherwise);
    }

    public static boolean on(String name) {
        return now.containsKey(name);
    }

    public static void count(String name, int by) {
        synchronized (COUNTS) {
            COUNTS.merge(name, by, Integer::sum);
        }
    }
}
