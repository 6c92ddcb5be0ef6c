package dev.decant.bulk.wire;

import static java.lang.System.Logger.Level.DEBUG;
import static java.lang.System.Logger.Level.WARNING;
import static java.util.Objects.requireNonNull;

import dev.decant.bulk.wire.RpcConnection.Signal;
import dev.decant.protocol.port.Unavailable;
import dev.decant.protocol.port.WorkPriority;
import dev.decant.protocol.row.Coded;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;

/** Answers {@link RpcClient}s' calls from one object, with a thread for each connection. */
public final class RpcServer implements AutoCloseable {
    static final int KEEP_ALIVE_MILLIS = 250;

    private static final System.Logger LOG = System.getLogger(RpcServer.class.getName());
    private static final int MAX_CONNECTIONS = 2048;

    /** One in an unfinished TLS handshake can take 150 KiB, so all together take under a tenth of the heap. */
    private static final int MOST_STRANGERS =
            (int) Math.min(512, Runtime.getRuntime().maxMemory() >> 21);

    private static final Duration TO_PROVE_THE_SECRET = Duration.ofSeconds(5);
    private static final Duration LONGEST_IDLE = Duration.ofMinutes(2);

    private final BooleanSupplier isHeld;
    private final Map<String, Method> methods = new ConcurrentHashMap<>();
    private final Map<Method, Object> targets = new ConcurrentHashMap<>();
    private final List<String> secrets;
    private final Optional<SSLContext> tls;
    private final ServerSocket server;
    private final Set<Session> sessions = ConcurrentHashMap.newKeySet();
    private final StrangerGate strangers = new StrangerGate(MOST_STRANGERS);
    private final ScheduledExecutorService keepAlive =
            Executors.newSingleThreadScheduledExecutor(RpcThreads.named("bulk-keep-alive"));

    private volatile BooleanSupplier isStalled = () -> false;

    /** @param isHeld whether an operator holds the work, so that the time must not count against a call */
    public <T> RpcServer(
            InetSocketAddress address, RpcCredentials access, Class<T> service, T target, BooleanSupplier isHeld)
            throws IOException {
        this.isHeld = isHeld;
        serve(service, target);
        this.secrets = access.secrets();
        this.tls = access.tls();
        server = new ServerSocket();
        server.setReuseAddress(true);
        server.bind(address, MAX_CONNECTIONS);
        keepAlive.scheduleWithFixedDelay(
                () -> sessions.forEach(Session::keepAlive),
                KEEP_ALIVE_MILLIS,
                KEEP_ALIVE_MILLIS,
                TimeUnit.MILLISECONDS);
        RpcThreads.named("bulk-accept").newThread(this::accept).start();
    }

    /** From now on it takes these calls too. Until then, one of them ends its connection. */
    public <T> void serve(Class<T> service, T target) {
        for (Method method : service.getMethods()) {
            targets.put(method, target);
            methods.put(method.getName(), method);
        }
    }

    /** For as long as this is true, calls fail, also those in hand. Or their callers would be told to wait for ever. */
    public void hangUpWhile(BooleanSupplier isStalled) {
        this.isStalled = isStalled;
    }

    public int port() {
        return server.getLocalPort();
    }

    private void accept() {
        while (!server.isClosed()) {
            try {
                Session session = new Session(server.accept());
                if (sessions.size() - strangers.size() < MAX_CONNECTIONS) {
                    sessions.add(session);
                    session.visit.awaitAdmission(() -> RpcThreads.named("bulk-call")
                            .newThread(session::serve)
                            .start());
                } else {
                    session.close();
                }
            } catch (IOException e) {
                LOG.log(DEBUG, "a bulk connection was not accepted", e);
            }
        }
    }

    @Override
    public void close() throws IOException {
        keepAlive.shutdownNow();
        server.close();
        sessions.forEach(Session::close);
    }

