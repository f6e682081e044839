//! The commands of a replication connection, but for the streaming itself, which is in [`sending`].
//!
//! Any node of a site serves any of its slots. It reads its own view, on a reader's thread, and asks of the leader only a small
//! write now and then. So a consumer, however slow or far behind, holds nothing that a booking needs.

mod sending;

use std::sync::Arc;
use std::time::Duration;

use tidemark_base::{Access, Position, Stop, Tick, Workload, encoding};
use tidemark_core::{Attempt, Budget, Freshness, Outcome, ReadRequest, Refusal, Snapshot, Step, View};
use tidemark_executor::{Call, End, Identity, Input, Program, Report, Statement, catch_panic, grantee_of, rights_of};
use tidemark_sql::replication::{
    Lsn, PLUGIN, ReplicationCommand, Slot, SlotWrite, SnapshotUse, is_quiet_at, survey_for_new_slot,
};
use tidemark_sql::setting::{AT, SCOPE};
use tidemark_sql::{Column, DATABASE_NAME, Error, Grantee};
use tidemark_value::{Result, SqlError, Type, Value, sqlstate};

use super::{Failure, Session};
use crate::block::BlockStatus;
use crate::protocol::reply::{self, Formats};
use crate::{Cancelled, Host, Interruption, errors, request_for};

/// How long a command waits for a copy, or for its site to have a leader.
const PATIENCE: Duration = Duration::from_secs(20);
const PAUSE: Duration = Duration::from_millis(20);

/// What came of a read in the background.
enum Read<T> {
    Done(T, Position),
    /// Worth another try. This is the refusal to give if there is no time for that.
    NotYet(Refusal),
    Refused(Refusal),
    Failed(SqlError),
}

/// What a thread needs in order to read for a consumer.
struct Reader<'a> {
    view: &'a View,
    now: tidemark_base::Moment,
    request: ReadRequest,
    budget: Budget<'a>,
    identity: Option<&'a Identity>,
}

