//! The connections of a site, as `pg_stat_activity` shows them and `pg_cancel_backend` and `pg_terminate_backend` reach them.
//!
//! No run asks a node anything. It gives its session an [`Errand`], as it asks for [values](crate::Draws), and every later run of
//! the statement is told what came of it. So a replay answers the same, and no signal is sent twice.

use std::collections::BTreeSet;
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::adapter;
use tidemark_value::{Inet, Timestamp};

use crate::error::{SqlError, fail, sqlstate};

/// A process id ends in the number of its node, so no two nodes of a site give out the same.
const NODE_NUMBERS: u32 = 10;

/// Every connection of a site. The run hides what its role may not see.
#[derive(Debug, Default, Encode, Decode)]
pub struct Listing {
    /// In the order of their process ids.
    #[n(0)]
    pub clients: Vec<Client>,
    /// The members that did not answer, with their names.
    #[n(1)]
    pub silent: Vec<(u8, String)>,
}

/// One connection, in the terms of `pg_stat_activity`.
#[derive(Debug, Encode, Decode)]
pub struct Client {
    #[n(0)]
    pub process_id: u32,
    #[n(1)]
    pub node: String,
    #[n(2)]
    pub user: String,
    /// The serial of its role. None is the founder.
    #[n(3)]
    pub role: Option<u32>,
    #[n(4)]
    pub application: String,
    #[n(5)]
    pub address: Inet,
    #[n(6)]
    pub logged_in: Timestamp,
    #[n(7)]
    pub transaction_began: Option<Timestamp>,
    #[n(8)]
    pub query_began: Option<Timestamp>,
    #[n(9)]
    pub state_changed: Timestamp,
    #[n(10)]
    pub state: String,
    #[n(11)]
    pub wait: Option<WaitEvent>,
    #[n(12)]
    pub query: String,
    #[n(13)]
    pub port: u16,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct WaitEvent {
    #[n(0)]
    pub kind: String,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub sites: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Signal {
    #[n(0)]
    pub process_id: u32,
    /// Whether it ends the connection, and not only its statement.
    #[n(1)]
    pub terminates: bool,
}

/// What a statement asks of its session.
#[derive(Debug, Encode, Decode)]
pub enum Errand {
    #[n(0)]
    List,
    /// The run has checked its role's right to send these.
    #[n(1)]
    Send(#[n(0)] BTreeSet<Signal>),
}

/// What a session has done for one statement.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct ErrandsDone {
    #[cbor(n(0), with = "adapter")]
    pub listing: Arc<Listing>,
    #[n(1)]
    pub sent: BTreeSet<Signal>,
}

impl Listing {
    pub fn find(&self, process_id: u32) -> Option<&Client> {
        self.clients.binary_search_by_key(&process_id, |client| client.process_id).ok().map(|at| &self.clients[at])
    }

    /// Roughly the memory that it takes, with the short names.
    pub fn footprint(&self) -> usize {
        self.clients.iter().map(|client| 2 * size_of::<Client>() + client.query.len()).sum()
    }
}

/// A positive `integer`, as clients expect.
pub fn process_id(member: u8, random: u32) -> u32 {
    (1 + random % (i32::MAX as u32 / NODE_NUMBERS - 1)) * NODE_NUMBERS + u32::from(member) + 1
}

/// The member of the site that gives out this id.
pub fn member_of(process_id: u32) -> Option<u8> {
    ((process_id % NODE_NUMBERS) as u8).checked_sub(1)
}

pub fn cannot_signal(node: &str) -> SqlError {
    fail(sqlstate::SITE_UNREACHABLE, format!("cannot signal a connection of {node}, which does not answer"))
        .with_hint("If that node still runs, connect to it and try there.")
}
