//! Enforces foreign keys.
//!
//! A write only notes what it does to the keys. When its statement ends, each note leads to a check or an action, and the
//! writes of an action add notes to the same queue, so a cascade of any depth needs no recursion.
//!
//! Checks are ordinary reads, so the protocol orders an insert of a child and a delete of its parent like any two
//! transactions that read what the other writes. A deferred check is tried at once all the same. If it passes, only a later
//! write can break it, and that makes its own check. If not, it waits in the transaction's scratch until COMMIT.
//! For the same reason, a statement that has many notes checks its further children as it goes, and notes only those that fail.
//! It does not if it may write their parents too, since an action would then mend a child whose check should fail first.

use super::rule::TrialCheck;
use super::trigger::DueCall;
use crate::catalog::Event;
use std::cell::Cell;
use std::collections::{BTreeMap, HashSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, OwnerId, TableId, encoding};
use tidemark_value::Value;

use super::{Held, Machine};
use crate::catalog::{self, Catalog, Deferral, ReferentialAction, Table, name_beside};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::plan::{Reference, References, Write};
use crate::syntax::tree::Name;

/// In the transaction's scratch: a check that has been deferred, and what SET CONSTRAINTS has said of a name or of all.
const DEFERRED: u8 = b'd';
const MODE: u8 = b'm';
/// Likewise. Before the serial of a table, it says that its rows were only copied there. Before a key, that one has since been written.
const COPIED: &[u8] = b"copied";
/// Likewise, before the first serial of a table in which the type of a column has changed.
const RETYPED: &[u8] = b"retyped";

/// From this many notes on, children are checked at once.
const NOTES_MAX: usize = 256;
/// A child that fails such a check is checked again at the end, and both reads count. So a key that fails this often is left until then.
const MISSES_MAX: usize = 16;
/// From this many on, a child whose key is deferred takes no note, even if it has no parent yet.
const DEFERRED_NOTES_MAX: usize = 200_000;
/// The same, in what the statement holds.
const DEFERRED_BYTES_MAX: usize = 64 << 20;
const NOTED_BYTES_MAX: usize = 4 << 20;
const FOUND_MAX: usize = 1 << 15;
const FOUND_BYTES_MAX: usize = 64;

/// Keys' values, each after the address of its key and its child's owner.
type Children = HashSet<(usize, OwnerId, Vec<Value>)>;

/// The notes of the statements under way, the innermost last.
pub struct KeyChanges<'run> {
    pub notes: Vec<Note>,
    held: Held<'run>,
    /// Some of the values that have been found to have a parent.
    found: Option<Children>,
    /// Those keys, so that their addresses are not used again, each with how often it has found no parent.
    found_for: Vec<(Arc<Reference>, usize)>,
    /// Likewise, some that the statement has noted or deferred, and their size.
    noted: Option<(Children, usize)>,
    /// Once a parent has been written, nothing is taken to be found still.
    has_written_parent: bool,
    /// The keys whose parents a statement may yet write.
    unsteady: Vec<Arc<Reference>>,
    /// How many statements are working through their notes.
    queues: usize,
}

impl<'run> KeyChanges<'run> {
    pub fn new(memory: &'run Cell<usize>) -> Self {
        Self {
            notes: Vec::new(),
            held: Held::new(memory),
            found: None,
            found_for: Vec::new(),
            noted: None,
            has_written_parent: false,
            unsteady: Vec::new(),
            queues: 0,
        }
    }

    /// Drops the notes from number `first` on, whose writes have been undone.
    pub fn forget_from(&mut self, first: usize) {
        self.notes.truncate(first);
        (self.found, self.noted) = (None, None);
    }

    /// For what its triggers keep until the end.
    pub fn hold(&mut self, bytes: usize) -> Result {
        Ok(self.held.add(bytes)?)
    }

