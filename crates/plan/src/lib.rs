//! The cluster file, and the planner that orders its sites.
//!
//! Every node plans for itself when it starts, so the same file must give the same plan on every machine: the
//! searches use integers, their own generator and a budget of steps, never of time.
//!
//! `parse` makes a [`Cluster`], and `graph` its copy graph. `fewest` orders the sites for the fewest backedges, and
//! `anneal` improves that order by its `score`. For a running cluster, `revise` prefers the order in force.
//! `routes` then lays the tree, and `stops` orders the sites' turns. The rest is for people: an
//! [`Explanation`] of who waits for whom, as a `report` or a `picture`, and the `difference` between two plans.

mod anneal;
mod backup;
mod cluster;
mod difference;
mod explanation;
mod feeds;
mod fewest;
mod graph;
mod parse;
mod picture;
mod planner;
mod random;
mod report;
mod revise;
mod routes;
mod score;
mod stops;
mod uncopied;
mod write;

pub use backup::Restored;
pub use cluster::{Cluster, Copies, Goal, Nodes, Site};
pub use difference::describe_change;
pub use explanation::{Backedge, Explanation, Outage};
pub use parse::FileError;
pub use planner::{Effort, Planned, plan, plan_with, revised_order};
pub use tidemark_base::{Address, NodeAddresses};
