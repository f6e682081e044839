//! The cluster file, and the planner that orders its sites.
//!
//! Every node plans for itself when it starts, so the same file must give the same plan on every machine.

mod address;
mod cluster;
mod parse;
mod planner;
mod write;

pub use address::{Address, NodeAddresses};
pub use cluster::{Cluster, Copies, Goal, Nodes, Site};
pub use parse::FileError;
pub use planner::{Effort, Explanation, Planned, plan, plan_with};