    /// Says that `write` is part of the statement, before that notes its children.
    pub fn expect(&mut self, write: &Write) {
        for reference in write.references.iter().flat_map(|references| &references.inbound) {
            if self.is_steady(reference) {
                self.unsteady.push(reference.clone());
            }
        }
    }

    /// Whether the same child's check is waiting already. If that passes, only a later write can break it, and makes its own.
    fn is_repeat(&mut self, KeyChange { reference, owner, values, .. }: &KeyChange) -> bool {
        let (noted, bytes) = self.noted.get_or_insert_default();
        if *bytes > NOTED_BYTES_MAX {
            (*noted, *bytes) = Default::default();
        }
        let is_new = noted.insert((Arc::as_ptr(reference).addr(), *owner, values.clone()));
        *bytes += if is_new { size_of::<KeyChange>() + values.iter().map(Value::footprint).sum::<usize>() } else { 0 };
        !is_new
    }

    fn is_steady(&self, reference: &Reference) -> bool {
        !self.unsteady.iter().any(|it| it.child.id == reference.child.id && it.key.name == reference.key.name)
    }
}

/// What is left for the end of a statement.
pub enum Note {
    Key(KeyChange),
    Trigger(DueCall),
    Trial(TrialCheck),
}

pub struct KeyChange {
    reference: Arc<Reference>,
    /// Of the row that was written, and the key's values in it: the new ones in a child, and the old ones in a parent.
    owner: OwnerId,
    values: Vec<Value>,
    kind: Kind,
}

enum Kind {
    ChildWritten,
    /// It keeps a `NOT VALID` key, and it is not known whether PostgreSQL would check that. See [`Earlier::Rewritten`].
    ChildKeptAfterRewrite,
    ParentDeleted,
    ParentUpdated(Vec<Value>),
}

/// Who wrote the row that an UPDATE replaces.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Earlier {
    Committed,
    Own,
    /// Its own transaction, if PostgreSQL would have rewritten the table for the DDL that it has run.
    Rewritten,
}

/// That an owner has no child with these values, unless they have a parent.
#[derive(Encode, Decode)]
struct DeferredCheck {
    #[n(0)]
    child: String,
    #[n(1)]
    name: String,
    #[n(2)]
    owner: OwnerId,
    #[n(3)]
    values: Vec<Value>,
    #[n(4)]
    is_for_parent: bool,
    /// The parent or the child, whichever was written.
    #[n(5)]
    written: String,
}

/// A row's key and values.
pub type Written<'row> = (&'row [u8], &'row [Value]);

impl<'run> Machine<'run> {
    /// Notes that the row in the slots is being deleted from `key`.
    #[inline]
    pub fn note_deleted(&mut self, write: &Write, key: &[u8]) -> Result {
        if !write.table.rules_on_trial.is_empty() {
            self.try_kept_keys(write, key, None)?;
        }
        let first_note = self.key_changes.notes.len();
        if let Some(references) = &write.references {
            let changes = key_changes(references, Some((key, self.row(write))), None, Earlier::Committed)?;
            self.add_key_changes(changes)?;
        }
        self.triggers_of(write)
            .map_or(Ok(()), |triggers| self.after_row(write, triggers, Event::Delete, Value::Null, first_note))
    }

    /// Notes that the row in the slots is being written at `key`, in place of any `old` one.
    #[inline]
    pub fn note_written(&mut self, write: &Write, old: Option<Written>, key: &[u8]) -> Result {
        if !write.table.rules_on_trial.is_empty() {
            self.try_rules(write, old, key)?;
        }
        let Some(references) = &write.references else { return Ok(()) };
        self.key_changes.expect(write);
        let has_invalid_key = references.outbound.iter().any(|it| !it.key.is_valid);
        let earlier = old.filter(|_| has_invalid_key).map_or(Earlier::Committed, |(key, _)| self.earlier(write, key));
        let changes = key_changes(references, old, Some((key, self.row(write))), earlier)?;
        self.add_key_changes(changes)
    }

