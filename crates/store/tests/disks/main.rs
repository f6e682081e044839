//! Tests of a data folder through its public interface, against the disks in memory where they can say what is right.

mod bales;
mod crash;
mod damage;
mod folder;
mod log;
mod open_files;
mod scrub;
mod snapshot;
mod store;
mod support;