impl<H: Host> Session<H> {
    /// False if `text` is SQL.
    pub(super) async fn replication_command(&mut self, text: &str) -> Result<bool, Failure> {
        let Some(command) = ReplicationCommand::parse(text) else { return Ok(false) };
        self.block.check_accepts(&tidemark_sql::Command::Engine)?;
        let command = command?;
        let uses_snapshot = matches!(command, ReplicationCommand::CreateSlot { snapshot: SnapshotUse::Use, .. });
        if self.block.transaction.is_some() || uses_snapshot != (self.block.status == BlockStatus::Explicit) {
            let message = "a replication command cannot run inside a transaction block, \
                           except that one with SNAPSHOT 'use' must be the first in its block";
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message).into());
        }
        // As with any other statement, the snapshot that it has exported ends here.
        self.exported = None;
        let tag = match command {
            ReplicationCommand::IdentifySystem => self.identify_system().await.map(|()| "IDENTIFY_SYSTEM")?,
            ReplicationCommand::CreateSlot { name, snapshot } => {
                self.create_slot(name, snapshot).await.map(|()| "CREATE_REPLICATION_SLOT")?
            }
            ReplicationCommand::DropSlot { name, waits } => {
                self.drop_slot(name, waits).await.map(|()| "DROP_REPLICATION_SLOT")?
            }
            ReplicationCommand::Start(start) => self.start_replication(start).await.map(|()| "START_REPLICATION")?,
        };
        reply::command_complete(&mut self.replies.output, tag);
        Ok(true)
    }

    /// `SET TRANSACTION SNAPSHOT`. The transaction sees just the rows whose later changes the slot sends.
    pub(super) async fn import_snapshot(&mut self, name: &str) -> Result<()> {
        self.require_block("SET TRANSACTION SNAPSHOT")?;
        if self.block.transaction.is_some() {
            let message = "SET TRANSACTION SNAPSHOT must be called before any query";
            return Err(SqlError::new(sqlstate::ACTIVE_SQL_TRANSACTION, message));
        }
        let invalid = |_| SqlError::invalid_parameter(format!("invalid snapshot identifier: \"{name:.63}\""));
        let position = name.parse::<Position>().map_err(invalid)?;
        self.exported = self.pin(position);
        // It is read by the copies that the site has now, and the slot goes by those that it began with.
        let present = Freshness { max_lag: Some(Duration::ZERO), after: None };
        let check = move |_: Option<&Grantee>, access: &mut dyn Access| Slot::require_copies_of(position, access);
        self.read_patiently_as(None, present, check).await?;
        self.settings.set(AT, Some(name), true)?;
        self.settings.set(SCOPE, Some("held"), true)
    }

    async fn identify_system(&mut self) -> Result<()> {
        let (_, position) = self.read_patiently(Freshness::default(), |_, _| Ok(())).await?;
        let row = [
            Value::text((1 + u32::from(self.runner.location.site.0)).to_string()),
            Value::Int(1),
            Value::text(Lsn::reading(position.tick).to_string()),
            Value::text(DATABASE_NAME),
        ];
        self.write_result(["systemid", "timeline", "xlogpos", "dbname"], row);
        Ok(())
    }

    async fn create_slot(&mut self, name: String, snapshot: SnapshotUse) -> Result<()> {
        // A subscriber that has seen a table in a publication must get a snapshot from after it was added.
        let (found, floor) = self.find_slot(&name).await?;
        found.map_or(Ok(()), |_| Err(Slot::exists(&name)))?;
        let (began, after) = (self.host().now(), Some(Position::end_of(Tick(floor.tick.0 + 1))));
        let (slot, holdings, pin) = loop {
            let survey = |_: Option<&Grantee>, access: &mut dyn Access| survey_for_new_slot(access);
            let ((feeds, holdings, history), at) =
                self.read_patiently(Freshness { max_lag: None, after }, survey).await?;
            // A tick in which something commits may be a busy one, and the one before it hardly is.
            let tick = at.tick.previous();
            let pin = self.pin(Position::end_of(tick));
            let is_quiet = move |_: Option<&Grantee>, access: &mut dyn Access| is_quiet_at(tick, &feeds, access);
            if pin.is_some() && self.read_patiently(Freshness { max_lag: None, after: Some(at) }, is_quiet).await?.0 {
                let (stamp, confirmed, publications) = (self.host().random(), Lsn::end_of(tick), Vec::new());
                let slot = Slot {
                    stamp,
                    history,
                    began: tick,
                    confirmed,
                    restart: tick,
                    offered: at,
                    publications,
                    sender: None,
                };
                break (slot, holdings, pin);
            } else if self.host().now().since(began) > PATIENCE {
                return Err(errors::timed_out());
            }
            self.pause(PAUSE).await?;
        };
        let (confirmed, snapshot_name) = (slot.confirmed, Position::end_of(slot.began).to_string());
        let (again, first) = (Slot { stamp: self.host().random(), ..slot.clone() }, slot.stamp);
        let stamps = [first, again.stamp];
        let write = |expected, slot, holdings| SlotWrite { name: name.clone(), expected, slot, holdings };
        let make = async {
            self.write_slot(write(None, Some(slot), Some(holdings))).await?;
            // With very many tables that write went in pieces, among which the site does not look for holds.
            self.write_slot(write(Some(first), Some(again), None)).await?;
            match snapshot {
                SnapshotUse::Export => self.exported = pin,
                SnapshotUse::Use => self.import_snapshot(&snapshot_name).await?,
                SnapshotUse::Nothing => {}
            }
            Ok(())
        };
        if let Err(error) = make.await {
            // A client that is told of an error drops no slot, and one that is left would hold the feeds.
            for stamp in stamps {
                self.host().submit_and_forget(request_for(&program_of(write(Some(stamp), None, None))));
            }
            return Err(error);
        }
        let exported = if snapshot == SnapshotUse::Export { Value::text(snapshot_name) } else { Value::Null };
        let row = [Value::text(name), Value::text(confirmed.to_string()), exported, Value::text(PLUGIN)];
        self.write_result(["slot_name", "consistent_point", "snapshot_name", "output_plugin"], row);
        Ok(())
    }

    async fn drop_slot(&mut self, name: String, waits: bool) -> Result<()> {
        loop {
            let dropped = match self.await_free_slot(&name).await {
                Ok(slot) => {
                    self.write_slot(SlotWrite {
                        name: name.clone(),
                        expected: Some(slot.stamp),
                        slot: None,
                        holdings: None,
                    })
                    .await
                }
                Err(error) => Err(error),
            };
            if !waits || dropped.as_ref().err().is_none_or(|error| error.code != sqlstate::OBJECT_IN_USE) {
                return dropped;
            }
        }
    }

    /// Waits for as long as it takes to tell a sender that has died from one that lives.
    async fn await_free_slot(&mut self, name: &str) -> Result<Slot> {
        let (began, mut first_stamp) = (self.host().now(), None);
        loop {
            let (slot, position) = self.find_slot(name).await?;
            let slot = slot.ok_or_else(|| Slot::missing(name))?;
            let is_unchanged = *first_stamp.get_or_insert(slot.stamp) == slot.stamp;
            match self.host().now().since(began) > Slot::TERM {
                _ if !slot.is_active(position.tick) => return Ok(slot),
                true if is_unchanged => return Ok(slot),
                true => return Err(slot.in_use(name)),
                false => self.pause(5 * PAUSE).await?,
            }
        }
    }

    /// As it is at some time after this call.
    async fn find_slot(&mut self, name: &str) -> Result<(Option<Slot>, Position)> {
        let (name, present) = (name.to_owned(), Freshness { max_lag: Some(Duration::ZERO), after: None });
        self.read_patiently(present, move |_, access| Slot::find(&name, access)).await
    }

    /// The node makes the write as its own, so the role need not be one that may write.
    async fn write_slot(&mut self, write: SlotWrite) -> Result<()> {
        let (program, began) = (program_of(write), self.host().now());
        loop {
            let request = tidemark_core::Request { timeout: Some(PATIENCE), ..request_for(&program) };
            let submission = self.host().submit(request).await;
            match submission.outcome {
                Outcome::Finished(finished) => {
                    return match encoding::decode(&finished.answer) {
                        Ok(Report { end: End::Done, .. }) => Ok(()),
                        Ok(Report { end: End::Failed(error), .. }) => Err(error),
                        _ => Err(errors::internal("the leader's answer about a slot cannot be read")),
                    };
                }
                _ if submission.was_cancelled => return Err(errors::cancelled()),
                _ if self.host().now().since(began) < PATIENCE => self.pause(5 * PAUSE).await?,
                Outcome::Refused(refusal) => return Err(self.runner.explain_refusal(&refusal)),
                Outcome::Unknown => return Err(errors::outcome_unknown()),
            }
        }
    }

    async fn read_patiently<T: Send + 'static>(
        &mut self,
        freshness: Freshness,
        read: impl Fn(Option<&Grantee>, &mut dyn Access) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<(T, Position)> {
        self.read_patiently_as(self.runner.identity.clone(), freshness, read).await
    }

    async fn read_patiently_as<T: Send + 'static>(
        &mut self,
        identity: Option<Arc<Identity>>,
        freshness: Freshness,
        read: impl Fn(Option<&Grantee>, &mut dyn Access) -> Result<T, Error> + Send + Sync + 'static,
    ) -> Result<(T, Position)> {
        let (began, read) = (self.host().now(), Arc::new(read));
        loop {
            let (read, identity) = (read.clone(), identity.clone());
            let attempt = move |reader: &Reader| {
                let request = ReadRequest { began, freshness, ..reader.request };
                Reader { request, identity: identity.as_deref(), ..*reader }.read(&*read)
            };
            match self.in_background(attempt).await? {
                Read::Done(value, position) => return Ok((value, position)),
                Read::NotYet(_) if self.host().now().since(began) < PATIENCE => self.pause(PAUSE).await?,
                Read::NotYet(refusal) | Read::Refused(refusal) => return Err(self.runner.explain_refusal(&refusal)),
                Read::Failed(error) => return Err(error),
            }
        }
    }

    async fn in_background<T: Send + 'static>(
        &mut self,
        work: impl FnOnce(&Reader) -> T + Send + 'static,
    ) -> Result<T> {
        let (identity, sender) = (self.runner.identity.clone(), self.runner.sender);
        let work = move |view: Option<Arc<View>>, now, budget: Budget| {
            let (freshness, previous, workload) = (Freshness::default(), Position::MIN, Workload::Read);
            let request = ReadRequest { began: now, freshness, previous, workload };
            let budget = Budget { sender, ..budget };
            Some(work(&Reader { view: view.as_deref()?, now, request, budget, identity: identity.as_deref() }))
        };
        match self.host().run_in_background(Workload::Read, Duration::from_secs(3600), work).await {
            Ok(done) => done.ok_or_else(errors::catching_up),
            Err(Interruption::Cancelled) => Err(errors::cancelled()),
            Err(Interruption::TimedOut) => Err(errors::timed_out()),
            Err(Interruption::Panicked) => Err(errors::internal("the changes could not be decoded")),
        }
    }

    /// Keeps the rows at `position` on this node, if it has them.
    fn pin(&mut self, position: Position) -> Option<Box<Snapshot>> {
        let (view, now) = (self.host().view()?, self.host().now());
        let mut snapshot = Box::new(Snapshot::exactly_at(position, now));
        let budget = Budget { units: 1, interrupted: &|| false, sender: None };
        matches!(snapshot.run(&view, now, budget, &mut |_| Ok(())), Step::Done(())).then_some(snapshot)
    }

    async fn pause(&mut self, time: Duration) -> Result<()> {
        self.host().sleep(time).await.map_err(|Cancelled| errors::cancelled())
    }

    fn write_result(&mut self, names: [&str; 4], row: [Value; 4]) {
        let column =
            |(name, value): (&&str, &Value)| Column::new(*name, value.as_int().map_or(Type::Text, |_| Type::Int4));
        let columns = Vec::from_iter(names.iter().zip(&row).map(column));
        reply::row_description(&mut self.replies.output, &columns, &Formats::Text);
        reply::data_row(&mut self.replies.output, &row, &columns, &Formats::Text);
    }
}