    fn earlier(&mut self, write: &Write, key: &[u8]) -> Earlier {
        let table = &write.table;
        if self.access.has_scratch() && self.access.scratch().get(&retyped_key(table)).is_some() {
            Earlier::Rewritten
        } else if is_copied(table.id, self.access) {
            let is_written = self.access.scratch().get(&[COPIED, key].concat()).is_some();
            if is_written { Earlier::Own } else { Earlier::Committed }
        } else if table.is_new() && table.first_serial.is_some() {
            Earlier::Rewritten
        } else if self.access.has_written(key) {
            Earlier::Own
        } else {
            Earlier::Committed
        }
    }

    /// Must precede each put. See [`note_copied`].
    #[inline]
    pub fn note_put(&mut self, key: &[u8]) {
        if is_copied(Fragment::of(key).table, self.access) {
            self.access.scratch().set([COPIED, key].concat().into(), Some(Bytes::new()));
        }
    }

    pub fn add_notes(&mut self, notes: Vec<Note>) -> Result {
        for note in notes {
            match note {
                Note::Key(change) => self.add_key_changes([change])?,
                Note::Trial(check) => {
                    self.key_changes.held.add(check.footprint())?;
                    self.key_changes.notes.push(Note::Trial(check));
                }
                Note::Trigger(call) => {
                    self.key_changes.held.add(call.footprint())?;
                    // It may write a parent before a later child is checked.
                    self.key_changes.has_written_parent = true;
                    self.key_changes.notes.push(Note::Trigger(call));
                }
            }
        }
        Ok(())
    }

    fn add_key_changes(&mut self, changes: impl IntoIterator<Item = KeyChange>) -> Result {
        for change in changes {
            if self.is_restoring_rows() && self.is_left_to_acceptance(&change) {
                continue;
            }
            self.key_changes.has_written_parent |= matches!(change.kind, Kind::ParentDeleted | Kind::ParentUpdated(_));
            let is_early = self.key_changes.notes.len() >= NOTES_MAX && !self.key_changes.has_written_parent;
            if is_early
                && matches!(change.kind, Kind::ChildWritten)
                && self.key_changes.is_steady(&change.reference)
                && self.has_parent_already(&change)?
            {
                continue;
            }
            let values = change.values.iter().map(Value::footprint).sum::<usize>();
            if self.key_changes.notes.len() >= NOTES_MAX && matches!(change.kind, Kind::ChildWritten) {
                self.spend(8 + values / 16)?;
                // A function's statement must fail by itself, and not leave that to its caller's note.
                if self.call_depth == 0 && self.key_changes.is_repeat(&change) {
                    continue;
                }
                let is_full =
                    self.key_changes.notes.len() >= DEFERRED_NOTES_MAX || self.memory.get() >= DEFERRED_BYTES_MAX;
                if is_early && is_full && self.is_deferred(&change.reference) {
                    self.check_child(&change.reference, change.owner, change.values)?;
                    continue;
                }
            }
            self.key_changes.held.add(size_of::<KeyChange>() + 2 * values)?;
            self.key_changes.notes.push(Note::Key(change));
        }
        Ok(())
    }

    /// Many children often have one parent, which is then looked for once.
    fn has_parent_already(&mut self, KeyChange { reference, owner, values, .. }: &KeyChange) -> Result<bool> {
        let keys = &mut self.key_changes.found_for;
        let at = keys.iter().position(|(known, _)| Arc::ptr_eq(known, reference)).unwrap_or_else(|| {
            keys.push((reference.clone(), 0));
            keys.len() - 1
        });
        if keys[at].1 >= MISSES_MAX {
            return Ok(false);
        }
        let sought = (Arc::as_ptr(reference).addr(), *owner, values.clone());
        self.spend(16)?;
        if self.key_changes.found.as_ref().is_some_and(|found| found.contains(&sought)) {
            return Ok(true);
        }
        let has_parent = self.has_parent(reference, *owner, values)?;
        let found = self.key_changes.found.get_or_insert_default();
        if has_parent
            && found.len() < FOUND_MAX
            && values.iter().map(Value::footprint).sum::<usize>() <= FOUND_BYTES_MAX
        {
            found.insert(sought);
        }
        self.key_changes.found_for[at].1 += usize::from(!has_parent);
        Ok(has_parent)
    }

