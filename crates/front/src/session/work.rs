//! The statements of an open transaction.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use tidemark_base::Position;
use tidemark_core::{ReadRequest, Snapshot};
use tidemark_value::{Result, Timestamp};

use super::Session;
use super::compute::Look;
use super::pending::{Pending, Style};
use super::place::Place;
use crate::memory::Share;
use tidemark_executor::{Call, Input, Program, Read, Statement};

/// What noting a call costs, beyond the messages that made it.
const CALL_OVERHEAD_BYTES: usize = 192;

pub struct Work {
    pub program: Program,
    pub request: ReadRequest,
    /// `tidemark.at`, at the first call.
    pub at: Option<Position>,
    /// The `statement_timeout` at the latest call.
    pub timeout: Option<Duration>,
    /// The calls before this one have been answered from the snapshot.
    pub answered: usize,
    /// Whether a later call is known to be able to write.
    pub can_write: bool,
    /// Those later calls that have not been described, so that nobody knows yet.
    pub undescribed: Vec<Arc<Statement>>,
    /// The size of the later calls.
    pub unanswered_bytes: usize,
    /// The calls that are DDL, which later statements must be described under.
    pub schema_changes: Vec<Call>,
    pub open: Option<Box<Open>>,
    /// Once it has queued for rows.
    pub place: Option<Place>,
    /// What to run first, if this is a retry: see [`super::setback`].
    pub setback: Option<Box<Program>>,
}

/// What a transaction needs once the client has asked for an answer before its end.
pub struct Open {
    pub snapshot: Snapshot,
    /// For the snapshot's writes.
    pub share: Share,
    /// The snapshot has been emptied, so the answered calls must run again.
    pub must_replay: bool,
    /// Some run was too long for the session's own thread, so a replay would be too.
    pub is_long: bool,
    /// It has written or used FOR UPDATE, so only the leader can commit it.
    pub needs_leader: bool,
    /// By answered call, for the first few.
    pub reads: Vec<Vec<Read>>,
}

impl Work {
    pub fn unanswered(&self) -> &[Call] {
        &self.program.calls[self.answered..]
    }

    /// Has the next run begin with the first call, at `position` or later.
    pub fn restart_from(&mut self, position: Position) {
        self.request.previous = position;
        if let Some(open) = &mut self.open {
            (open.snapshot, open.must_replay) = (Snapshot::new(self.request, true), true);
        }
    }

    /// Whether the answered calls have written or used FOR UPDATE.
    pub fn has_needed_leader(&self) -> bool {
        self.open.as_ref().is_some_and(|open| open.needs_leader)
    }

    /// Whether the unanswered calls are too long to parse on the session's own thread.
    pub fn is_long(&self) -> bool {
        self.unanswered_bytes > Look::INLINE_BYTES_MAX
    }
}

impl Session {
    /// Notes a call, and leaves a gap for its answer. `can_write` is known if the statement has been described.
    pub(super) fn note_call(
        &mut self,
        statement: Arc<Statement>,
        input: Input,
        can_write: Option<bool>,
        style: Style,
    ) -> Result<()> {
        self.hold(CALL_OVERHEAD_BYTES)?;
        let read_only = *self.read_only.insert(self.is_read_only());
        let mut work = self.work.take().unwrap_or_else(|| self.begin_work(&statement));
        let read_only = read_only || work.at.is_some();
        (work.request.freshness, work.timeout) = (self.settings.freshness, self.settings.statement_timeout);
        match can_write {
            _ if read_only => {}
            Some(can_write) => work.can_write |= can_write,
            None => work.undescribed.push(statement.clone()),
        }
        let call = Call { read_only, ..Call::new(statement, input) };
        work.unanswered_bytes += call.bytes();
        if call.statement.changes_schema() {
            work.schema_changes.push(call.clone());
        }
        work.program.calls.push(call);
        self.work = Some(work);
        self.leave_gap(Pending::answer(style));
        Ok(())
    }

    pub(super) fn read_request(&self) -> ReadRequest {
        ReadRequest {
            began: self.now(),
            freshness: Default::default(),
            previous: self.floor,
            workload: tidemark_base::Workload::Read,
        }
    }

    fn begin_work(&mut self, first: &Statement) -> Box<Work> {
        let wall = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let program = Program {
            now: Timestamp::from_unix_micros(wall.as_micros() as i64),
            seed: rand::random(),
            identity: self.identity.clone(),
            calls: Vec::with_capacity(1),
            request_id: self.settings.take_request_id(),
            repeatable: false,
            commit: false,
        };
        Box::new(Work {
            program,
            request: self.read_request(),
            at: self.settings.at,
            timeout: None,
            answered: 0,
            can_write: false,
            undescribed: Vec::new(),
            unanswered_bytes: 0,
            schema_changes: Vec::new(),
            open: None,
            place: None,
            setback: self.setback.take().and_then(|setback| setback.for_retry(first, self.now())),
        })
    }
}
