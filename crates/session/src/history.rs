//! What a connection's earlier transactions mean for its later ones.

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Placement, Position};
use tidemark_executor::Statement;

use crate::errors;
use crate::transaction::{Cause, Receipt};

/// The settings that describe the last committed transaction.
pub const RECEIPT_SETTINGS: [&str; 3] = ["tidemark.position", "tidemark.lag_ms", "tidemark.waited_for"];

/// A read that is this far behind has most likely met a stalled copy, and will meet it again.
const STALLED_LAG_MIN: Duration = Duration::from_millis(500);
const STALLED_STATEMENTS_MAX: usize = 32;

pub struct History {
    /// The highest position that the client has seen anything of. No read goes below it unless a copy has stalled.
    newest_seen: Position,
    last_commit: Option<Receipt>,
    /// Statements that a stalled copy sent back to before a change of their columns, and to which position. The client
    /// is told to prepare such a statement again, which helps only if it is then described at that position.
    stalled_statements: Vec<(Arc<Statement>, Position)>,
}

impl History {
    pub fn new(newest_seen: Position) -> Self {
        Self { newest_seen, last_commit: None, stalled_statements: Vec::new() }
    }

    pub fn newest_seen(&self) -> Position {
        self.newest_seen
    }

    pub fn note_seen(&mut self, position: Position) {
        self.newest_seen = self.newest_seen.max(position);
    }

    pub fn note_commit(&mut self, receipt: Receipt) {
        self.last_commit = Some(receipt);
    }

    /// `receipt` is that of the run that failed, if it got as far as one.
    pub fn note_failure(&mut self, cause: Cause, receipt: Option<&Receipt>) {
        match (cause, receipt) {
            (Cause::AlreadyCommitted(_) | Cause::RequestIdUsed(_), Some(receipt)) => self.note_commit(receipt.clone()),
            (Cause::StaleStatement(statement, _), Some(receipt)) => {
                self.stalled_statements.retain(|(other, _)| other.text != statement.text);
                if receipt.lag >= STALLED_LAG_MIN {
                    self.stalled_statements.insert(0, (statement, receipt.position));
                    self.stalled_statements.truncate(STALLED_STATEMENTS_MAX);
                }
            }
            _ => {}
        }
    }

    /// The old position at which the statement with this text last ran, if it did not fit the schema there.
    pub fn stalled_position(&self, text: &str) -> Option<Position> {
        self.stalled_statements.iter().find(|(statement, _)| statement.text == text).map(|&(_, position)| position)
    }

    /// The value of one of the [`RECEIPT_SETTINGS`].
    pub fn show(&self, name: &str, placement: &Placement) -> Option<String> {
        let last = self.last_commit.as_ref();
        Some(match name {
            "tidemark.position" => last.map(|last| last.position.to_string()).unwrap_or_default(),
            "tidemark.lag_ms" => last.map_or(0, |last| errors::milliseconds(last.lag)).to_string(),
            "tidemark.waited_for" => {
                let sites = last.into_iter().flat_map(|last| &last.waited_for);
                sites.map(|&site| placement.site_name(site)).collect::<Vec<_>>().join(",")
            }
            _ => return None,
        })
    }
}