    /// Deals with the notes from number `first` on.
    #[inline(never)]
    pub fn enforce_references(&mut self, first: usize) -> Result {
        let mut queue = VecDeque::new();
        self.take_notes(first, &mut queue)?;
        // A trigger's statements end before the rest of the queue, which they must not count as dealt with.
        self.key_changes.queues += 1;
        let outcome = self.work_through(first, queue);
        self.key_changes.queues -= 1;
        if first == 0 && self.key_changes.queues == 0 {
            self.key_changes.held = Held::new(self.memory);
        }
        outcome
    }

    fn take_notes(&mut self, first: usize, queue: &mut VecDeque<Note>) -> Result {
        self.key_changes.noted = None;
        for note in in_safe_order(self.key_changes.notes.drain(first..).collect())? {
            if let Note::Trigger(call) = &note
                && call.is_for_statement()
            {
                self.spend(queue.len() / 8)?;
                // The one that it replaces is the last of its kind, so most often near the end.
                let earlier = queue.iter().rposition(|it| matches!(it, Note::Trigger(other) if call.replaces(other)));
                earlier.into_iter().for_each(|at| drop(queue.remove(at)));
            }
            queue.push_back(note);
        }
        Ok(())
    }

    fn work_through(&mut self, first: usize, mut queue: VecDeque<Note>) -> Result {
        while let Some(note) = queue.pop_front() {
            let KeyChange { reference, owner, values, kind } = match note {
                Note::Key(change) => change,
                Note::Trial(check) => {
                    self.make_trial_check(check)?;
                    continue;
                }
                Note::Trigger(call) => {
                    self.fire_due(call)?;
                    continue;
                }
            };
            let rules = reference.key.rules;
            let (action, new) = match &kind {
                Kind::ChildWritten => {
                    self.check_child(&reference, owner, values)?;
                    continue;
                }
                Kind::ChildKeptAfterRewrite if self.has_parent(&reference, owner, &values)? => continue,
                Kind::ChildKeptAfterRewrite => {
                    let what = "updating a row that breaks a NOT VALID foreign key, after this change of its table";
                    return Err(unsupported(what, "Commit the ALTER TABLE first, or mend the key.").into());
                }
                Kind::ParentDeleted => (rules.on_delete, &[][..]),
                // The row has moved to another owner, with the same key.
                Kind::ParentUpdated(new) if new.iter().zip(&values).all(|(new, old)| is_identical(new, old)) => {
                    (ReferentialAction::NoAction, &new[..])
                }
                Kind::ParentUpdated(new) => (rules.on_update, &new[..]),
            };
            for child_owner in reference.child_owners(owner, self.access)? {
                self.act(&reference, action, child_owner, &values, new)?;
                self.take_notes(first, &mut queue)?;
            }
        }
        Ok(())
    }