    private final class Session {
        private final Socket socket;
        private final StrangerGate.Visit visit;
        private final Semaphore woken = new Semaphore(0);
        private final ReusableBuffer buffer = new ReusableBuffer();

        @SuppressWarnings("NullAway.Init") // serve() sets it before anything is sent
        private RpcConnection connection;

        private boolean working;
        private long deadline = System.nanoTime() + TO_PROVE_THE_SECRET.toNanos();

        Session(Socket socket) {
            this.socket = socket;
            this.visit = strangers.visit(socket.getInetAddress(), this::close);
        }

        void serve() {
            try {
                connection = authenticate();
                visit.authenticated();
                setWorking(false);
                while (true) {
                    ByteBuffer header = connection.receiveValues();
                    Method method = methods.get((String) RpcCodec.read(String.class, header));
                    CallPriority.set(Coded.of(WorkPriority.class, header.getInt()));
                    if (method == null) {
                        throw new NoSuchMethodException("the caller asked for a call that this node lacks");
                    }
                    if (isStalled.getAsBoolean()) {
                        return;
                    }
                    answer(method, RpcCodec.readAll(method.getGenericParameterTypes(), connection.receiveValues()));
                    connection.flush();
                }
            } catch (IOException | ReflectiveOperationException e) {
                LOG.log(DEBUG, "a bulk connection ended", e);
            } finally {
                close();
            }
        }

        /** TLS lies on top, so that closing the socket below waits for no peer and no lock. */
        private RpcConnection authenticate() throws IOException {
            try (StrangerInput input = new StrangerInput(socket, visit, woken)) {
                Socket secured =
                        tls.isEmpty() ? socket : tls.get().getSocketFactory().createSocket(socket, input, true);
                return new RpcConnection(secured, RpcConnection.End.CALLEE, secrets);
            }
        }

        private void answer(Method method, Object[] arguments) throws IOException, ReflectiveOperationException {
            int last = arguments.length - 1;
            boolean fillsBuffer = last >= 0 && method.getParameterTypes()[last] == ReusableBuffer.class;
            if (fillsBuffer) {
                arguments[last] = buffer.clear();
            }
            try {
                Object result = invoke(method, arguments);
                connection.send(Signal.DONE);
                connection.sendValues(result);
                if (fillsBuffer) {
                    connection.send(buffer);
                }
            } catch (InvocationTargetException e) {
                report(method, requireNonNull(e.getCause()));
            }
        }

        private Object invoke(Method method, Object[] arguments) throws ReflectiveOperationException {
            setWorking(true);
            try {
                return method.invoke(targets.get(method), arguments);
            } finally {
                setWorking(false);
            }
        }

        private void report(Method method, Throwable failure) throws IOException, ReflectiveOperationException {
            if (failure instanceof BadChecksum bad) {
                connection.send(Signal.CORRUPT);
                connection.sendValues(bad.storage, bad.key);
                return;
            }
            if (!(failure instanceof Unavailable)) {
                LOG.log(WARNING, "the bulk call " + method.getName() + " failed", failure);
            }
            connection.send(Signal.FAILED);
            connection.sendValues(
                    failure instanceof Unavailable ? requireNonNull(failure.getMessage()) : failure.toString());
        }

        private synchronized void setWorking(boolean working) {
            this.working = working;
            deadline = System.nanoTime() + LONGEST_IDLE.toNanos();
        }

        /** Tells a waiting caller that its call is in hand, and lets go of a caller that is idle or stuck. */
        synchronized void keepAlive() {
            try {
                if (working && isStalled.getAsBoolean()) {
                    close();
                } else if (working) {
                    connection.send(isHeld.getAsBoolean() ? Signal.HELD : Signal.WORKING);
                    connection.flush();
                } else if (System.nanoTime() - deadline > 0) {
                    close();
                }
            } catch (IOException callerLeft) {
                close();
            }
        }

        void close() {
            sessions.remove(this);
            visit.leave();
            RpcConnection.close(socket);
            woken.release();
        }
    }
}
