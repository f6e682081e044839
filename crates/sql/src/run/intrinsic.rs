//! Runs the built-in functions that need the store or the catalog, and shows a sequence as a table.

use std::sync::Arc;

use tidemark_base::{Format, LockKind, RowLock, Strength, TableId};
use tidemark_value::{ROW_BYTES_MAX, SqlError, Value, wire};

use super::Machine;
use super::expr::Values;
use super::generator::Offer;
use crate::advisory::LockCall;
use crate::catalog::{Block, Catalog, Counter, Privilege, Sequence, parse_name, written_name};
use crate::compile::{identity_sequence, writable_column};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Intrinsic, Operation};
use crate::role::Requirement;
use crate::setting::{ROW_SECURITY, changed};
use crate::{Group, Notice, Severity, drawing};

impl Machine<'_> {
    fn client_site_name(&self) -> &str {
        self.access.placement().site_name(self.access.client_site())
    }
}

impl<'run> Machine<'run> {
    fn exact_text(&mut self, value: &Value) -> Result<Value> {
        // The restore of format 12 reads no packed value, so it is given one only in place of a text that it would refuse.
        let slack = if self.access.format() >= Format::THIRTEEN { 1 << 20 } else { ROW_BYTES_MAX };
        self.made(wire::exact_text(value, slack).into())
    }

    #[inline(never)]
    pub fn intrinsic(&mut self, intrinsic: &Intrinsic) -> Result<Value> {
        let mut values = Values::new();
        self.values(&intrinsic.arguments, &mut values)?;
        self.spend(32)?;
        if values.iter().any(Value::is_null) && !matches!(intrinsic.operation, Operation::Notify { .. }) {
            return Ok(Value::Null);
        }
        let text = |index: usize| values[index].as_str().unwrap_or_default();
        let number = |index: usize| values.get(index).and_then(Value::as_int);
        let sequence = match intrinsic.operation {
            Operation::LocalSite => return Ok(Value::text(self.client_site_name())),
            Operation::NewRowId => return Ok(Value::Uuid(self.context.new_row_id())),
            Operation::ExactText => return self.exact_text(&values[0]),
            Operation::Pick(function) => {
                let sorted = values[0].as_array().unwrap_or_default();
                self.spend(sorted.len())?;
                return self.made(function.pick(sorted, values.get(1))?);
            }
            Operation::FeedCursor => return self.feed_cursor(&values[0], &values[1]),
            Operation::Lock(call) => return self.lock(call.with_key((number(0).unwrap_or_default(), number(1)))),
            Operation::LockTable(call, table) => {
                return self.lock_table(call.with_key((number(0).unwrap_or_default(), None)), table, text(1));
            }
            Operation::Notify { is_statement } => return self.notify(text(0), text(1), is_statement),
            Operation::Signal { terminates } => return self.signal(values[0].as_int().unwrap_or_default(), terminates),
            Operation::BlockingProcesses => return self.blocking_processes(values[0].as_int().unwrap_or_default()),
            Operation::ResetStatistics => return self.reset_statistics(),
            Operation::LastValue => return self.last_value(None),
            Operation::SerialSequence => return self.serial_sequence(text(0), text(1)),
            Operation::RestoreCrossings => {
                let owners = [2, 3].map(|index| values[index].as_array().unwrap_or_default());
                return self.restore_crossings(text(0), text(1), owners);
            }
            Operation::RestoreWrites => {
                let [keys, rows, positions] = [0, 1, 2].map(|index| values[index].as_array().unwrap_or_default());
                return crate::dump::last_writes::restore(keys, (rows, &values[3..]), positions, self.access);
            }
            Operation::TriggerDepth => return Ok(self.trigger_depth()),
            Operation::RestoresRows => return Ok(self.is_restoring_rows().into()),
            Operation::GatheredKeys => return crate::dump::last_writes::keys_after(&values[0], self.access),
            Operation::RestoreRequestIds => {
                let [ids, records] = [1, 2].map(|index| values[index].as_array().unwrap_or_default());
                return crate::dump::requests::restore(text(0), ids, records, self.access);
            }
            _ if let Some(sequence) = &intrinsic.sequence => self.require_current_code().map(|()| sequence.clone())?,
            _ => Arc::new(Catalog::new(self.access).sequence_written_as(text(0))?),
        };
        match (intrinsic.operation, &values[1..]) {
            (Operation::NextValue, _) if self.rows_left == Some(0) => {
                let hint = "Fetch all the rows at once, or put a LIMIT in the query.";
                Err(unsupported("nextval in a cursor, or beyond the row limit of a portal", hint).into())
            }
            (Operation::NextValue, _) => {
                if let Some(grantee) = self.grantee.filter(|_| !intrinsic.is_for_identity) {
                    grantee.check([&Requirement::new(
                        Privilege::Usage,
                        "sequence",
                        &sequence.name,
                        &sequence.grants,
                    )])?;
                }
                self.sequence_uses.note_draw(sequence.serial);
                Ok(drawing::next_value(&sequence, self.draws.as_deref_mut(), self.access)?.into())
            }
            (Operation::SetValue, [Value::Int(value), rest @ ..]) => {
                self.require_group("set a sequence")?;
                self.setvals += 1;
                self.effect_count += 1;
                let is_called = rest.first().and_then(Value::as_bool).unwrap_or(true);
                self.set_value(&sequence, Counter { value: *value, is_called })
            }
            (Operation::RestoreSequence, [sites, firsts, lasts, Value::Int(divided_through), counters @ ..]) => {
                let arrays = [sites, firsts, lasts].map(|array| array.as_array().unwrap_or_default());
                let counters = [0, 1, 2].map(|index| counters.get(index).and_then(Value::as_array).unwrap_or_default());
                self.restore_sequence(Arc::unwrap_or_clone(sequence), arrays, *divided_through, counters)
            }
            _ => self.last_value(Some(&sequence)),
        }
    }