    /// `SET CONSTRAINTS`. No names means `ALL`.
    pub fn set_constraints(&mut self, written: &[Name], is_deferred: bool) -> Result {
        let (mut catalog, mut names) = (Catalog::new(self.access), Vec::new());
        let tables = if written.is_empty() { vec![] } else { catalog.tables()? };
        for written in written {
            let (name, mut candidates) = (&written.name, catalog.candidates(written).into_iter());
            let is_in = |table: &Table, full: &String| name_beside(&table.name, name) == *full;
            let has_it = |table: &Table| table.constraint_names().any(|other| other == name);
            let Some(full) = candidates.find(|full| tables.iter().any(|table| is_in(table, full) && has_it(table)))
            else {
                return Err(fail(sqlstate::UNDEFINED_OBJECT, format!("constraint \"{name}\" does not exist")).into());
            };
            let mut keys = tables.iter().filter(|table| is_in(table, &full)).flat_map(|table| &table.foreign_keys);
            if is_deferred && !keys.any(|key| key.name == *name && key.rules.deferral != Deferral::NotDeferrable) {
                return Err(
                    fail(sqlstate::WRONG_OBJECT_TYPE, format!("constraint \"{name}\" is not deferrable")).into()
                );
            }
            names.push(full);
        }
        let (scratch, mode) = (self.access.scratch(), Some(Bytes::from(vec![u8::from(is_deferred)])));
        if names.is_empty() {
            let earlier: Vec<_> = scratch.with_prefix(&[MODE]).map(|(key, _)| key.clone()).collect();
            earlier.into_iter().for_each(|key| scratch.set(key, None));
            scratch.set(mode_key(""), mode.clone());
        }
        names.iter().for_each(|name| scratch.set(mode_key(name), mode.clone()));
        if is_deferred { Ok(()) } else { self.check_deferred(&names) }
    }

    /// Makes the deferred checks of the constraints that have these names, with their schemas, or of all if none is named.
    fn check_deferred(&mut self, names: &[String]) -> Result {
        let mut last: Option<Reference> = None;
        for (key, check) in deferred_checks(self.access)? {
            if !names.is_empty() && !names.contains(&name_beside(&check.child, &check.name)) {
                continue;
            }
            self.access.scratch().set(key, None);
            if last.as_ref().is_none_or(|last| last.child.name != check.child || last.key.name != check.name) {
                last = Catalog::new(self.access).reference(&check.child, &check.name)?;
            }
            if let Some(reference) = &last
                && !self.has_parent(reference, check.owner, &check.values)?
            {
                self.require_no_child(reference, check.owner, &check.values, check.is_for_parent)?;
            }
        }
        Ok(())
    }

    /// For the children that `owner` has of a parent whose key was `values`, and is now `new` unless that is empty.
    fn act(
        &mut self,
        reference: &Reference,
        action: ReferentialAction,
        owner: OwnerId,
        values: &[Value],
        new: &[Value],
    ) -> Result {
        if action == ReferentialAction::Restrict {
            return self.require_no_child(reference, owner, values, true);
        }
        if action != ReferentialAction::NoAction {
            let (text, types) = reference.action(action, new.is_empty());
            let parameters = [&self.parameters(values, owner), new].concat();
            self.run_inner(&text, &types, &parameters[..types.len()])?;
        }
        // A default may be the very key that has gone. That is part of the action, and so is never deferred.
        if matches!(action, ReferentialAction::NoAction | ReferentialAction::SetDefault)
            && self.has_child(reference, owner, values)?
            && !self.has_parent(reference, owner, values)?
        {
            match action {
                ReferentialAction::SetDefault => self.require_no_child(reference, owner, values, true)?,
                _ => self.orphaned(reference, owner, values.to_vec(), true)?,
            }
        }
        Ok(())
    }

    /// Whether a child comes from a lost site's backup, and its parent may be in a copy that the heir gets only with the acceptance.
    /// `retire` looks for it before that. It cannot be deleted meanwhile, since the key admits children that are closed.
    fn is_left_to_acceptance(&self, KeyChange { reference, owner, .. }: &KeyChange) -> bool {
        let is_elsewhere = |it: &(OwnerId, OwnerId)| it.1 == *owner && !reference.holds_parents(it.0, self.access);
        let (placement, children) = (self.access.placement(), Fragment { table: reference.child.id, owner: *owner });
        placement.withheld(children).is_some()
            && !placement.is_withheld_by_restore(children)
            && reference.key.crossings.iter().any(is_elsewhere)
    }

    fn check_child(&mut self, reference: &Reference, owner: OwnerId, values: Vec<Value>) -> Result {
        if self.has_parent(reference, owner, &values)? {
            Ok(())
        } else {
            self.orphaned(reference, owner, values, false)
        }
    }

