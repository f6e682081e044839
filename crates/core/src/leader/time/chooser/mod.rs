//! Works out whether two lanes would pay, which tables should be late, and with which summaries.
//!
//! [`awaiting`] says which tables hold what bookings make, from the cluster file, the catalog and the samples. Their writes need not wait
//! for holders, unless they change a summary that [`steadiness`] names, and every site puts them in the late lane as soon as it knows of them ([`foresight`]).
//!
//! Only traffic says how often each transaction runs, which reads are of other sites' rows, and which writes
//! change what they use. So each leader samples its commits ([`sampler`]), and once a second sends the counts to the first
//! site in the order that answers ([`reporting`]). That one adds them up, works out how long writers would wait under each choice
//! ([`costs`]), and decides ([`decider`]). The choice spreads from site to site in their pings, and nothing waits for it.
//! It also says how long the late lane's phases are ([`stretch`]).

pub(in crate::leader) mod awaiting;
mod costs;
pub(in crate::leader) mod decider;
mod foresight;
pub(in crate::leader) mod reporting;
pub(in crate::leader) mod sampler;
mod steadiness;
pub(in crate::leader) mod stretch;
