//! Stock tools, ORMs and drivers that know nothing of Tidemark, against real nodes.

mod booking_desk;
mod many_drivers;
mod moving;
mod postgres;
mod psql;
mod quick_starts;
mod replication;
#[path = "../support/mod.rs"]
mod support;
mod transhipment;