    fn lock_table(&mut self, call: LockCall, table: TableId, name: &str) -> Result<Value> {
        if self.lock(call)? == Value::Bool(false) {
            let message = format!("could not obtain lock on relation \"{name}\"");
            return Err(fail(sqlstate::LOCK_NOT_AVAILABLE, message).into());
        }
        if let Some(draws) = self.draws.as_deref_mut().filter(|_| call.locks_out_lockers() && !table.is_temporary()) {
            draws.row_locks.add(self.call_number, RowLock::key_of_table(table), Strength::Update, LockKind::Table);
        }
        Ok(true.into())
    }

    fn notify(&mut self, channel: &str, payload: &str, is_statement: bool) -> Result<Value> {
        // It makes a commit at the leader, where a reader has no business.
        if self.level == Group::Reader {
            return Err(Group::Writer.denied().into());
        }
        if self.rows_left == Some(0) {
            let hint = "Fetch all the rows at once, or put a LIMIT in the query.";
            return Err(unsupported("pg_notify in a row that may never be fetched", hint).into());
        }
        self.effect_count += 1;
        self.spend(payload.len() / 8)?;
        crate::notifications::add(channel, payload, self.access)?;
        let pending = self.access.scratch().memory();
        self.access.hold(self.memory.get() + pending)?;
        Ok(if is_statement { true.into() } else { Value::VOID })
    }

    /// The one row of `SELECT * FROM sequence`, which shows this site's counter, except to `pg_dump`.
    pub fn sequence_state(&mut self, sequence: &Sequence, offer: Offer<'_, 'run>) -> Result {
        let mut counter = self.counter_in_row(sequence)?;
        if changed(self.context.session.settings.as_deref(), ROW_SECURITY) == Some("off") {
            counter = self.dumped_counter(sequence, counter)?;
        }
        offer(self, &mut [counter.value.into(), Value::Int(0), counter.is_called.into()]).map(drop)
    }

    /// Whether the listings of all sequences show its counter, which tells how much has been sold.
    pub fn may_list_counter(&self, sequence: &Sequence) -> bool {
        self.grantee
            .is_none_or(|it| [Privilege::Select, Privilege::Usage].iter().any(|&one| it.has(one, &sequence.grants)))
    }

    pub fn counter_in_row(&mut self, sequence: &Sequence) -> Result<Counter> {
        let next = sequence.undrawn(self.access.client_site(), None).first().map(|block| block.first);
        let unmoved = next.map_or(sequence.floor, |value| Counter { value, is_called: false });
        Ok(self.shown_counter(sequence)?.unwrap_or(unmoved))
    }

