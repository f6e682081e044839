//! Connections between nodes.
//!
//! The [`Switchboard`] dials and accepts, off the core thread. A connection that has passed the handshake goes to the
//! [`Network`], on the core thread, or to a thread that copies a snapshot. Nothing is decoded before that.

mod bulk;
mod connection;
mod frame;
mod handshake;
mod injector;
mod inquiries;
mod link;
mod link_faults;
mod network;
#[cfg(test)]
mod network_tests;
mod snapshot;
mod sockets;
mod switchboard;
mod timeouts;
mod warm_up;
mod wire;

pub use bulk::Urgency;
pub use injector::Injector;
pub use link_faults::LinkFaults;
pub use network::{Arrival, Network};
pub use switchboard::Switchboard;
pub use wire::{Process, Wire};
