//! Learns from the traffic whether two lanes would pay, which tables should be late, and with which summaries.
//!
//! The compiler says what each read uses, but only traffic says which reads are of other sites' rows, and which writes
//! change what they use. So each leader samples its commits ([`sampler`]), and once a second sends the counts to the first
//! site in the order. That one adds them up, works out how long writers would wait under each choice ([`costs`]), and
//! decides ([`decider`]). The choice spreads from site to site in their pings.
//!
//! The same samples, with the catalog and the cluster file, say which tables' writes need not wait for holders ([`lateness`]).
//!
//! Nothing waits for any of this. While the first site is away, the choice stays as it is.

mod costs;
pub(in crate::leader) mod decider;
pub(in crate::leader) mod lateness;
pub(in crate::leader) mod sampler;
