//! An open-loop load generator for the freight workload.
