//! What a read-only transaction demands of its position.

use std::time::Duration;

use tidemark_base::{Moment, Position, Workload};

use crate::Freshness;

#[derive(Clone, Copy, Debug)]
pub struct ReadRequest {
    /// When the transaction began.
    pub began: Moment,
    pub freshness: Freshness,
    /// The position of the connection's last transaction. The read goes below it only if a copy has stalled.
    pub previous: Position,
    /// Whose memory pool it draws on. Never [`Workload::Write`] for a role that may not write.
    pub workload: Workload,
}

impl ReadRequest {
    /// For a read of rows whose writer's time may have this `lead`. One that allows no lag asks that writer instead.
    pub(crate) fn allowing_for(self, lead: Duration) -> Self {
        Self { began: if self.freshness.wants_present() { self.began } else { self.began + lead }, ..self }
    }
}