impl Reader<'_> {
    /// The role's right to replicate is checked in each read, and `read` is given what it must check tables against.
    fn read<T>(&self, read: impl Fn(Option<&Grantee>, &mut dyn Access) -> Result<T, Error>) -> Read<T> {
        let checked = |access: &mut dyn Access| {
            let rights = rights_of(self.identity, access)?;
            if self.identity.map(|it| it.role(access)).transpose()?.flatten().is_some_and(|role| !role.may_replicate())
            {
                let error = SqlError::new(sqlstate::INSUFFICIENT_PRIVILEGE, "permission denied to use replication");
                return Err(error.with_hint("That takes a role with REPLICATION.").into());
            }
            read(grantee_of(self.identity, rights, access)?.as_ref(), access)
        };
        let mut run = |access: &mut dyn Access| Error::apart(catch_panic(|| checked(access)));
        match self.view.read(self.now, self.request, self.budget, &mut run) {
            Attempt::Answered(answer) => {
                answer.value.map_or_else(Read::Failed, |value| Read::Done(value, answer.position))
            }
            Attempt::Wait(refusal, _) | Attempt::Refused(refusal @ Refusal::Stopped(Stop::OutOfMemory)) => {
                Read::NotYet(refusal)
            }
            Attempt::Refused(refusal) => Read::Refused(refusal),
        }
    }
}

fn program_of(write: SlotWrite) -> Program {
    Program::of(Call::new(Statement::plain(""), Input::Slot(Box::new(write))))
}
