package dev.decant.bulk.wire;

import static java.util.Objects.requireNonNull;

import dev.decant.bulk.wire.RpcConnection.Signal;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.row.Key;
import dev.decant.protocol.row.Storage;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.jspecify.annotations.Nullable;

/** Makes calls to {@link RpcServer}s. Every call must be safe to repeat, and fails with {@link Unavailable}. */
public final class RpcClient implements AutoCloseable {
    /** A callee that has said nothing for this long is paused or cut off: a busy one keeps saying so. */
    static final int SILENCE_MILLIS = 8 * RpcServer.KEEP_ALIVE_MILLIS;

    private static final int MAX_IDLE_CONNECTIONS = 64;

    /** A load may wait long for a busy node's budget. A hold does not count. */
    private static final Duration LONGEST_CALL = Duration.ofMinutes(10);

    private final RpcCredentials access;
    private final Runnable beforeCall;
    private final Map<RpcAddress, BlockingDeque<RpcConnection>> idle = new ConcurrentHashMap<>();

    /** Whatever {@code beforeCall} throws fails the call. */
    public RpcClient(RpcCredentials access, Runnable beforeCall) {
        this.access = access;
        this.beforeCall = beforeCall;
    }

    public <T> T dial(Class<T> service, RpcAddress address) {
        return service.cast(Proxy.newProxyInstance(
                service.getClassLoader(), new Class<?>[] {service}, (proxy, method, arguments) -> {
                    try {
                        return call(address, method, arguments == null ? new Object[0] : arguments);
                    } catch (IOException | ReflectiveOperationException e) {
                        throw new Unavailable("storage node " + address + " did not answer: " + e, e);
                    }
                }));
    }

    private @Nullable Object call(RpcAddress address, Method method, Object[] arguments)
            throws IOException, ReflectiveOperationException {
        beforeCall.run();
        RpcConnection used = idleTo(address).pollFirst();
        if (used != null) {
            try {
                return exchange(address, used, method, arguments);
            } catch (SocketTimeoutException silent) {
                throw silent;
            } catch (IOException closedWhileIdle) {
                // The callee may have restarted since: only a new connection can tell.
            }
        }
        return exchange(address, connect(address), method, arguments);
    }

    private @Nullable Object exchange(RpcAddress address, RpcConnection connection, Method method, Object[] arguments)
            throws IOException, ReflectiveOperationException {
        boolean inStep = false;
        try {
            connection.sendValues(method.getName(), CallPriority.current().code());
            connection.sendValues(arguments);
            connection.flush();
            Signal outcome = awaitOutcome(connection);
            ByteBuffer answer = connection.receiveValues();
            if (outcome == Signal.DONE
                    && arguments.length > 0
                    && arguments[arguments.length - 1] instanceof ReusableBuffer into) {
                connection.receive(into);
            }
            inStep = true;
            return switch (outcome) {
                case DONE -> RpcCodec.read(method.getGenericReturnType(), answer);
                case CORRUPT ->
                    throw new BadChecksum((Storage) requireNonNull(RpcCodec.read(Storage.class, answer)), (Key)
                            requireNonNull(RpcCodec.read(Key.class, answer)));
                default ->
                    throw new Unavailable("storage node " + address + ": " + RpcCodec.read(String.class, answer));
            };
        } finally {
            if (!inStep || !idleTo(address).offerFirst(connection)) {
                connection.close();
            }
        }
    }

    private static Signal awaitOutcome(RpcConnection connection) throws IOException {
        long start = System.nanoTime();
        while (System.nanoTime() - start < LONGEST_CALL.toNanos()) {
            Signal signal = connection.receiveSignal();
            if (signal == Signal.HELD) {
                start = System.nanoTime();
            } else if (signal != Signal.WORKING) {
                return signal;
            }
        }
        throw new SocketTimeoutException("still at work after " + LONGEST_CALL.toSeconds() + " s");
    }

    private RpcConnection connect(RpcAddress address) throws IOException {
        Socket socket = new Socket();
        try {
            socket.connect(new InetSocketAddress(address.host(), address.port()), SILENCE_MILLIS);
            socket.setSoTimeout(SILENCE_MILLIS);
            return new RpcConnection(secured(socket, address), RpcConnection.End.CALLER, access.secrets());
        } catch (IOException e) {
            RpcConnection.close(socket);
            throw e;
        }
    }

    private Socket secured(Socket plain, RpcAddress address) throws IOException {
        if (access.tls().isEmpty()) {
            return plain;
        }
        SSLSocket socket = (SSLSocket)
                access.tls().get().getSocketFactory().createSocket(plain, address.host(), address.port(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        return socket;
    }

    private BlockingDeque<RpcConnection> idleTo(RpcAddress address) {
        return idle.computeIfAbsent(address, first -> new LinkedBlockingDeque<>(MAX_IDLE_CONNECTIONS));
    }

    @Override
    public void close() {
        idle.values().forEach(connections -> connections.forEach(RpcConnection::close));
    }
}
