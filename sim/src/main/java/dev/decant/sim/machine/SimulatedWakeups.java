package dev.decant.sim.machine;

import dev.decant.protocol.port.WakeupChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** Datagrams between the processes of a site, which may be lost, late or repeated. */
public final class SimulatedWakeups {
    private static final long PROMPT_NANOS = 500_000;
    private static final long LATE_NANOS = 5_000_000_000L;

    private final EventQueue timeline;
    private final SeededRandom random;
    private final DoubleSupplier loss;
    private final Map<String, Channel> channels = new HashMap<>();

    public SimulatedWakeups(EventQueue timeline, SeededRandom random, DoubleSupplier loss) {
        this.timeline = timeline;
        this.random = random;
        this.loss = loss;
    }

    /** A process that starts again under its old name gets its old address, and the rings meant for its last run. */
    public WakeupChannel install(Machine machine) {
        Channel channel = new Channel(machine);
        channels.put(channel.address(), channel);
        return channel;
    }

    private final class Channel implements WakeupChannel {
        private final Machine machine;
        private Runnable listener = () -> {};

        Channel(Machine machine) {
            this.machine = machine;
        }

        @Override
        public String address() {
            return machine.toString();
        }

        @Override
        public void onWakeup(Runnable newListener) {
            listener = newListener;
        }

        @Override
        public void wake(String address) {
            if (machine.link() != Machine.Link.MUTE && !random.chance(loss.getAsDouble())) {
                timeline.after(random.nextLong(PROMPT_NANOS), () -> sound(address));
            }
            if (random.chance(loss.getAsDouble() / 4)) {
                timeline.after(random.nextLong(LATE_NANOS), () -> sound(address));
            }
        }

        private void sound(String address) {
            Channel other = channels.get(address);
            if (other != null && other.machine.site() == machine.site()) {
                other.machine.accept(other.listener);
            }
        }
    }
}
