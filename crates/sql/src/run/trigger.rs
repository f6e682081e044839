//! Fires triggers. Only the statement that writes a row does so. Copies get its writes, the triggers' among them, as rows.
//!
//! A `BEFORE` trigger is called as a function of its statement would be. An `AFTER` trigger waits among the notes of
//! [`super::references`] until the statement ends, in PostgreSQL's order: row by row, a row's triggers and foreign keys by name, and
//! what a cascade adds after all that.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use tidemark_base::TableId;
use tidemark_value::{Record, Value};

use super::Machine;
use super::memory::Held;
use super::references::Note;
use super::routine::Linkage;
use crate::catalog::Event;
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Firing, Triggers, Write, WriteKind};
use crate::{Group, scope};

/// In PostgreSQL a foreign key is a set of triggers, whose names begin so.
const NAME_OF_KEYS: &str = "RI_ConstraintTrigger_";

/// A call of an `AFTER` trigger that is due.
pub struct DueCall {
    firing: Arc<Firing>,
    /// A cascade's is of another plan than the one that runs by then.
    linkage: Linkage,
    table: TableId,
    /// `NEW` and `OLD`.
    rows: [Value; 2],
    transitions: Option<Rc<RefCell<Transitions>>>,
}

/// What a statement, with its cascades, has done in one way to one table.
#[derive(Default)]
pub struct Transitions {
    /// The new rows and the old, if a trigger wants them.
    rows: [Vec<Value>; 2],
    /// Once a trigger has been given them, later rows go to new tables.
    given: Option<[Value; 2]>,
    /// Whether the `BEFORE STATEMENT` triggers have fired for them.
    has_begun: bool,
}

/// Those of the statements under way, the innermost last.
#[derive(Default)]
pub struct TriggerState {
    all: Vec<(TableId, Event, Rc<RefCell<Transitions>>)>,
    /// Where those of the innermost statement start.
    first: usize,
    pub depth: usize,
}

impl TriggerState {
    fn of(&mut self, table: TableId, event: Event) -> Rc<RefCell<Transitions>> {
        let is_it = |it: &&(TableId, Event, Rc<RefCell<Transitions>>)| {
            (it.0, it.1) == (table, event) && it.2.borrow().given.is_none()
        };
        self.all[self.first..].iter().find(is_it).map(|it| it.2.clone()).unwrap_or_else(|| {
            self.all.push((table, event, Rc::default()));
            self.all[self.all.len() - 1].2.clone()
        })
    }

    /// Returns what [`Self::end_statement`] needs.
    #[inline]
    pub fn begin_statement(&mut self) -> usize {
        std::mem::replace(&mut self.first, self.all.len())
    }

    #[inline]
    pub fn end_statement(&mut self, outer: usize) {
        self.all.truncate(std::mem::replace(&mut self.first, outer));
    }
}

impl DueCall {
    pub fn footprint(&self) -> usize {
        size_of::<Self>() + self.rows.iter().map(Value::footprint).sum::<usize>()
    }

    /// As in PostgreSQL, a statement trigger that is due again fires only in the later place.
    pub fn replaces(&self, other: &Self) -> bool {
        let is_same = (self.table, self.firing.event, &self.firing.facts[0])
            == (other.table, other.firing.event, &other.firing.facts[0]);
        let is_for_same_rows =
            self.transitions.as_ref().zip(other.transitions.as_ref()).is_none_or(|(one, other)| Rc::ptr_eq(one, other));
        !self.firing.is_for_each_row && is_same && is_for_same_rows
    }

    fn precedes_keys(&self) -> bool {
        matches!(&self.firing.facts[0], Value::Text(name) if &**name < NAME_OF_KEYS)
    }

    pub fn is_for_statement(&self) -> bool {
        !self.firing.is_for_each_row
    }
}