    fn is_deferred(&mut self, reference: &Reference) -> bool {
        let (deferral, full) = (reference.key.rules.deferral, name_beside(&reference.child.name, &reference.key.name));
        let mode = |name| Some(self.access.scratch().get(&mode_key(name))?[0] != 0);
        deferral != Deferral::NotDeferrable
            && [&full, ""].into_iter().find_map(mode).unwrap_or(deferral == Deferral::InitiallyDeferred)
    }

    /// For `values` that have no parent: fails if they still have a child, or leaves that question until later.
    fn orphaned(&mut self, reference: &Reference, owner: OwnerId, values: Vec<Value>, is_for_parent: bool) -> Result {
        if !self.is_deferred(reference) {
            return self.require_no_child(reference, owner, &values, is_for_parent);
        }
        let (child, name) = (reference.child.name.clone(), reference.key.name.clone());
        let written = if is_for_parent { reference.parent.name.clone() } else { child.clone() };
        let check = encoding::encode(&DeferredCheck { child, name, owner, values, is_for_parent, written });
        let (entry, scratch) = ([&[DEFERRED], &check[..]].concat(), self.access.scratch());
        // Many children may await one parent, and each change of the scratch counts towards the transaction's memory.
        if scratch.get(&entry).is_none() {
            scratch.set(entry.into(), Some(Bytes::new()));
        }
        Ok(())
    }

    fn require_no_child(
        &mut self,
        reference: &Reference,
        owner: OwnerId,
        values: &[Value],
        is_for_parent: bool,
    ) -> Result {
        match self.has_child(reference, owner, values)? {
            false => Ok(()),
            true if is_for_parent => Err(self.for_reader_of(&reference.parent, reference.still_referenced(values))),
            true => Err(self.for_reader_of(&reference.child, reference.missing_parent(values))),
        }
    }

    pub(super) fn has_parent(&mut self, reference: &Reference, child_owner: OwnerId, values: &[Value]) -> Result<bool> {
        if values.iter().any(Value::is_null) {
            return Ok(false);
        }
        for owner in reference.parent_owners(child_owner, values, self.access)? {
            if self.run_inner(&reference.find_parent, &reference.types, &self.parameters(values, owner))? > 0 {
                return Ok(true);
            }
        }
        Ok(false)
    }

    pub(super) fn has_child(&mut self, reference: &Reference, owner: OwnerId, values: &[Value]) -> Result<bool> {
        Ok(self.run_inner(&reference.find_child(values), &reference.types, &self.parameters(values, owner))? > 0)
    }

    fn parameters(&self, values: &[Value], owner: OwnerId) -> Vec<Value> {
        [values, &[Value::text(self.access.placement().owner_name(owner))]].concat()
    }
}

/// Whether the transaction has deferred any check.
#[inline]
pub fn has_deferred_checks(access: &mut dyn Access) -> bool {
    access.has_scratch() && access.scratch().with_prefix(&[DEFERRED]).next().is_some()
}

/// Refuses to change a table whose writes have left a deferred check, as PostgreSQL does. Then see [`require_unneeded_by_checks`].
pub fn require_no_deferred_checks(table: &str, access: &mut dyn Access) -> Result {
    if deferred_checks(access)?.iter().any(|(_, check)| check.written == table) {
        let message = format!("cannot change table \"{table}\" because it has pending trigger events");
        return Err(fail(sqlstate::OBJECT_IN_USE, message)
            .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.")
            .into());
    }
    require_unneeded_by_checks(table, access)
}

/// A deferred check finds its key by the child's name, and keeps its values in the types of the parent's columns.
pub fn require_unneeded_by_checks(table: &str, access: &mut dyn Access) -> Result {
    if deferred_checks(access)?.iter().any(|(_, check)| check.child == table) {
        let what = format!("this change while a foreign key of \"{table}\" has a deferred check");
        return Err(crate::error::unsupported(&what, "Run SET CONSTRAINTS ALL IMMEDIATE first.").into());
    }
    Ok(())
}

