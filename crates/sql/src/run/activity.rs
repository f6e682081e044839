//! Runs the views and functions on a site's connections and statements, with PostgreSQL's rights. See [`crate::activity`].

use std::collections::btree_map::{BTreeMap, Entry};
use std::sync::Arc;

use tidemark_base::TableId;
use tidemark_value::Value;

use super::Machine;
use super::generator::Offer;
use crate::activity::{Listing, Signal, Topic, cannot_signal, member_of};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::system::activity::{client_row, lock_rows, silent_node_row, statement_row};
use crate::{Group, Notice, Severity};

/// What it costs to make a row.
const ROW_UNITS: usize = 24;
const WARNING_BYTES: usize = 384;

impl<'run> Machine<'run> {
    pub fn activity_rows(&mut self, table: &str, offer: Offer<'_, 'run>) -> Result {
        let (topic, lacking) = match table {
            "pg_stat_statements" => (Topic::Statements, "statements"),
            _ => (Topic::Clients, "connections"),
        };
        let listing = self.listing(topic)?;
        for (_, node) in &listing.silent {
            let message = format!("{node} does not answer, so {table} lacks its {lacking}");
            self.spend(self.notices.len())?;
            if self.notices.iter().all(|notice| notice.fields.message != message) {
                self.warn_of_activity(message)?;
            }
        }
        if table == "pg_locks" {
            for mut row in listing.clients.iter().flat_map(lock_rows) {
                self.spend(ROW_UNITS)?;
                if !offer(self, &mut row)? {
                    break;
                }
            }
            return Ok(());
        }
        for statistics in &listing.statements {
            let Standing { role_oid, has_its_rights, .. } = self.standing_towards(&statistics.user, statistics.role)?;
            let mut row = statement_row(statistics, role_oid, has_its_rights || self.acts_as_administrator());
            if !offer(self, &mut row)? {
                return Ok(());
            }
        }
        let mut reads = BTreeMap::new();
        for client in &listing.clients {
            let read = client.wait.as_ref().and_then(|wait| wait.read.as_ref());
            if let Some(Entry::Vacant(place)) = read.map(|read| reads.entry(read)) {
                let words = crate::explain_wait(place.key(), self.access)?;
                place.insert(words);
            }
            let read = read.and_then(|read| reads[read].as_ref());
            let Standing { role_oid, has_its_rights, .. } = self.standing_towards(&client.user, client.role)?;
            let mut row = client_row(client, role_oid, has_its_rights || self.acts_as_administrator(), read);
            if !offer(self, &mut row)? {
                return Ok(());
            }
        }
        for (_, node) in listing.silent.iter().filter(|_| topic == Topic::Clients) {
            if !offer(self, &mut silent_node_row(node))? {
                break;
            }
        }
        Ok(())
    }

    pub fn blocking_processes(&mut self, number: i64) -> Result<Value> {
        let listing = self.listing(Topic::Clients)?;
        let waiter = u32::try_from(number).ok().and_then(|process_id| listing.find(process_id));
        let waiter = waiter.filter(|it| it.may_be_blocked());
        let mut blockers = Vec::new();
        for (waiter, other) in waiter.iter().flat_map(|waiter| listing.clients.iter().map(move |other| (waiter, other)))
        {
            self.spend(1 + other.locks.len() / 16)?;
            blockers.extend(waiter.is_blocked_by(other).then(|| Value::from(other.process_id)));
        }
        Ok(blockers.into())
    }

    /// NULL if the node does not know one of them yet.
    pub fn size_of(&mut self, parts: &[TableId]) -> Result<Value> {
        self.spend(ROW_UNITS + parts.len())?;
        if parts.is_empty() {
            return Ok(0.into());
        }
        let listing = self.listing(Topic::Sizes)?;
        Ok(parts.iter().map(|part| listing.sizes.get(part)).sum::<Option<u64>>().map(u64::cast_signed).into())
    }

    pub fn reset_statistics(&mut self) -> Result<Value> {
        if !self.acts_as_administrator() {
            let message = "permission denied for function pg_stat_statements_reset";
            return Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, message).into());
        }
        for (_, node) in &self.listing(Topic::Reset)?.silent {
            self.warn_of_activity(format!("{node} does not answer, so it may keep its statistics"))?;
        }
        Ok(Value::text(""))
    }

    /// True means that the connection was there when the statement listed them.
    pub fn signal(&mut self, number: i64, terminates: bool) -> Result<Value> {
        if self.rows_left == Some(0) {
            let hint = "Fetch all the rows at once, or put a LIMIT in the query.";
            return Err(unsupported("a signal in a row that may never be fetched", hint).into());
        }
        let (listing, process_id) = (self.listing(Topic::Clients)?, u32::try_from(number).unwrap_or_default());
        if let Some((_, node)) = listing.silent.iter().find(|(member, _)| Some(*member) == member_of(process_id)) {
            return Err(cannot_signal(node).into());
        }
        let Some(client) = listing.find(process_id) else {
            self.warn_of_activity(format!("PID {number} is not a PostgreSQL backend process"))?;
            return Ok(false.into());
        };
        let standing = self.standing_towards(&client.user, client.role)?;
        let refusal = match terminates {
            _ if self.acts_as_administrator() || standing.has_its_rights && !standing.is_administrator => {
                self.draws.iter_mut().for_each(|draws| draws.signal(Signal { process_id, terminates }));
                return Ok(true.into());
            }
            true if standing.is_administrator => "must be a superuser to terminate superuser process",
            false if standing.is_administrator => "must be a superuser to cancel superuser query",
            true => "must be a member of the role whose process is being terminated",
            false => "must be a member of the role whose query is being canceled",
        };
        Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, refusal).into())
    }

    /// If it has yet to be fetched, the error only ends this run.
    fn listing(&mut self, topic: Topic) -> Result<Arc<Listing>> {
        let listing = self.draws.as_mut().and_then(|draws| draws.listing(topic));
        Ok(listing.ok_or_else(|| unsupported("listing or signalling connections here", "Do that in a query."))?)
    }

    fn acts_as_administrator(&self) -> bool {
        self.level == Group::Administrator || self.is_in_definer
    }

    fn standing_towards(&mut self, user: &str, serial: Option<u32>) -> Result<Standing> {
        let (inspector, _, access) = self.inspector();
        let objects = inspector.objects(access)?;
        // A role of the same name may have replaced the client's.
        let theirs = objects.role_named(user).filter(|role| role.serial == serial);
        let own = objects.role_named(objects.caller.user());
        let standing = Standing {
            role_oid: theirs.map(|role| role.oid),
            is_administrator: theirs.is_some_and(|role| role.is_superuser || role.grantee.is_administrator()),
            has_its_rights: own.zip(serial).is_some_and(|(own, serial)| own.grantee.includes(serial)),
        };
        let units = ROW_UNITS + objects.roles.len() / 8;
        self.spend(units)?;
        Ok(standing)
    }

    fn warn_of_activity(&mut self, message: String) -> Result {
        self.notices_held.add(WARNING_BYTES)?;
        self.notices.push(Notice { severity: Severity::Warning, fields: fail(sqlstate::WARNING, message) });
        Ok(())
    }
}

/// A client's role, as the statement's own sees it.
struct Standing {
    role_oid: Option<u32>,
    is_administrator: bool,
    /// Whether the statement's role is that one, or inherits from it.
    has_its_rights: bool,
}
