//! The connections of a site, as `pg_stat_activity` shows them and `pg_cancel_backend` and `pg_terminate_backend` reach them.
//!
//! No run asks a node anything. It gives its session an [`Errand`], as it asks for [values](crate::Draws), and every later run of
//! the statement is told what came of it. So a replay answers the same, and no signal is sent twice.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::{Access, TableId, adapter};
use tidemark_value::{Inet, Timestamp};

use crate::advisory::Lock;
use crate::catalog::Catalog;
use crate::error::{Result, SqlError, fail, sqlstate};
use crate::statistics::Statistics;

/// A process id ends in the number of its node, so no two nodes of a site give out the same.
const NODE_NUMBERS: u32 = 10;

/// What a site's nodes can be asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
#[cbor(index_only)]
pub enum Topic {
    #[n(0)]
    Clients,
    #[n(1)]
    Statements,
    /// They forget their statements, and list nothing.
    #[n(2)]
    Reset,
    /// Only the client's own node is asked.
    #[n(3)]
    Sizes,
}

/// All that a site's nodes say of one [`Topic`]. The run hides what its role may not see.
#[derive(Debug, Default, Encode, Decode)]
pub struct Listing {
    /// In the order of their process ids.
    #[n(0)]
    pub clients: Vec<Client>,
    /// The members that did not answer, with their names.
    #[n(1)]
    pub silent: Vec<(u8, String)>,
    #[cbor(n(2), default)]
    pub statements: Vec<Statistics>,
    /// The bytes of each table and index.
    #[cbor(n(3), default)]
    pub sizes: BTreeMap<TableId, u64>,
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
    /// The advisory locks that it holds.
    #[cbor(n(14), default)]
    pub locks: Vec<Lock>,
    #[n(15)]
    pub awaited_lock: Option<Lock>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct WaitEvent {
    #[n(0)]
    pub kind: String,
    #[n(1)]
    pub name: String,
    #[n(2)]
    pub sites: Vec<String>,
    #[n(3)]
    pub read: Option<tidemark_base::WaitedRead>,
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
    // Number 0 is not to be used again.
    #[n(2)]
    List(#[n(0)] Topic),
    /// The run has checked its role's right to send these.
    #[n(1)]
    Send(#[n(0)] BTreeSet<Signal>),
}

/// What a session has done for one statement.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct ErrandsDone {
    // Number 0 is not to be used again.
    #[n(1)]
    pub sent: BTreeSet<Signal>,
    #[n(2)]
    pub listings: BTreeMap<Topic, Listed>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct Listed(#[cbor(n(0), with = "adapter")] pub Arc<Listing>);

impl Client {
    pub fn may_be_blocked(&self) -> bool {
        self.wait.as_ref().is_some_and(|wait| matches!(&*wait.name, "advisory" | "site" | "LongWriteQueue"))
    }

    /// As far as that is known: the queue for a hot row does not say who is ahead.
    pub fn is_blocked_by(&self, other: &Self) -> bool {
        let conflicts =
            |wanted: Lock| other.locks.iter().any(|it| it.key == wanted.key && !(it.is_shared && wanted.is_shared));
        let waits = [self, other].map(|client| client.wait.as_ref().map_or("", |wait| &wait.name));
        let is_behind_write =
            matches!(waits, ["site", "LongWriteAlone"] | ["LongWriteQueue", "LongWrite" | "LongWriteAlone"]);
        self.process_id != other.process_id && (self.awaited_lock.is_some_and(conflicts) || is_behind_write)
    }
}

impl Listing {
    pub fn find(&self, process_id: u32) -> Option<&Client> {
        self.clients.binary_search_by_key(&process_id, |client| client.process_id).ok().map(|at| &self.clients[at])
    }

    /// Roughly the memory that it takes, with the short names.
    pub fn footprint(&self) -> usize {
        let clients =
            self.clients.iter().map(|it| 2 * size_of::<Client>() + it.query.len() + size_of_val(&it.locks[..]));
        clients.chain(self.statements.iter().map(Statistics::footprint)).sum::<usize>() + 32 * self.sizes.len()
    }
}

/// Every table and index.
pub fn stored_ids(access: &mut dyn Access) -> Result<Vec<TableId>> {
    let tables = Catalog::new(access).tables()?;
    Ok(tables.iter().flat_map(|table| table.indexes.iter().map(|index| index.id).chain([table.id])).collect())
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
