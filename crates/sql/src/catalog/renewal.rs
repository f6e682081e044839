//! What a transaction has done to a table's rows by giving them new storage, and so what a slot must send for it.
//!
//! The new storage's feed has every row as an insert, whether the table had it before or not. A [`Renewal`] says what else is known.
//! It is stored beside the former storage, and so is a disk format.

use std::sync::Arc;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Access, Fragment, encoding};

use super::{Actions, Catalog, Table, own_name, unreadable};
use crate::error::{Checked, Result, fail, sqlstate};
use crate::spelling;

/// By the serial of the former storage. Format 12's release neither writes nor reads them.
const RENEWAL: u8 = b'e';
/// In the transaction's scratch, before the first serial of a table that it has rewritten: that key's serial, and the renewal so far.
const REWRITTEN: &[u8] = b"rewritten";

/// The writes that it counts are those to the new storage. Earlier ones are in the feed of the former one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct Renewal {
    #[n(0)]
    pub is_truncation: bool,
    #[n(1)]
    pub changes_values: bool,
    /// Whether a row's present key and owner may not find it among those that a consumer has.
    #[n(2)]
    pub changes_keys: bool,
    #[n(3)]
    pub has_inserts: bool,
    #[n(4)]
    pub has_deletes: bool,
    /// Whether a row may have been stored under other bytes before. Unless so, a later delete is also made in the former storage.
    #[cbor(n(5), default)]
    pub changes_stored_keys: bool,
    /// Whether a row may have a unique value that another had.
    #[cbor(n(6), default)]
    pub moves_unique_values: bool,
}

/// How the rows with which a storage begins are sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sending {
    Nothing,
    Updates,
    /// Each as a delete and an insert, which suits a consumer whether it has the row or not.
    Replacements,
    /// The same, but all the deletes come first, so that no row takes a unique value that another still has.
    Exchanges,
    /// A `TRUNCATE` and inserts. A subscriber refuses that for a table that a foreign key refers to.
    Reload,
}

impl Renewal {
    /// For one of which nothing was noted.
    pub fn between(old: &Table, new: &Table) -> Self {
        let is_truncation = old.rows_since != new.rows_since;
        Self {
            is_truncation,
            changes_values: true,
            changes_keys: true,
            has_inserts: true,
            has_deletes: true,
            changes_stored_keys: true,
            moves_unique_values: true,
        }
    }

    /// None if the `actions` that are published cannot say it. `table` is as it is afterwards.
    pub fn sending(self, actions: Actions, table: &Table) -> Option<Sending> {
        let has_key = table.primary_key().is_some();
        let owes_updates = self.changes_values && has_key && actions.has(Actions::UPDATE);
        let owes_inserts = self.has_inserts && actions.has(Actions::INSERT);
        let owes_deletes = self.has_deletes && actions.has(Actions::DELETE);
        let can_name_rows = has_key && !self.changes_keys && !owes_deletes;
        let can_reload = actions.has(Actions::TRUNCATE) && actions.has(Actions::INSERT);
        let can_delete = actions.has(Actions::DELETE) && !table.has_generated_key();
        if self.is_truncation {
            Some(Sending::Reload)
        } else if !owes_updates && !owes_inserts && !owes_deletes {
            let is_of_use = (self.changes_values || self.has_deletes) && can_reload && table.referenced_by.is_empty();
            Some(if is_of_use { Sending::Reload } else { Sending::Nothing })
        } else if can_name_rows && self.moves_unique_values && can_delete && actions.has(Actions::INSERT) {
            Some(Sending::Exchanges)
        } else if can_name_rows && !owes_inserts {
            Some(Sending::Updates)
        } else if can_name_rows && can_delete {
            Some(Sending::Replacements)
        } else if can_name_rows && (owes_updates || !self.changes_values) {
            // A reload would erase the rows that a consumer has kept since their deletion.
            None
        } else {
            can_reload.then_some(Sending::Reload)
        }
    }

    fn and(self, other: Self) -> Self {
        Self {
            is_truncation: self.is_truncation || other.is_truncation,
            changes_values: self.changes_values || other.changes_values,
            changes_keys: self.changes_keys || other.changes_keys,
            has_inserts: self.has_inserts || other.has_inserts,
            has_deletes: self.has_deletes || other.has_deletes,
            changes_stored_keys: self.changes_stored_keys || other.changes_stored_keys,
            moves_unique_values: self.moves_unique_values || other.moves_unique_values,
        }
    }
}

