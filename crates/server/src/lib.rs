//! One node: drives the core with real sockets, disks and time.
