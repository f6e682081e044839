//! What the clients sent, and what became of it.

use std::fmt::{self, Display};
use std::time::Duration;

use crate::script::{Position, Request};
use crate::wire::{Reply, ServerError};

pub struct Record {
    pub request: Request,
    /// In order. Only a write with a request id has more than one.
    pub attempts: Vec<Attempt>,
    /// The number of an earlier, committed request whose id it was sent under. It must then be refused.
    pub reuses_id_of: Option<i64>,
}

pub struct Attempt {
    pub node: String,
    /// Unique in a run.
    pub connection: i64,
    /// Since the run began.
    pub began: Duration,
    pub ended: Duration,
    pub has_warning: bool,
    pub outcome: Outcome,
}

pub enum Outcome {
    /// It has no position if the connection was lost before the client could ask.
    Committed {
        position: Option<Position>,
        was_local: bool,
        replies: Vec<Reply>,
    },
    /// `55T05`: an earlier attempt committed.
    AlreadyCommitted(Position),
    Refused(ServerError),
    /// The client rolled it back, or lost the connection before it had sent the end.
    Abandoned,
    /// `40003`, or the connection was lost.
    Unknown,
}

impl Outcome {
    pub fn position(&self) -> Option<&Position> {
        match self {
            Self::Committed { position, .. } => position.as_ref(),
            Self::AlreadyCommitted(position) => Some(position),
            Self::Refused(_) | Self::Abandoned | Self::Unknown => None,
        }
    }

    pub fn may_have_taken_effect(&self) -> bool {
        matches!(self, Self::Committed { .. } | Self::Unknown)
    }

    pub fn name(&self) -> &str {
        match self {
            Self::Committed { .. } => "committed",
            Self::AlreadyCommitted(_) => "55T05",
            Self::Refused(error) => &error.code,
            Self::Abandoned => "abandoned",
            Self::Unknown => "unknown",
        }
    }
}

impl Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.request.fmt(formatter)?;
        for Attempt { node, began, ended, outcome, .. } in &self.attempts {
            write!(formatter, "\n    from {began:.3?} to {ended:.3?} at {node}: {}", outcome.name())?;
            if let Some(position) = outcome.position() {
                write!(formatter, " at {position}")?;
            }
            if let Outcome::Refused(error) = outcome {
                write!(formatter, " {}", error.message)?;
            }
        }
        Ok(())
    }
}