/// A parent takes the checks that its writes have left to its `new` name.
pub fn move_deferred_checks(old: &str, new: &str, access: &mut dyn Access) -> Result {
    for (key, check) in deferred_checks(access)?.into_iter().filter(|(_, check)| check.written == old) {
        let check = encoding::encode(&DeferredCheck { written: new.to_owned(), ..check });
        access.scratch().set(key, None);
        access.scratch().set([&[DEFERRED], &check[..]].concat().into(), Some(Bytes::new()));
    }
    Ok(())
}

/// `SET CONSTRAINTS` goes by names, so a constraint that gave up or took this one, with its schema, would change its mode.
pub fn require_no_mode(name: &str, access: &mut dyn Access) -> Result {
    if access.scratch().get(&mode_key(name)).is_some() {
        let hint = "Rename it first, or in a transaction of its own.";
        return Err(crate::error::unsupported("renaming a constraint after SET CONSTRAINTS has named it", hint).into());
    }
    Ok(())
}

fn deferred_checks(access: &mut dyn Access) -> Result<Vec<(Bytes, DeferredCheck)>> {
    let keys: Vec<_> = access.scratch().with_prefix(&[DEFERRED]).map(|(key, _)| key.clone()).collect();
    access.spend(4 * keys.len() as u32)?;
    let decode = |key: Bytes| Ok((key.clone(), encoding::decode(&key[1..]).map_err(|_| catalog::unreadable())?));
    keys.into_iter().map(decode).collect()
}

/// Says that the rows of a new `table` are only copies of committed ones, and do not count as its transaction's own.
pub fn note_copied(table: TableId, access: &mut dyn Access) {
    access.scratch().set([COPIED, &table.serial.to_be_bytes()].concat().into(), Some(Bytes::new()));
}

/// PostgreSQL rewrites a table for some changes of type that need no rewrite here.
pub fn note_retyped(table: &Table, access: &mut dyn Access) {
    access.scratch().set(retyped_key(table), Some(Bytes::new()));
}

fn retyped_key(table: &Table) -> Bytes {
    [RETYPED, &table.oid_serial().to_be_bytes()].concat().into()
}

#[inline]
fn is_copied(table: TableId, access: &mut dyn Access) -> bool {
    access.has_scratch() && access.scratch().get(&[COPIED, &table.serial.to_be_bytes()].concat()).is_some()
}

/// What a change from the `old` row to the `new` one does to foreign keys.
#[inline(never)]
fn key_changes(
    references: &References,
    old: Option<Written>,
    new: Option<Written>,
    earlier: Earlier,
) -> Result<Vec<KeyChange>> {
    let (owner_of, mut changes) = (|(key, _): Written| Fragment::of(key).owner, Vec::new());
    let is_kept = |columns: &[usize], same: fn(&Value, &Value) -> bool| {
        old.zip(new).is_some_and(|(old, new)| {
            owner_of(old) == owner_of(new) && columns.iter().all(|&column| same(&old.1[column], &new.1[column]))
        })
    };
    for reference in references.inbound.iter().filter(|reference| !is_kept(&reference.key.parent_columns, is_identical))
    {
        let Some(old) = old else { break };
        let values = reference.parent_values(old.1);
        if !values.iter().any(Value::is_null) {
            let kind = new.map_or(Kind::ParentDeleted, |new| Kind::ParentUpdated(reference.parent_values(new.1)));
            changes.push(KeyChange { reference: reference.clone(), owner: owner_of(old), values, kind });
        }
    }
    // As in PostgreSQL, a row is excused from a NOT VALID key only until its transaction has written it, and never from MATCH FULL.
    let has_null = |it: &Reference| new.is_some_and(|new| it.key.columns.iter().any(|&column| new.1[column].is_null()));
    let is_excused = |it: &Reference| {
        it.key.is_valid || earlier == Earlier::Committed && !(it.key.rules.matches_fully && has_null(it))
    };
    for reference in references.outbound.iter().filter(|it| !(is_kept(&it.key.columns, Value::eq) && is_excused(it))) {
        let Some(new) = new else { break };
        let values = reference.child_values(new.1)?;
        let nulls = values.iter().filter(|value| value.is_null()).count();
        // Under MATCH FULL, a key that is only partly NULL needs a parent, and can have none.
        if nulls == 0 || reference.key.rules.matches_fully && nulls < values.len() {
            let is_in_doubt = earlier == Earlier::Rewritten && is_kept(&reference.key.columns, Value::eq);
            changes.push(KeyChange {
                reference: reference.clone(),
                owner: owner_of(new),
                values,
                kind: if is_in_doubt { Kind::ChildKeptAfterRewrite } else { Kind::ChildWritten },
            });
        }
    }
    Ok(changes)
}