impl Catalog<'_> {
    /// Whether a consumer may have rows of `table` that this transaction has not taken away.
    pub fn may_have_sent(&mut self, table: &Table) -> bool {
        table.is_publishable() && (!table.is_new() || self.access.scratch().get(&scratch_key(table)).is_some())
    }

    /// If this transaction has rewritten `table`: the storage that it had before, and what is known of the change.
    pub fn renewed_from(&mut self, table: &Table) -> Result<Option<(Arc<Table>, Renewal)>> {
        let Some((serial, renewal)) = renewal_so_far(table, self.access)? else { return Ok(None) };
        Ok(Some((self.former_storage(serial)?, renewal)))
    }

    /// Adds to what is known of a table that this transaction has turned from `old` into `new`. Fails if no slot could send that.
    pub fn note_renewal(&mut self, old: &Table, new: &Table, more: Renewal) -> Result {
        if !self.may_have_sent(old) {
            return Ok(());
        }
        let known = renewal_so_far(old, self.access)?;
        let (serial, renewal) = known.map_or((old.id.serial, more), |(serial, earlier)| (serial, earlier.and(more)));
        if known == Some((serial, renewal)) {
            return Ok(());
        }
        let cannot_say = |it: &super::Publication| it.has(new) && renewal.sending(it.actions, new).is_none();
        if let Some(publication) = self.publications()?.into_iter().find(cannot_say) {
            let (table, publication) = (own_name(&new.name), publication.name);
            let message = format!(
                "publication \"{publication}\" could not send what this does to the rewritten table \"{table}\""
            );
            let hint = "Write the rows before the rewrite, or in a later transaction. \
                        To give rows other keys, publish both insert and truncate.";
            return Err(fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).with_hint(hint).into());
        }
        // After a TRUNCATE all rows are new, whatever follows.
        let noted = (!renewal.is_truncation).then(|| encoding::encode(&(serial, renewal)).into());
        self.access.scratch().set(scratch_key(old), noted);
        self.access.put(key(serial), encoding::encode(&renewal).into())?;
        Ok(())
    }
}

/// For a row that is about to be put or deleted, in a table to which this transaction has given new storage.
#[cold]
pub fn note_write_to_renewed(table: &Table, key: &[u8], is_put: bool, access: &mut dyn Access) -> Result {
    let Some((serial, renewal)) = renewal_so_far(table, access)? else { return Ok(()) };
    if !is_put && !renewal.changes_keys && !renewal.changes_stored_keys {
        // The new storage's feed will have no trace of the row, but the former one's can.
        let former = Catalog::new(access).former_storage(serial)?;
        let key = Fragment { table: former.id, ..Fragment::of(key) }.key(&key[Fragment::BYTES..]);
        return spelling::write_row(&former, key, None, None, access).map(drop);
    }
    let is_update = is_put && access.get(key)?.is_some();
    let (has_inserts, has_deletes) = (is_put && !is_update, !is_put);
    let more = Renewal { changes_values: is_update, has_inserts, has_deletes, ..Renewal::default() };
    Catalog::new(access).note_renewal(table, table, more)
}

/// For a row that an update takes a unique value from, in a table whose storage this transaction has made.
#[cold]
pub fn note_new_unique_value(table: &Table, access: &mut dyn Access) -> Result {
    if renewal_so_far(table, access)?.is_none() {
        return Ok(());
    }
    Catalog::new(access).note_renewal(table, table, Renewal { moves_unique_values: true, ..Renewal::default() })
}

fn renewal_so_far(table: &Table, access: &mut dyn Access) -> Checked<Option<(u32, Renewal)>> {
    access.scratch().get(&scratch_key(table)).map(|it| encoding::decode(it).map_err(|_| unreadable())).transpose()
}

pub(super) fn key(serial: u32) -> Bytes {
    super::key(RENEWAL, &serial.to_string())
}

fn scratch_key(table: &Table) -> Bytes {
    [REWRITTEN, &table.oid_serial().to_be_bytes()].concat().into()
}
