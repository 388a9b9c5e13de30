# A template: {name} is filled in by cassandra.go. Everything else is default.
cluster_name: compare
partitioner: org.apache.cassandra.dht.Murmur3Partitioner
endpoint_snitch: GossipingPropertyFileSnitch
num_tokens: 1
initial_token: "{token}"
auto_bootstrap: false
listen_address: {ip}
rpc_address: {ip}
seed_provider:
  - class_name: org.apache.cassandra.locator.SimpleSeedProvider
    parameters:
      - seeds: "{seeds}"
crypto_provider:
  - class_name: org.apache.cassandra.security.JREProvider

# Paxos v2. Purging by repair makes it safe not to wait for the commit phase,
# so a write is two WAN round trips and a read is one.
paxos_variant: v2
paxos_state_purging: repaired

# The commit log is synced at once, before a replica answers.
commitlog_sync: batch

# WAN: no Nagle between data centres, and no compression (etcd has none).
inter_dc_tcp_nodelay: true
internode_compression: none
# A transaction holds a coordinator thread across its round trips, and a
# replica's write holds one until the sync.
native_transport_max_threads: 1024
concurrent_writes: 64

# The 5.0 storage engine options that cassandra_latest.yaml recommends.
storage_compatibility_mode: NONE
memtable_allocation_type: offheap_objects
memtable:
  configurations:
    default:
      class_name: TrieMemtable
sstable:
  selected_format: bti
