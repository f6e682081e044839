//! What nodes say to each other and what a site's log carries, as plain data.
//!
//! These types are the protocol's formats. Their methods only measure them, cut them down and check that they are well
//! formed. What a node does about them is in `tidemark_core`, which this crate does not know.

pub mod bookmark;
pub mod change;
pub mod client;
pub mod compare;
pub mod conduct;
pub mod cover;
pub mod detour;
pub mod event;
pub mod forwarding;
pub mod message;
pub mod piece;
mod places;
pub mod promises;
pub mod records;
pub mod schema;
pub mod stream;
pub mod survey;
pub mod traffic;
pub mod witness;
