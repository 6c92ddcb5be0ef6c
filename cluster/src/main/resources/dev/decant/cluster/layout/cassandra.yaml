# Written by Decant. `decant doctor` names any setting that would break a promise.
cluster_name: '${ring}'
listen_address: ${address}
rpc_address: ${address}
storage_port: ${internodePort}
native_transport_port: ${cqlPort}
endpoint_snitch: dev.decant.node.SteeringSnitch
# On, it would steer reads from slow replicas. Off, since SteeringSnitch does that sooner: just after a pause, reads'
# p50 was about 2 ms against 12 (journal 0031). Turn it on only with another snitch.
dynamic_snitch: false
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: '${seeds}'
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
num_tokens: 1
initial_token: '${token}'
# On, a new node would fetch its rows before it joins. Off, since nodes would then start one at a time: hours for a
# large ring, by estimate and not measured (journal 0022). Never turn it on: a ring keeps its nodes, and they catch up
# by themselves.
auto_bootstrap: false

data_file_directories: ['${data}/data']
commitlog_directory: '${data}/commitlog'
hints_directory: '${data}/hints'
saved_caches_directory: '${data}/caches'
cdc_raw_directory: '${data}/cdc'
# On, a table that is dropped or truncated by hand would leave a snapshot. Off, since a snapshot keeps the space, and
# fits only the catalog of its moment (journal 0252). Turn it on only for such work by hand. Not measured.
auto_snapshot: false
# The node handles these itself: it ends if it cannot write, and mends what it cannot read. `die` would come before that.
disk_failure_policy: stop
commit_failure_policy: die
# On, a large catch-up would be faster, by how much was not measured. Off, so that only the data crosses to another
# node, with its checksums, and that node builds its own filters and indexes. Never turn it on while nothing checks such
# streams (journal 0210).
stream_entire_sstables: false
# The node keeps checksums under an SSTable's name, so no name may come twice.
uuid_sstable_identifiers_enabled: true
# A node that is catching up is one replica fewer, so do not hold it to the default of 24 MiB/s.
stream_throughput_outbound: 200MiB/s
inter_dc_stream_throughput_outbound: 100MiB/s

# A write is acknowledged only once it is synced. Each waiting write holds a thread, and one sync serves all that wait.
commitlog_sync: batch
concurrent_writes: 256
commitlog_total_space: ${commitLogMiB}MiB

storage_compatibility_mode: NONE
sstable:
  selected_format: bti
column_index_size: 4KiB
memtable:
  configurations:
    default:
      class_name: TrieMemtable
memtable_allocation_type: offheap_objects
key_cache_size: 0MiB
counter_cache_size: 0MiB
trickle_fsync: true
# Small tables are moved through the memtable, and should take no more of a cold disk for that.
flush_compression: table

# Rows that travel together are written in one batch.
batch_size_warn_threshold: 8MiB
batch_size_fail_threshold: 12MiB
unlogged_batch_across_partitions_warn_threshold: 1000
# A read that is refused for the erased lines it passes would be refused for good.
tombstone_warn_threshold: 2000000000
tombstone_failure_threshold: 2000000000
read_request_timeout: 4s
write_request_timeout: 4s
range_request_timeout: 4s

# The node holds reads of documents to this. With read_thresholds_enabled, Cassandra would bound one replica's read
# itself (not measured). That stays off, as it would refuse some reads of the catalog for good: never turn it on
# (journal 0230).
local_read_size_fail_threshold: 4MiB
# Each read, and each answer that waits to be sent, may be that large. The defaults suit a heap of 8 GiB.
concurrent_reads: ${concurrentReads}
internode_application_send_queue_reserve_endpoint_capacity: ${peerQueueMiB}MiB
internode_application_send_queue_reserve_global_capacity: ${allQueuesMiB}MiB
internode_application_receive_queue_reserve_endpoint_capacity: ${peerQueueMiB}MiB
internode_application_receive_queue_reserve_global_capacity: ${allQueuesMiB}MiB

# The node paces hints itself. Each peer's hold a thread, and no peer should wait for another's backlog.
max_hints_delivery_threads: 32
hints_flush_period: 1s
# On, a node would drop sooner what its sender has given up (not measured). Off, since a message's age must not be
# judged by comparing the clocks of two machines. Never turn it on: clocks may show any time. No journal entry.
internode_timeout: false

crypto_provider:
  - class_name: org.apache.cassandra.security.JREProvider
