# chat with about 9 GB of data. The storage nodes' memory, page cache included, must be limited to
# a quarter of that; state the limit in the scenario's cluster.storage_memory_mib.
extends: chat
users: 100000
# A load of this size takes minutes, and the sessions must not expire during the run.
sessions: {ttl: 24h}
min_data_to_memory_ratio: 4