    /// The rows of `tidemark.sequence_blocks`: the values that this site may yet draw, and those that no site has yet.
    pub fn sequence_blocks(&mut self, offer: Offer<'_, 'run>) -> Result {
        let site = self.access.client_site();
        for sequence in Catalog::new(self.access).sequences()? {
            if !self.may_list_counter(&sequence) {
                continue;
            }
            let own = sequence.undrawn(site, self.shown_counter(&sequence)?);
            let (name, placement) = (Value::text(written_name(&sequence.name)), self.access.placement());
            let own = own.into_iter().map(|block| (Value::text(placement.site_name(site)), block));
            let unclaimed = sequence.unclaimed(placement).into_iter().map(|block| (Value::Null, block));
            for (holder, Block { first, last }) in Vec::from_iter(own.chain(unclaimed)) {
                if !offer(self, &mut [name.clone(), holder, first.into(), last.into()])? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    pub fn lock(&mut self, mut call: LockCall) -> Result<Value> {
        // Taking a lock, and each try at it, is a commit at the leader, where a reader has no business.
        if matches!(call, LockCall::Take { .. }) && self.level == Group::Reader {
            return Err(Group::Writer.denied().into());
        }
        // The two rules keep other sites' transactions apart from those that lock a table.
        if let LockCall::Take { lock, keeper, .. } = &mut call
            && lock.table_mode.is_none()
        {
            *keeper = crate::scope::keeper_of_locks(self.scope, self.access)?;
        }
        if self.rows_left == Some(0) {
            let hint = "Fetch all the rows at once, or put a LIMIT in the query.";
            return Err(unsupported("an advisory lock in a row that may never be fetched", hint).into());
        }
        self.effect_count += 1;
        // If it has yet to be made, the error only ends this run.
        let result = self.draws.as_mut().and_then(|draws| draws.lock_result(call));
        let (has_succeeded, ended) =
            result.ok_or_else(|| unsupported("an advisory lock here", "Take it in a query."))?;
        self.context.wait_until(ended);
        if let LockCall::Release(lock) = call
            && !has_succeeded
        {
            let mode = if lock.is_shared { "ShareLock" } else { "ExclusiveLock" };
            let fields = fail(sqlstate::WARNING, format!("you don't own a lock of type {mode}"));
            self.notices.push(Notice { severity: Severity::Warning, fields });
        }
        Ok(if call.returns_void() { Value::VOID } else { has_succeeded.into() })
    }

    fn shown_counter(&mut self, sequence: &Sequence) -> Result<Option<Counter>> {
        match self.draws.as_mut() {
            Some(draws) => draws.shown_counter(sequence, self.access),
            None => drawing::counter(sequence, self.access),
        }
    }

    fn last_value(&mut self, sequence: Option<&Sequence>) -> Result<Value> {
        self.sequence_uses.note_read(sequence.map(|it| it.serial));
        let value = self.draws.as_mut().map_or(Ok(None), |draws| draws.last_value(sequence))?;
        value.map(Value::Int).ok_or_else(|| {
            let what = sequence.map_or("lastval".to_owned(), |it| format!("currval of sequence \"{}\"", it.name));
            fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, format!("{what} is not yet defined in this session"))
                .into()
        })
    }

    fn set_value(&mut self, sequence: &Sequence, counter: Counter) -> Result<Value> {
        let (Sequence { name, min, max, .. }, value) = (sequence, counter.value);
        if !(*min..=*max).contains(&value) {
            let message = format!("setval: value {value} is out of bounds for sequence \"{name}\" ({min}..{max})");
            return Err(fail(sqlstate::NUMERIC_VALUE_OUT_OF_RANGE, message).into());
        }
        // The counter is the client's site's, which only that site may write.
        if self.access.client_site() != self.access.site() {
            return Err(crate::forwarded_setval().into());
        }
        crate::ddl::require_forward(sequence, counter, &mut Catalog::new(self.access))?;
        if let Some(draws) = self.draws.as_mut() {
            draws.check_not_overtaken(sequence, counter, self.access)?;
            draws.note_replaced(sequence, self.access)?;
        }
        drawing::set_value(sequence, counter, self.access)?;
        if let Some(draws) = self.draws.as_mut() {
            draws.forget_set_aside(sequence, self.access)?;
            draws.note_set(sequence, counter, self.access);
            if counter.is_called {
                draws.note(sequence, value, false);
            }
        }
        Ok(value.into())
    }

    /// Among the `counters`, the last without a site is the floor. Any before it are of sites that this cluster lacks.
    fn restore_sequence(
        &mut self,
        mut sequence: Sequence,
        arrays: [&[Value]; 3],
        divided_through: i64,
        [counter_sites, values, are_called]: [&[Value]; 3],
    ) -> Result<Value> {
        let ([sites, firsts, lasts], placement) = (arrays, self.access.placement());
        let mut undrawn = Vec::new();
        for ((site, first), last) in sites.iter().zip(firsts).zip(lasts) {
            let block = first.as_int().zip(last.as_int()).filter(|&(first, last)| !sequence.is_past(first, last));
            let (first, last) = block.ok_or_else(|| SqlError::invalid_parameter("a block must have a value"))?;
            undrawn.push((site.as_str().and_then(|name| placement.site_named(name)), Block { first, last }));
        }
        sequence.restore(&undrawn, divided_through, placement);
        let mut siteless = Vec::new();
        for ((site, value), is_called) in counter_sites.iter().zip(values).zip(are_called) {
            let counter = value.as_int().zip(is_called.as_bool());
            let (value, is_called) =
                counter.ok_or_else(|| SqlError::invalid_parameter("a counter must have a value"))?;
            match site.as_str().map(|name| placement.site_named(name)) {
                None => siteless.push(Counter { value, is_called }),
                Some(Some(site)) => sequence.restore_counter(site, Counter { value, is_called }),
                Some(None) => return Err(SqlError::invalid_parameter("a counter must be that of a site").into()),
            }
        }
        match siteless.pop() {
            Some(floor) => sequence.floor = floor,
            None => sequence.restore_drawn_values(),
        }
        if let Some(counter) = sequence.furthest(siteless) {
            sequence.restore_counter(Sequence::FORMER_SITES, counter);
        }
        self.spend(64 * sequence.blocks.len())?;
        Catalog::new(self.access).put_sequence(sequence)?;
        Ok(Value::VOID)
    }

    /// Completes [`crate::catalog::ForeignKey::crossings`]. An owner that this cluster lacks has no rows, and is passed over.
    fn restore_crossings(&mut self, table: &str, key: &str, [parents, children]: [&[Value]; 2]) -> Result<Value> {
        self.spend(16 * parents.len())?;
        let owner = |name: &Value| self.access.placement().owner_named(name.as_str()?);
        let pairs =
            Vec::from_iter(parents.iter().zip(children).filter_map(|(one, other)| owner(one).zip(owner(other))));
        let mut catalog = Catalog::new(self.access);
        let mut table = Arc::unwrap_or_clone(catalog.existing_table(&parse_name(table)?)?);
        let missing = || fail(sqlstate::UNDEFINED_OBJECT, format!("foreign key \"{key:.63}\" does not exist"));
        let key = table.foreign_keys.iter_mut().find(|it| it.name == key).ok_or_else(missing)?;
        key.complete_crossings(pairs);
        catalog.put_table(table)?;
        Ok(Value::VOID)
    }

    fn serial_sequence(&mut self, table: &str, column: &str) -> Result<Value> {
        let name = parse_name(table)?;
        let located = Catalog::new(self.access).locate(&name)?;
        if located.as_deref().is_some_and(crate::catalog::is_temporary) {
            self.require_own_rights()?;
        }
        let mut catalog = Catalog::new(self.access);
        let is_other = located.map(|found| catalog.table(&found)).transpose()?.map(|it| it.is_none());
        if is_other.unwrap_or_else(|| crate::system::find_table(&name).is_some()) {
            return Ok(Value::Null);
        }
        let table = catalog.existing_table(&name)?;
        let at = writable_column(&table, column)?;
        let first = catalog.sequences_of_column(&table.name, at)?.into_iter().next();
        let owned = identity_sequence(&table, at, self.access)?.or(first);
        Ok(owned.map_or(Value::Null, |sequence| Value::text(written_name(&sequence.name))))
    }
}
