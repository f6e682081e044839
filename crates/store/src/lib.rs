//! A node's rows and Raft log, on RocksDB.
