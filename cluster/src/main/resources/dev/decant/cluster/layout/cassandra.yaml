# Written by Decant. `decant doctor` names any setting that would break a promise.
cluster_name: '${ring}'
listen_address: ${address}
rpc_address: ${address}
storage_port: ${internodePort}
native_transport_port: ${cqlPort}
endpoint_snitch: GossipingPropertyFileSnitch
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: '${seeds}'
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
num_tokens: 1
initial_token: '${token}'
auto_bootstrap: false

data_file_directories: ['${data}/data']
commitlog_directory: '${data}/commitlog'
hints_directory: '${data}/hints'
saved_caches_directory: '${data}/caches'
cdc_raw_directory: '${data}/cdc'
auto_snapshot: false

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

# A copy writes a page of one partition in one batch.
batch_size_warn_threshold: 16MiB
batch_size_fail_threshold: 16MiB

# The default replays hints at 1 MiB/s, divided by the size of the ring.
hinted_handoff_throttle: ${hintKiBPerSecond}KiB
max_hints_delivery_threads: 4
# A message's age must not be judged by comparing the clocks of two machines.
internode_timeout: false

crypto_provider:
  - class_name: org.apache.cassandra.security.JREProvider
