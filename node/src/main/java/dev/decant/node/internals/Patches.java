package dev.decant.node.internals;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.InputStream;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.apache.cassandra.config.Config.CommitLogSync;
import org.apache.cassandra.config.DatabaseDescriptor;
import org.apache.cassandra.cql3.UntypedResultSet;
import org.apache.cassandra.db.ConsistencyLevel;
import org.apache.cassandra.db.Directories;
import org.apache.cassandra.db.commitlog.CommitLog;
import org.apache.cassandra.db.commitlog.CommitLogPosition;
import org.apache.cassandra.db.lifecycle.SSTableSet;
import org.apache.cassandra.db.rows.UnfilteredRowIterator;
import org.apache.cassandra.db.streaming.CassandraStreamReceiver;
import org.apache.cassandra.db.streaming.IStreamReader;
import org.apache.cassandra.dht.Token;
import org.apache.cassandra.io.compress.BufferType;
import org.apache.cassandra.io.sstable.SSTableMultiWriter;
import org.apache.cassandra.io.sstable.format.bti.ScrubPartitionIterator;
import org.apache.cassandra.io.util.DataPosition;
import org.apache.cassandra.locator.InetAddressAndPort;
import org.apache.cassandra.net.ForwardingInfo;
import org.apache.cassandra.schema.SchemaChangeListener;
import org.apache.cassandra.service.StorageService;
import org.apache.cassandra.streaming.StreamReceiver;
import org.apache.cassandra.streaming.StreamSession;
import org.apache.cassandra.utils.FBUtilities;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.ClassReader;
import org.objectweb.asm.ClassVisitor;
import org.objectweb.asm.ClassWriter;
import org.objectweb.asm.MethodVisitor;
import org.objectweb.asm.Opcodes;
import org.objectweb.asm.Type;

/**
 * Mends faults of Cassandra that no hook reaches. A patch loads one of its classes with a call redirected to a method
 * of this class or of {@link FileHooks}, which has the same name and takes any receiver first. The jar stays as it is.
 */
public final class Patches {
    /** The wall clock as the process starts, and the steady one from then on. */
    private static final long EPOCH_NANOS = MILLISECONDS.toNanos(System.currentTimeMillis()) - System.nanoTime();

    private static final AtomicLong LAST_MESSAGE_ID = new AtomicLong();
    private static final Set<String> FILE_HOOKS = Set.of("newWriteChannel", "open", "read", "checkpoint", "build");

    private static volatile UnaryOperator<UnfilteredRowIterator> ofStreams = UnaryOperator.identity();

    private static volatile BiConsumer<InetAddressAndPort, StreamReceiver> atEndOfStream =
            (sender, files) -> files.finished();

    private Patches() {}

    /** Fails if one of these classes has been loaded already, or no longer makes the call. */
    public static void install() throws IOException {
        redirect(DataPosition.class, "FileUtils", "write", "newLine");
        redirect(ForwardingInfo.class, "Message", "nextId", "incrementAndGet");
        // Before its subclasses, which would load it.
        redirect(DataPosition.class, "BufferedDataOutputStreamPlus", "doFlush", "write");
        redirect(DataPosition.class, "FileOutputStreamPlus", "<init>", "newWriteChannel");
        redirect(DataPosition.class, "SequentialWriter", Map.of("flushData", "write", "openChannel", "open"));
        redirect(DataPosition.class, "ChannelProxy", Map.of("read", "read", "openChannel", "open"));
        redirect(SSTableSet.class, "LifecycleTransaction", "doPrepare", "checkpoint");
        redirect(ScrubPartitionIterator.class, "BtiTableWriter", "openInternal", "build");
        redirect(BufferType.class, "CompressedSequentialWriter", "flushData", "write");
        redirect(CommitLogPosition.class, "DirectIOSegment", "flush", "write");
        redirect(
                ConsistencyLevel.class,
                "AbstractMutationVerbHandler",
                "isOutOfRangeMutation",
                "isEndpointValidForWrite");
        redirect(CommitLogPosition.class, "AbstractCommitLogService$SyncRunnable", "run", "sync");
        redirect(SchemaChangeListener.class, "SystemDistributedKeyspace", "processSilent", "process");
        redirect(StreamReceiver.class, "StreamReceiveTask$OnCompletionRunnable", "run", "finished");
        redirect(
                IStreamReader.class,
                "CassandraStreamReader",
                Map.of("writePartition", "append", "createWriter", "getWriteableLocation"));
    }

    /**
     * {@code FileUtils.write} syncs its file while the lines are still in its buffer (CASSANDRA-21673). It writes the log
     * of each flush and compaction. A loss of power would take the record that commits the new files, after the old ones
     * or the commit log were deleted, and the next start would delete the new ones too.
     */
    public static void newLine(BufferedWriter writer) throws IOException {
        writer.newLine();
        writer.flush();
    }

    /**
     * Cassandra counts its messages from 1 in each process, and matches an answer to a request by that number and the
     * peer alone. So a peer's late answer to the last process could acknowledge a write that the peer never got. Here the
     * number is the microsecond, of which a forwarded write has room for 31 bits: none comes again for 35 minutes.
     */
    public static int incrementAndGet(AtomicInteger cassandrasCount) {
        long micros = NANOSECONDS.toMicros(EPOCH_NANOS + System.nanoTime());
        return (int) LAST_MESSAGE_ID.updateAndGet(last -> Math.max(last + 1, micros)) & Integer.MAX_VALUE;
    }

