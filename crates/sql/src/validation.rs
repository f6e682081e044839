//! Proves, before a unique index is made, that no owner's rows break it.
//!
//! The site that runs `CREATE UNIQUE INDEX` cannot see most of the rows. So the statement first asks for a *validation*: the
//! same index under another name, added by a transaction of its own, which no query uses. Each owner builds its part
//! and writes its *verdict* into the catalog, the one place that every site both writes and reads. Then the statement
//! runs again and adopts the validation, or fails. Its transaction stays all or nothing, whatever else is in it.
//!
//! A verdict stays true. Of two rows with the same values, whichever gets its entry second finds the other's: the
//! building then reports a duplicate, or the write is refused.
//!
//! A validation whose session has died must not refuse writes for ever, so it has a *lease*: a key that the session keeps
//! writing. Ending a validation is always safe, since a statement that does not find it asks again.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::encoding::{self, Decodable, Encodable};
use tidemark_base::{Access, OwnerId, Position, TableId};
use tidemark_value::SqlError;

use crate::catalog::{self, Catalog, Index, LEASE, Table, VERDICT};
use crate::ddl;
use crate::error::{Checked, Result, fail, sqlstate};
use crate::indexing::{Progress, Stage};
use crate::syntax::schema_tree::IndexKind;

/// The validation that a statement needs. It is also the value of the lease, and so a disk format.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Validation {
    /// The same at each run of the statement, and for no other.
    #[n(0)]
    pub(crate) name: String,
    /// The name that it is to have.
    #[n(1)]
    pub(crate) index: String,
    #[n(2)]
    pub(crate) table: String,
    #[n(3)]
    pub(crate) table_id: TableId,
    #[n(4)]
    pub(crate) columns: Vec<usize>,
    /// The owners whose rows the statement compares itself, after its own transaction's changes to them.
    #[n(5)]
    pub(crate) compared: Vec<OwnerId>,
}

/// A transaction that a session runs for a validation. Each is a change to the schema, and so needs every site.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum ValidationStep {
    #[n(0)]
    Begin,
    #[n(1)]
    Renew,
    /// Clears away all that the statement has not adopted.
    #[n(2)]
    End,
}

/// How a validation stands.
#[derive(Debug, PartialEq, Eq)]
pub enum Finding {
    /// It has not begun, or has ended.
    Absent,
    Awaiting,
    Passed,
    Failed(SqlError),
}

/// What one owner has found so far. This is a disk format.
#[derive(Encode, Decode)]
struct Verdict {
    /// A validation that has been dropped and begun again keeps its name, but not this.
    #[n(0)]
    index: TableId,
    #[n(1)]
    stage: Stage,
    #[n(2)]
    duplicate: Option<String>,
}

impl Validation {
    /// Every validation, with where its lease was last written.
    pub fn all(access: &mut dyn Access) -> Result<Vec<(Self, Position)>> {
        let mut all = Vec::new();
        for value in catalog::scan(LEASE, access)? {
            let validation: Self = decode(&value)?;
            all.extend(access.get(&validation.lease_key())?.map(|lease| (validation, lease.position)));
        }
        Ok(all)
    }

    /// Whether both are for the same statement.
    pub fn is(&self, other: &Self) -> bool {
        self.name == other.name
    }

    pub fn take(&self, step: ValidationStep, access: &mut dyn Access) -> Result {
        let catalog = &mut Catalog::new(access);
        match step {
            ValidationStep::Begin => self.begin(catalog)?,
            ValidationStep::Renew => {}
            ValidationStep::End => return self.end(catalog),
        }
        Ok(access.put(self.lease_key(), encode(self)).map(drop)?)
    }

    pub fn finding(&self, access: &mut dyn Access) -> Result<Finding> {
        let table = Catalog::new(access).table(&self.table)?;
        table.map_or(Ok(Finding::Absent), |table| self.finding_in(&table, access))
    }

    pub(crate) fn finding_in(&self, table: &Table, access: &mut dyn Access) -> Result<Finding> {
        let Some(index) = self.place_in(table).map(|at| &table.indexes[at]) else { return Ok(Finding::Absent) };
        let mut finding = Finding::Passed;
        for owner in table.owners(access.placement()) {
            let stored = access.get(&verdict_key(&self.name, owner))?.map(|row| decode::<Verdict>(&row.value));
            match stored.transpose()?.filter(|verdict| verdict.index == index.id) {
                Some(Verdict { duplicate: Some(values), .. }) if !self.compared.contains(&owner) => {
                    return Ok(Finding::Failed(duplicated(&self.index, table, &values)));
                }
                Some(Verdict { stage: Stage::Failed, .. }) => {
                    return Ok(Finding::Failed(Index { name: self.index.clone(), ..index.clone() }.too_long()));
                }
                Some(Verdict { stage: Stage::Built, .. }) => {}
                _ => finding = Finding::Awaiting,
            }
        }
        Ok(finding)
    }

    /// Which of `table`'s indexes it is.
    pub(crate) fn place_in(&self, table: &Table) -> Option<usize> {
        table
            .indexes
            .iter()
            .position(|index| index.is_validating() && index.name == self.name && index.columns == self.columns)
    }

    fn begin(&self, catalog: &mut Catalog) -> Result {
        let table = catalog.table(&self.table)?.filter(|table| table.id == self.table_id);
        let Some(mut table) = table.filter(|table| self.place_in(table).is_none()).map(|table| (*table).clone()) else {
            return Ok(());
        };
        ddl::add_index(&mut table, self.name.clone(), self.columns.clone(), IndexKind::Validating, catalog)?;
        Ok(catalog.put_table(table)?)
    }

    fn end(&self, catalog: &mut Catalog) -> Result {
        if let Some(table) = catalog.indexed_table(&self.name)? {
            ddl::drop_index((*table).clone(), &self.name, catalog)?;
        }
        for owner in catalog.access.placement().owners() {
            catalog.access.delete(verdict_key(&self.name, owner))?;
        }
        Ok(catalog.access.delete(self.lease_key())?)
    }

    fn lease_key(&self) -> Bytes {
        catalog::key(LEASE, &self.name)
    }
}

/// Tells every site what `owner` has found in building its part of a validation.
pub fn give_verdict(index: &Index, owner: OwnerId, progress: &Progress, access: &mut dyn Access) -> Result {
    let verdict = Verdict { index: index.id, stage: progress.stage, duplicate: progress.duplicate.clone() };
    Ok(access.put(verdict_key(&index.name, owner), encode(&verdict)).map(drop)?)
}

pub fn duplicated(index: &str, table: &Table, values: &str) -> SqlError {
    fail(sqlstate::UNIQUE_VIOLATION, format!("could not create unique index \"{index}\""))
        .with_detail(format!("Key {values} is duplicated."))
        .with_table(&table.name)
        .with_constraint(index)
}

/// For a write that would make a duplicate. It is no violation, since the index may never be made.
pub fn undecided(table: &Table, index: &Index) -> SqlError {
    let columns = table.column_names(&index.columns).join(", ");
    let message = format!("a unique index on {} ({columns}) is being built, and this write would break it", table.name);
    fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message)
        .with_hint("Nothing was written. Retry when the statement that makes the index has ended.")
}

fn verdict_key(validation: &str, owner: OwnerId) -> Bytes {
    catalog::key(VERDICT, &format!("{validation}/{}", owner.0))
}

fn encode(value: &impl Encodable) -> Bytes {
    encoding::encode(value).into()
}

fn decode<T: Decodable>(value: &[u8]) -> Checked<T> {
    encoding::decode(value).map_err(|_| catalog::unreadable())
}