impl Machine<'_> {
    /// None in a restore or a retirement, whose rows have fired theirs once.
    #[inline]
    pub fn triggers_of<'write>(&self, write: &'write Write) -> Option<&'write Triggers> {
        write.triggers.as_deref().filter(|_| !self.is_restoring())
    }

    pub fn trigger_depth(&self) -> Value {
        Value::Int(self.trigger_state.depth as i64 + i64::from(self.plan.is_for_triggers))
    }

    /// Fires the `BEFORE STATEMENT` triggers, unless they have for this statement's cascades or its other parts.
    #[inline(never)]
    pub fn begin_triggers(&mut self, write: &Write, triggers: &Triggers) -> Result {
        if self.share.is_some() && super::parts::sole_owner(write).is_none() && super::parts::has_whole_trigger(write) {
            let hint = "Run the statement at each site yourself, for the owners that it writes.";
            return Err(unsupported("a trigger on the whole statement under `tidemark each`", hint).into());
        }
        for event in events_of(write) {
            if !std::mem::replace(&mut self.trigger_state.of(write.table.id, event).borrow_mut().has_begun, true) {
                for firing in triggers.of(event, true, false) {
                    if self.passes(firing.condition.as_ref())?
                        && !self.fire(firing, self.linkage.clone(), Default::default())?.is_null()
                    {
                        return Err(fail(
                            sqlstate::TRIGGER_PROTOCOL_VIOLATED,
                            "BEFORE STATEMENT trigger cannot return a value",
                        )
                        .into());
                    }
                }
            }
        }
        Ok(())
    }

    /// Makes the `AFTER STATEMENT` triggers due.
    #[inline(never)]
    pub fn end_triggers(&mut self, write: &Write, triggers: &Triggers) -> Result {
        events_of(write).rev().try_for_each(|event| self.make_due(write, triggers, event, false, Default::default()))
    }

    /// Fires the `BEFORE` triggers for the row in the slots, which they may change. False if one has turned the row down.
    /// `old` is the row that an update replaces.
    #[inline(never)]
    pub fn before_row(&mut self, write: &Write, triggers: &Triggers, event: Event, old: &Value) -> Result<bool> {
        if triggers.of(event, true, true).next().is_none() {
            return Ok(true);
        }
        let row = self.row_as_value(write, triggers)?;
        let (mut new, old) = if event == Event::Delete { (Value::Null, row) } else { (row, old.clone()) };
        for firing in triggers.of(event, true, true) {
            if self.meets(triggers, firing, [&new, &old])? {
                // For each trigger anew, since the one before may have returned `OLD`.
                if let (Event::Update, Value::Record(record)) = (event, &mut new) {
                    for (at, _) in write.table.generations() {
                        let place = triggers.columns.iter().position(|&column| column == at);
                        place.into_iter().for_each(|place| *Arc::make_mut(record).field_mut(place) = Value::Null);
                    }
                }
                match self.fire(firing, self.linkage.clone(), [new, old.clone(), Value::Null, Value::Null])? {
                    Value::Null => return Ok(false),
                    returned => new = if event == Event::Delete { Value::Null } else { returned },
                }
            }
        }
        let Value::Record(new) = new else { return Ok(true) };
        for (&column, value) in triggers.columns.iter().zip(new.fields()) {
            if write.table.key.contains(&column) && self.slot(write.row + column) != value {
                self.require_free_key(write, column)?;
            }
            self.set(write.row + column, value.clone());
        }
        Ok(true)
    }

    /// For a column of the key that a trigger has changed.
    fn require_free_key(&self, write: &Write, column: usize) -> Result {
        let table = &write.table;
        if column == table.key[0] && self.share.is_some() {
            let hint = "Use a plain statement, at a site that writes both owners' rows.";
            return Err(unsupported("a trigger that sets the owner column under `tidemark each`", hint).into());
        }
        Ok(crate::compile::require_givable_id(table, column)?)
    }

    /// Makes the `AFTER` triggers due for the row in the slots. `old` is the row that an update replaces.
    /// The notes of its foreign keys are those from `first_note` on.
    #[inline(never)]
    pub fn after_row(
        &mut self,
        write: &Write,
        triggers: &Triggers,
        event: Event,
        old: Value,
        first_note: usize,
    ) -> Result {
        let has_transitions = triggers.firings.iter().any(|it| it.event == event && it.has_transitions);
        if !has_transitions && triggers.of(event, false, true).next().is_none() {
            return Ok(());
        }
        let row = self.row_as_value(write, triggers)?;
        let rows = if event == Event::Delete { [Value::Null, row] } else { [row, old] };
        if has_transitions {
            self.key_changes.hold(rows.iter().map(Value::footprint).sum())?;
            let transitions = self.trigger_state.of(write.table.id, event);
            for (all, row) in transitions.borrow_mut().rows.iter_mut().zip(&rows).filter(|(_, row)| !row.is_null()) {
                all.push(row.clone());
            }
        }
        let key_notes = self.key_changes.notes.len() - first_note;
        self.make_due(write, triggers, event, true, rows)?;
        let notes = &mut self.key_changes.notes[first_note..];
        let is_early = |note: &&Note| matches!(note, Note::Trigger(call) if call.precedes_keys());
        let early = notes[key_notes..].iter().take_while(is_early).count();
        notes[..key_notes + early].rotate_right(early);
        Ok(())
    }

    pub fn row_as_value(&mut self, write: &Write, triggers: &Triggers) -> Result<Value> {
        let values = Vec::from_iter(triggers.columns.iter().map(|column| self.slot(write.row + column).clone()));
        self.spend(8 + values.len())?;
        // A stored row may be larger than a value that a statement makes.
        Ok(Value::Record(Arc::new(Record { shape: triggers.shape.clone(), values })))
    }

    pub fn fire_due(&mut self, DueCall { firing, linkage, rows: [new, old], transitions, .. }: DueCall) -> Result {
        let [new_rows, old_rows] = transitions.map_or(Default::default(), |transitions| {
            let Transitions { rows, given, .. } = &mut *transitions.borrow_mut();
            given.get_or_insert_with(|| std::mem::take(rows).map(Value::from)).clone()
        });
        self.fire(&firing, linkage, [new, old, new_rows, old_rows]).map(drop)
    }

    fn make_due(
        &mut self,
        write: &Write,
        triggers: &Triggers,
        event: Event,
        is_for_each_row: bool,
        rows: [Value; 2],
    ) -> Result {
        for firing in triggers.of(event, false, is_for_each_row) {
            if self.meets(triggers, firing, rows.each_ref())? {
                let (table, linkage) = (write.table.id, self.linkage.clone());
                let transitions = firing.has_transitions.then(|| self.trigger_state.of(table, event));
                let call = DueCall { firing: firing.clone(), linkage, table, rows: rows.clone(), transitions };
                self.add_notes(vec![Note::Trigger(call)])?;
            }
        }
        Ok(())
    }

    fn meets(&mut self, triggers: &Triggers, firing: &Firing, [new, old]: [&Value; 2]) -> Result<bool> {
        let Some(condition) = &firing.condition else { return Ok(true) };
        self.set(triggers.new_row, new.clone());
        self.set(triggers.new_row + 1, old.clone());
        self.as_trigger(|machine| machine.is_true(condition))
    }

    fn fire(&mut self, firing: &Firing, linkage: Linkage, rows: [Value; crate::plan::TRIGGER_ROWS]) -> Result<Value> {
        let mut held = Held::new(self.memory);
        held.add_row(&rows[..2])?;
        let own = std::mem::replace(&mut self.linkage, linkage);
        self.trigger_state.depth += 1;
        let result = self.as_trigger(|machine| {
            machine.call_with(firing.callee, rows.into_iter().chain(firing.facts.iter().cloned()))
        });
        self.trigger_state.depth -= 1;
        self.linkage = own;
        result
    }

    /// A trigger runs under the session's scope, and with its statement's rights, even in a cascade. It guards its table, so no
    /// role but an administrator can keep rows from it by choosing a narrower scope than its own.
    fn as_trigger<T>(&mut self, run: impl FnOnce(&mut Self) -> T) -> T {
        // `NEW` and `OLD` have the true numbers of counters, so its other reads must have too.
        let (outer, rights) = ((self.scope, self.causes_rights, self.counting.take()), self.rights());
        self.causes_rights.take().into_iter().for_each(|rights| self.set_rights(rights));
        self.scope = scope::of_session(self.context.session.settings.as_deref());
        self.is_guarding |= self.level != Group::Administrator;
        let outcome = run(self);
        (self.scope, self.causes_rights, self.counting) = outer;
        self.set_rights(rights);
        outcome
    }
}

/// In the order of their `BEFORE STATEMENT` triggers.
fn events_of(write: &Write) -> impl DoubleEndedIterator<Item = Event> {
    let kind = &write.kind;
    let all = [
        (Event::Insert, matches!(kind, WriteKind::Insert(_))),
        (Event::Update, kind.change().is_some()),
        (Event::Delete, kind.deletes()),
    ];
    all.into_iter().filter_map(|(event, is_so)| is_so.then_some(event))
}
