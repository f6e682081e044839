//! The read rule and the write rule on three sites, checked in every order in which things can happen.
//!
//! The model has the core's positions, marks, fences and streams under the core's names, and none of its policy: any
//! clock may move at any time, and a fence may be asked for, postponed or lifted at any time. So a site that is lost is
//! one that takes no more steps, leaving it behind is any step of another's clock, and a new policy needs no new check.
//!
//! Readers take no steps either. After each step the model notes the newest position at which the read rule would let
//! each site read each key, and the one safety property is that no write below that position is missing there, then or
//! later. That judges every read that a writer, a follower on an older view or a read-only transaction could have made.
//!
//! This is the model of one lane, with uncommitted entries. [`lanes`] has the second lane, summaries and reseeding,
//! [`schema`] the deciding of changes to the schema, [`fences`] their place in the order, [`change`] a change of placement,
//! [`witnesses`] the reading of a lost site's rows, [`fresh`] the third rule, and [`ids`] request ids.
//!
//! Raft is taken as given, and ranges, relays and collection are left to the simulator.
//!
//! ```text
//! cargo run --release -p tidemark-model --example explore -- cycle
//! ```

pub mod change;
pub mod fences;
pub mod fresh;
mod frontier;
pub mod ids;
pub mod lanes;
mod placement;
mod properties;
mod scenario;
pub mod schema;
mod steps;
pub mod witnesses;
mod world;

pub use properties::READS_ARE_EXACT;
pub use scenario::{Mistake, Scenario};