/// Equal values may still differ, as `1.0` and `1.00` do, and a cascade passes that on.
fn is_identical(one: &Value, other: &Value) -> bool {
    one == other && (matches!(one, Value::Int(_) | Value::Uuid(_)) || one.to_string() == other.to_string())
}

/// A cascade finds children by their parent's old key. So where one parent takes the key that another gives up, the other's
/// children must be dealt with first. Keys that go round in a circle have no such order, and PostgreSQL refuses them too.
fn in_safe_order(notes: Vec<Note>) -> Result<VecDeque<Note>> {
    fn key_change(note: &Note) -> Option<&KeyChange> {
        if let Note::Key(change) = note { Some(change) } else { None }
    }
    fn taken_key(note: &KeyChange) -> Option<&[Value]> {
        let cascades = note.reference.key.rules.on_update == ReferentialAction::Cascade;
        if let Kind::ParentUpdated(new) = &note.kind { (cascades && *new != note.values).then_some(new) } else { None }
    }
    fn place<'note>(note: &'note KeyChange, values: &'note [Value]) -> (&'note [Value], &'note str, &'note str) {
        (values, &note.reference.child.name, &note.reference.key.name)
    }
    if notes.len() < 2 || notes.iter().filter_map(key_change).all(|note| taken_key(note).is_none()) {
        return Ok(notes.into());
    }
    let parents = notes
        .iter()
        .enumerate()
        .filter_map(|(at, note)| Some((at, key_change(note)?)))
        .filter(|(_, note)| matches!(note.kind, Kind::ParentDeleted | Kind::ParentUpdated(_)));
    let givers: BTreeMap<_, _> = parents.map(|(at, note)| (place(note, &note.values), at)).collect();
    // For each note, the one from which it was reached.
    let (mut reached_from, mut order) = (vec![None; notes.len()], Vec::new());
    for start in 0..notes.len() {
        let (chain, mut next) = (order.len(), Some(start));
        while let Some(at) = next.filter(|&at| reached_from[at].is_none()) {
            reached_from[at] = Some(start);
            order.push(at);
            next = key_change(&notes[at]).and_then(|note| givers.get(&place(note, taken_key(note)?)).copied());
        }
        if let Some(note) = key_change(&notes[start]).filter(|_| next.is_some_and(|at| reached_from[at] == Some(start)))
        {
            let Reference { parent, key, .. } = &*note.reference;
            let message =
                format!("rows of \"{}\" exchange keys that foreign key \"{}\" cascades", parent.name, key.name);
            let error = fail(sqlstate::UNIQUE_VIOLATION, message).with_table(crate::catalog::split_name(&parent.name));
            return Err(error.with_hint("Move one of them to an unused key first.").into());
        }
        order[chain..].reverse();
    }
    let mut notes: Vec<_> = notes.into_iter().map(Some).collect();
    Ok(order.into_iter().filter_map(|at| notes[at].take()).collect())
}

fn mode_key(name: &str) -> Bytes {
    [&[MODE], name.as_bytes()].concat().into()
}
