//! A simulated client: it sends one request after another, and records what it is told.

use std::collections::{BTreeSet, VecDeque};

use tidemark_base::{NodeId, Position, SiteId};
use tidemark_core::Ticket;
use tidemark_session::protocol::Frame;

use super::host::SimulatedSession;
use super::request::{Attempt, Exchange, Request, Told};
use super::wire::{self, Reply};

/// The command tags that are not answers to a request's own statements.
const SESSION_TAGS: [&str; 5] = ["BEGIN", "COMMIT", "ROLLBACK", "SET", "RESET"];

pub struct Client {
    pub site: SiteId,
    pub is_reader: bool,
    pub connection: Option<Connection>,
    /// The request that it is sending, if an attempt is under way.
    pub sending: Option<Sending>,
    /// The request that it will send next, if that has been decided, and the node to send it to if that has.
    pub next: Option<(usize, Option<NodeId>)>,
}

pub struct Connection {
    /// Tells it from the client's earlier ones, whose events may still come.
    pub number: u64,
    pub node: NodeId,
    pub session: SimulatedSession,
    /// Of the request that its session is waiting for.
    pub ticket: Option<Ticket>,
    pub prepared: BTreeSet<String>,
    pub last_position: Position,
}

pub struct Sending {
    pub request: usize,
    pub rolls_back: bool,
    pub unsent: VecDeque<Exchange>,
    /// Whether the exchange under way ends the transaction.
    pub is_ending: bool,
    pub rows: Vec<String>,
}

impl Sending {
    /// The messages to send next, unless the attempt is over.
    pub fn next_exchange(&mut self, request: &Request) -> Option<Vec<Frame>> {
        let Exchange { frames, ends_transaction, is_written_back } = self.unsent.pop_front()?;
        self.is_ending = ends_transaction;
        Some(if is_written_back { request.write_back(&request.attempts.last()?.answers) } else { frames })
    }

    /// Takes note of a reply in the record of the `attempt`. Returns whether the exchange is over.
    pub fn receive(&mut self, reply: Reply, attempt: &mut Attempt) -> bool {
        match reply {
            Reply::Row(row) => self.rows.push(row),
            Reply::Complete(tag) if tag == "SHOW" => {
                let position = self.rows.pop().and_then(|row| row.trim_matches(['[', ']']).parse().ok());
                attempt.told = Told::Committed(Some(position.expect("a commit has a position")));
            }
            Reply::Complete(tag) if SESSION_TAGS.contains(&tag.as_str()) => {}
            Reply::Complete(tag) => {
                attempt.answers.push(self.rows.drain(..).chain([tag]).collect::<Vec<_>>().join(" "))
            }
            Reply::Error { code, message } => attempt.told = Told::Error { code, message },
            Reply::Warning(message) if message.ends_with("skipping") => {}
            Reply::Warning(message) => attempt.warnings.push(message),
            Reply::Other => {}
            Reply::Ready(is_idle) => {
                match attempt.told {
                    Told::Error { .. } => {
                        let rollback = Exchange {
                            frames: vec![wire::query("ROLLBACK")],
                            ends_transaction: false,
                            is_written_back: false,
                        };
                        self.unsent = (!is_idle).then_some(rollback).into_iter().collect();
                    }
                    _ if self.is_ending && self.rolls_back => {
                        (attempt.told, self.unsent) = (Told::RolledBack, VecDeque::new())
                    }
                    _ if self.is_ending => attempt.told = Told::Committed(None),
                    _ => {}
                }
                return true;
            }
        }
        false
    }
}