    /**
     * A disk that fills up or fails may take a part of a write, and report no error. Cassandra does not look, and would
     * acknowledge a commit log entry, or commit an SSTable, that lacks the rest. To write the rest brings the error out.
     */
    public static int write(WritableByteChannel file, ByteBuffer bytes) throws IOException {
        FileHooks.beforeWriting(file, bytes);
        int size = bytes.remaining();
        while (bytes.hasRemaining()) {
            file.write(bytes);
        }
        return size;
    }

    public static int write(FileChannel file, ByteBuffer bytes) throws IOException {
        return write((WritableByteChannel) file, bytes);
    }

    /**
     * When its thread wakes once too often, Cassandra ends a section of the commit log without syncing it, and later writes
     * two at once. A loss of power could tear the first and leave the second, which looks like damage to synced writes.
     */
    public static void sync(CommitLog log, boolean flush) throws IOException {
        log.sync(flush || DatabaseDescriptor.getCommitLogSync() == CommitLogSync.batch);
    }

    /**
     * A repair writes its history, many times over, to nodes of any site, and waits for each write. Nothing reads it.
     * Decant uses nothing else that is written this way.
     */
    public static @Nullable UntypedResultSet process(String history, ConsistencyLevel level, List<ByteBuffer> values) {
        return null;
    }

    /**
     * A node that has forgotten the ring listens before it has its token. Cassandra only wants to warn of a write that is
     * not this node's, but fails each one then, with a stack trace.
     */
    public static boolean isEndpointValidForWrite(StorageService node, String keyspace, Token token) {
        return node.getTokenMetadata().sortedTokens().isEmpty() || node.isEndpointValidForWrite(keyspace, token);
    }

    /** Of each partition that is streamed here, only what the filter gives is kept. It must see to the room for that. */
    public static void filterStreams(UnaryOperator<UnfilteredRowIterator> filter) {
        ofStreams = filter;
        DatabaseDescriptor.setSkipStreamDiskSpaceCheck(true);
    }

    public static void append(SSTableMultiWriter file, UnfilteredRowIterator streamed) {
        UnfilteredRowIterator kept = ofStreams.apply(streamed);
        if (!kept.isEmpty()) {
            file.append(kept);
        }
    }

    public static Directories.DataDirectory getWriteableLocation(Directories folders, long streamedBytes) {
        return folders.getWriteableLocation(0);
    }

    /** A stream that has all its files cannot be aborted, and adds them whenever its thread comes to it. This does so instead. */
    public static void finishStreamsWith(BiConsumer<InetAddressAndPort, StreamReceiver> finisher) {
        atEndOfStream = finisher;
    }

    public static void finished(StreamReceiver files) {
        Object session = Stages.read(FBUtilities.getProtectedField(CassandraStreamReceiver.class, "session"), files);
        atEndOfStream.accept(((StreamSession) session).peer, files);
    }

    /** @param neighbour any other class of the same package, since to name the class itself would load it */
    private static void redirect(Class<?> neighbour, String simpleName, String caller, String callee)
            throws IOException {
        redirect(neighbour, simpleName, Map.of(caller, callee));
    }

    private static void redirect(Class<?> neighbour, String simpleName, Map<String, String> calleeByCaller)
            throws IOException {
        ClassWriter patched = new ClassWriter(0);
        Set<String> unseen = new HashSet<>(calleeByCaller.values());
        ClassVisitor patch = new ClassVisitor(Opcodes.ASM9, patched) {
            @Override
            public MethodVisitor visitMethod(int access, String name, String type, String generic, String[] thrown) {
                MethodVisitor method = super.visitMethod(access, name, type, generic, thrown);
                String callee = calleeByCaller.get(name);
                return callee == null ? method : new Redirection(method, callee, unseen);
            }
        };
        try (InputStream original = requireNonNull(neighbour.getResourceAsStream(simpleName + ".class"))) {
            new ClassReader(original).accept(patch, 0);
        }
        if (!unseen.isEmpty()) {
            throw new IllegalStateException(simpleName + " does not call " + unseen);
        }
        try {
            MethodHandles.privateLookupIn(neighbour, MethodHandles.lookup()).defineClass(patched.toByteArray());
        } catch (IllegalAccessException e) {
            throw new IllegalStateException(e);
        }
    }

    private static final class Redirection extends MethodVisitor {
        private final String callee;
        private final Set<String> unseen;

        Redirection(MethodVisitor method, String callee, Set<String> unseen) {
            super(Opcodes.ASM9, method);
            this.callee = callee;
            this.unseen = unseen;
        }

        @Override
        public void visitMethodInsn(int opcode, String owner, String name, String type, boolean isInterface) {
            if (name.equals(callee)) {
                unseen.remove(callee);
                String target = Type.getInternalName(FILE_HOOKS.contains(name) ? FileHooks.class : Patches.class);
                String withReceiver = opcode == Opcodes.INVOKESTATIC ? type : "(L" + owner + ";" + type.substring(1);
                super.visitMethodInsn(Opcodes.INVOKESTATIC, target, name, withReceiver, false);
            } else {
                super.visitMethodInsn(opcode, owner, name, type, isInterface);
            }
        }
    }
}
