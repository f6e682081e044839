//! Carries a request to the site that owns the rows which it writes, and its outcome back.
//!
//! The client's node keeps the request ([`outbound`]). It asks its leader, which pings the owner's site, who leads there, and
//! addresses the request to that one process for good: its **host**. The host submits it to its own gateway like any client's
//! ([`inbound`]). The sender's leader only passes letters on, so they take detours as its other messages do.
//!
//! - **It runs at most once.** Only its host takes it, and that remembers it for as long as it would take it.
//! - **An election at either site is only a delay**, since neither end has to lead once the request has set out.
//! - **A refusal is certain.** It is the host's, or else the last byte of the program was never sent.
//! - Otherwise, if the host falls silent, the outcome is unknown.
//!
//! What a forwarded program may write is decided as it runs (`run/forwarded.rs`), by the sender that its [`envelope`] names.

pub(crate) mod envelope;
mod inbound;
mod outbound;
mod transfer;

pub(crate) use self::inbound::Inbound;
pub(crate) use self::outbound::Outbound;
