//! The two rules with a late lane: two clocks, three marks, summaries, and a row that moves between the lanes.
//!
//! It follows `core/src/rules.rs`, `core/src/site/notices.rs` and `core/src/site/frontier.rs`, under the same names. As in
//! the one-lane model there is no policy, and readers take no steps. Three more things keep it small:
//!
//! - **One row, and no values.** A write is known only by the least [`Detail`] in which it shows. A read is wrong if it
//!   lacks an earlier write that shows in the detail that it uses.
//! - **A write is the last step.** No rule depends on what was written before. And whatever a holder can do while an
//!   update is on its way, it can also do just before that update is made.
//! - **Notices and marks arrive at once, and only grants take time.** A holder's clock moves freely, so a late notice looks
//!   to its writer like a prompt one with a late grant. The holder still reads after every prefix of the stream.
//!
//! Entries commit as they are proposed. What a failover loses is in the one-lane model.

mod promises;
mod scenario;
mod steps;
mod world;

pub use promises::Detail;
pub use scenario::{Mistake, Scenario};
