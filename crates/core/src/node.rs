use tidemark_base::Moment;

use crate::{DiskError, Input, LogIndex, Output, Setup, Status};

/// One node. After an error from any method it must be dropped.
pub struct Node;

#[allow(unused_variables)]
impl Node {
    pub fn start(setup: Setup) -> Result<Self, DiskError> {
        todo!()
    }

    pub fn handle(&mut self, now: Moment, input: Input) -> Result<(), DiskError> {
        todo!()
    }

    /// Does what the inputs so far and the time call for, and appends to `outputs` what the driver must do.
    pub fn poll(&mut self, now: Moment, outputs: &mut Vec<Output>) -> Result<(), DiskError> {
        todo!()
    }

    /// When to poll again if no input comes.
    pub fn wake_at(&self) -> Moment {
        todo!()
    }

    /// Whether a copy of another member's store, applied up to `applied`, should replace this node's.
    pub fn wants_snapshot(&self, applied: LogIndex) -> bool {
        todo!()
    }

    /// The last log entry whose effects `store` holds.
    pub fn applied_in(store: &dyn crate::Store) -> Result<LogIndex, DiskError> {
        todo!()
    }

    pub fn status(&self, now: Moment) -> Status {
        todo!()
    }
}
