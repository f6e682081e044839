//! A table's definition. It is stored as it is, so its fields are a disk format.

use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, OwnerId, Placement, TableId};
use tidemark_value::{Modifier, Type, Value};

use super::{ForeignKey, Grants, Index, own_name};
use crate::error::{Checked, fail, sqlstate};

const DROPPED_PREFIX: &str = "........pg.dropped.";

/// The name of the hidden column.
pub const VERSION: &str = "_version";
/// Those that every table has in PostgreSQL.
pub const SYSTEM_COLUMNS: [&str; 6] = ["tableoid", "ctid", "xmin", "xmax", "cmin", "cmax"];
/// The internal columns: the owner in a table that has a home, and the key of a table that has no primary key.
pub const HOME_COLUMN: &str = "tidemark.home";
pub const ROW_ID_COLUMN: &str = "tidemark.row";

#[derive(Clone, Debug, Encode, Decode)]
pub struct Table {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub id: TableId,
    #[n(2)]
    pub columns: Vec<TableColumn>,
    /// The key that rows are stored by, as indexes into `columns`. The first is the owner.
    #[n(3)]
    pub key: Vec<usize>,
    /// The name of the primary key, which is either `key` or one of the `indexes`. Empty if there is none.
    #[n(4)]
    pub key_name: String,
    /// The columns that a row's value holds, in order: all that cannot be read back from its key.
    #[n(5)]
    pub stored: Vec<usize>,
    /// By name, which is the order in which PostgreSQL checks them.
    #[n(6)]
    pub checks: Vec<Check>,
    #[n(7)]
    pub indexes: Vec<Index>,
    /// For each column, its value in the rows that were written before it was added. NULL past the end.
    #[cbor(skip)]
    pub absent: Vec<Value>,
    /// How many columns it had before this transaction: none, if it is new. The stored number means something only
    /// to the transaction that wrote it.
    #[n(8)]
    pub older_columns: usize,
    /// The columns of `key` that were declared as the primary key, in that order, unless that is `key` itself.
    #[n(9)]
    pub declared_key: Option<Vec<usize>>,
    /// The site that owns all the rows, if no column of the user's names their owners.
    #[n(10)]
    pub home: Option<String>,
    /// With the owner outside the primary key: whether an administrator has vouched for ids that are given and not generated.
    #[cbor(n(11), default)]
    pub accepts_ids: bool,
    #[cbor(n(12), default)]
    pub foreign_keys: Vec<ForeignKey>,
    /// The tables whose foreign keys refer to it.
    #[cbor(n(13), default)]
    pub referenced_by: Vec<String>,
    /// The serial that it was made with, if TRUNCATE or a rewrite has since given it another `id`.
    #[n(14)]
    pub first_serial: Option<u32>,
    /// What the names in its defaults and checks are resolved by, if not by the default. It comes from an earlier release.
    #[n(15)]
    pub search_path: Option<String>,
    #[cbor(n(16), default)]
    pub comments: Vec<(Commented, String)>,
    /// Dropped, but still kept up by writes, for sites that have yet to hear of it. See [`crate::cleanup`].
    #[cbor(n(17), default)]
    pub retired_indexes: Vec<Index>,
    #[cbor(n(18), default)]
    pub grants: Grants,
    /// What is added to the stored version of a row, and to the numbers in each owner's feed, so that both go on from where they
    /// were before TRUNCATE or a rewrite gave it new storage. A restore raises the first too, and so does `retire --backup`.
    #[cbor(n(19), default)]
    pub version_base: u64,
    #[cbor(n(20), default)]
    pub feed_bases: Vec<(OwnerId, u64)>,
    // Stored entries have NULL for the numbers 21 to 29, so only an `Option` can take one of those.
    /// When it was made or last truncated, in microseconds. It tells a `load` that resumes whether its rows are still there.
    #[n(30)]
    pub rows_since: Option<i64>,
    /// The owners' version floors when it was made, if there were any. The sites that had been lost by then never knew of it.
    #[n(31)]
    pub earlier_floors: Option<Vec<(OwnerId, u64)>>,
    /// Whether a restore may have written rows that are wider than a client's. Those have no room for an added column's default.
    #[cbor(n(32), default)]
    pub has_wide_rows: bool,
    /// The random seed of the statement that made it, unless an earlier release did. Two restores of one backup differ in it.
    /// Feed cursors name it, so [`super::Catalog::end_feed_cursors`] changes it.
    #[n(33)]
    pub made_by: Option<u64>,
    /// Whether a bare `seq` that comes with its name may be from another feed. Only release 9dc97aed takes one. See [`super::former_names`].
    #[cbor(n(34), default)]
    pub follows_other_feed: bool,
    /// Whether a restore has yet to bring back all of the backup that it is from. Until then nobody else writes it.
    #[cbor(n(35), default)]
    pub awaits_restore: bool,
    /// From format 11 on.
    #[n(29)]
    pub history_start: Option<super::HistoryStart>,
    /// The serial that was taken when it was last renamed into another table's place, if it had a `history_start`.
    #[n(36)]
    pub took_place_at: Option<u32>,
    /// Where its last `ADD PRIMARY KEY` committed, from format 11 on. That statement cannot know this, and stores the greatest
    /// position, which is read as that of the entry.
    #[n(37)]
    pub key_added_at: Option<tidemark_base::Position>,
    /// Set while it [takes given ids](Self::takes_given_ids), if their end need not raise its versions.
    #[n(38)]
    pub given_ids: Option<GivenIds>,
    /// Set if it has the rows of a materialized view, whose query is the [`super::View`] of the same name. From format 12 on.
    #[n(28)]
    pub is_populated: Option<bool>,
    /// Set only within the statement that copies its rows to new storage, so it is never committed.
    #[n(45)]
    pub is_being_rewritten: Option<bool>,
    /// From format 12 on. See [`Self::triggers`].
    #[n(42)]
    pub triggers: Option<Vec<super::Trigger>>,
    /// Only for a temporary table.
    #[n(27)]
    pub on_commit: Option<OnCommit>,
    /// Likewise: [what its texts meant](crate::compile::seals_of) when they were written.
    #[n(49)]
    pub seals: Option<Vec<u32>>,
    /// Taken out of `indexes` by the compiler, in the table that a write works with.
    #[cbor(skip)]
    pub rules_on_trial: Vec<Index>,
    #[cbor(skip)]
    pub limits: crate::counters::Limits,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum OnCommit {
    #[n(0)]
    DeleteRows,
    #[n(1)]
    Drop,
}

/// Why no `_version` that a client has can be that of another row with the same id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum GivenIds {
    /// It has never shown one.
    #[n(0)]
    FromTheStart,
    /// The ids are those of a backup or a dump, and go to the rows that had them.
    #[n(1)]
    Restored,
}

/// The part of a table that a comment is on. Names are without their schema.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub enum Commented {
    #[n(0)]
    Table,
    #[n(1)]
    Column(#[n(0)] usize),
    #[n(2)]
    Constraint(#[n(0)] String),
    #[n(3)]
    Index(#[n(0)] String),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Encode, Decode)]
#[cbor(index_only)]
pub enum Identity {
    #[n(0)]
    Always,
    #[n(1)]
    ByDefault,
}

#[derive(Clone, Debug, Encode, Decode)]
pub struct TableColumn {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub of: Type,
    #[n(2)]
    pub modifier: Modifier,
    #[n(3)]
    pub not_null: bool,
    #[n(4)]
    pub default: Option<String>,
    /// An identity column's `default` draws from its sequence.
    #[n(5)]
    pub identity: Option<Identity>,
    /// Set if it is internal, or has been dropped. `*` leaves it out.
    #[cbor(n(6), default)]
    pub is_hidden: bool,
    /// From format 12 on.
    #[n(7)]
    pub generation: Option<Generation>,
}

/// How a generated column is computed.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Generation {
    /// It is written under [the search path of an index's texts](super::IndexForm::SEARCH_PATH).
    #[n(0)]
    pub source: String,
    #[n(1)]
    pub reads: Vec<usize>,
}

/// A `CHECK` constraint.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Encode, Decode)]
pub struct Check {
    /// Empty until one is chosen, if none was given.
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub source: String,
    /// Set by `NOT VALID`, until it is validated.
    #[cbor(n(2), default)]
    pub is_not_valid: bool,
}

impl TableColumn {
    pub fn new(name: String, of: Type, modifier: Modifier) -> Self {
        Self { name, of, modifier, not_null: false, default: None, identity: None, is_hidden: false, generation: None }
    }

    /// What keeps the place of the column with this attribute number, under the name that PostgreSQL gives it.
    pub fn dropped(number: usize, of: Type) -> Self {
        // A user's type may be dropped next.
        let of = of.as_sent(false);
        Self { is_hidden: true, ..Self::new(format!("{DROPPED_PREFIX}{number}........"), of, Modifier::None) }
    }

    pub fn is_dropped(&self) -> bool {
        self.is_hidden && self.name.starts_with(DROPPED_PREFIX)
    }

    pub fn is_internal(&self) -> bool {
        Self::is_internal_name(&self.name)
    }

    pub fn is_internal_name(name: &str) -> bool {
        name.starts_with("tidemark.")
    }
}

impl Table {
    /// One with no columns yet.
    pub fn new(name: String, id: TableId, search_path: Option<String>) -> Self {
        Self {
            name,
            id,
            columns: vec![],
            key: vec![],
            key_name: String::new(),
            stored: vec![],
            checks: vec![],
            indexes: vec![],
            absent: vec![],
            older_columns: 0,
            declared_key: None,
            home: None,
            accepts_ids: false,
            foreign_keys: vec![],
            referenced_by: vec![],
            first_serial: None,
            search_path,
            comments: vec![],
            retired_indexes: vec![],
            grants: Grants::default(),
            version_base: 0,
            feed_bases: vec![],
            has_wide_rows: false,
            awaits_restore: false,
            rules_on_trial: vec![],
            limits: Default::default(),
            rows_since: None,
            earlier_floors: None,
            made_by: None,
            history_start: None,
            took_place_at: None,
            key_added_at: None,
            given_ids: None,
            triggers: None,
            is_populated: None,
            is_being_rewritten: None,
            on_commit: None,
            seals: None,
            follows_other_feed: false,
        }
    }

    pub fn indexes_with_entries(&self) -> impl Iterator<Item = TableId> {
        self.indexes.iter().chain(&self.retired_indexes).filter(|index| index.rule.is_none()).map(|index| index.id)
    }

    /// A number that it keeps for life.
    pub fn oid_serial(&self) -> u32 {
        self.first_serial.unwrap_or(self.id.serial)
    }

    /// Whether an id that one owner has deleted can be given to another's row, at a site that does not know what version it had.
    pub fn takes_given_ids(&self) -> bool {
        self.accepts_ids && self.has_owner_outside_key()
    }

    /// Whether `_version` is refused, since two rows of one id may have had the same.
    pub fn hides_versions(&self) -> bool {
        self.takes_given_ids() && self.given_ids != Some(GivenIds::Restored)
    }

    /// What is added to the stored version of the row with `key` to make its `_version`.
    #[inline]
    pub fn version_offset(&self, key: &[u8], placement: &Placement) -> u64 {
        self.version_base + self.floor(Fragment::of(key), placement)
    }

    /// What the sites that have been lost since it was made add to the versions and feed numbers of `fragment`.
    #[inline]
    pub fn floor(&self, fragment: Fragment, placement: &Placement) -> u64 {
        let earlier = self.earlier_floors.iter().flatten().find(|(owner, _)| *owner == fragment.owner);
        placement.version_floor(fragment).saturating_sub(earlier.map_or(0, |&(_, floor)| floor))
    }

    /// The last `seq` of an owner's feed that is from before its present storage.
    pub fn feed_base(&self, owner: OwnerId) -> u64 {
        self.feed_bases.iter().find(|(other, _)| *other == owner).map_or(0, |&(_, base)| base)
    }

    #[inline(never)]
    pub fn require_restored(&self) -> Checked<()> {
        if !self.awaits_restore {
            return Ok(());
        }
        let message = format!("table {} cannot be used until its restore has ended", self.name);
        Err(fail(sqlstate::COPY_TOO_STALE, message).with_hint(
            "If `tidemark restore` has stopped, run it again. To do without what it has yet to bring back, \
             run ALTER TABLE ... SET (tidemark.awaits_restore = off).",
        ))
    }

    /// For what may be done to a table, and not to a materialized view.
    pub fn require_plain(&self) -> Checked<()> {
        let other = || fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{}\" is not a table", self.name));
        self.is_populated.map_or(Ok(()), |_| Err(other()))
    }

    /// Whether all its rows are from the transaction that has read this definition.
    pub fn is_new(&self) -> bool {
        self.older_columns == 0
    }

    /// Whether this transaction has added the column, and the rows that it has not written have NULL there.
    pub fn is_null_in_older_rows(&self, column: usize) -> bool {
        column >= self.older_columns && self.absent.get(column).is_none_or(Value::is_null)
    }

    /// The owners that its rows may have.
    pub fn owners(&self, placement: &Placement) -> Vec<OwnerId> {
        match &self.home {
            Some(home) => placement.owner_named(home).into_iter().collect(),
            None => placement.owners().collect(),
        }
    }

    /// The name and the columns of the primary key, as the user has declared it.
    pub fn primary_key(&self) -> Option<(&str, &[usize])> {
        let columns = match &self.declared_key {
            Some(declared) if declared.is_empty() => &self.key_index()?.columns,
            declared => declared.as_ref().unwrap_or(&self.key),
        };
        Some((&self.key_name, columns))
    }

    fn key_index(&self) -> Option<&Index> {
        self.indexes.iter().find(|index| index.is_constraint() && own_name(&index.name) == self.key_name)
    }

    /// The index of a primary key that came by `ALTER TABLE`. Row ids and the feed follow it.
    #[inline]
    pub fn later_key(&self) -> Option<&Index> {
        self.has_row_ids().then(|| self.key_index())?
    }

    /// The catalog's name for the primary key, if the rows are stored by it.
    pub fn stored_key_name(&self) -> Option<String> {
        (!self.key_name.is_empty() && !self.has_row_ids()).then(|| super::name_beside(&self.name, &self.key_name))
    }

    /// Those of the primary key, if there is one.
    pub fn key_columns(&self) -> &[usize] {
        self.primary_key().map_or(&[], |(_, columns)| columns)
    }

    /// In words, what tells a `row` from the others.
    pub fn describe_key(&self, row: &[Value]) -> String {
        self.describe_values(if self.key_columns().is_empty() { &self.key } else { self.key_columns() }, row)
    }

    /// Whether rows are stored by an internal row id. Any primary key is then an index.
    pub fn has_row_ids(&self) -> bool {
        self.declared_key.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn has_owner_outside_key(&self) -> bool {
        self.home.is_none() && !self.key_columns().contains(&self.key[0])
    }

    /// Whether the primary key or a unique index has exactly these columns, in any order.
    pub fn is_unique(&self, columns: &[usize]) -> bool {
        are_same(self.key_columns(), columns) || self.first_unique_index(columns).is_some()
    }

    /// The own names of the indexes that a foreign key to `columns` may depend on. If it named those columns, that is the oldest, and
    /// if not, the primary key's. The catalog does not say which it did. A key that the rows are stored by is as old as its table.
    pub fn referenced_indexes(&self, columns: &[usize]) -> Vec<&str> {
        let primary = self.primary_key().filter(|(_, key)| are_same(key, columns)).map(|(name, _)| name);
        let oldest = self.first_unique_index(columns).filter(|_| primary.is_none() || self.has_row_ids());
        primary.into_iter().chain(oldest.map(|index| own_name(&index.name))).collect()
    }

    fn first_unique_index(&self, columns: &[usize]) -> Option<&Index> {
        self.indexes
            .iter()
            .find(|it| it.is_in_force() && it.is_unique() && !it.has_texts() && are_same(&it.columns, columns))
    }

    /// Whether its primary key or one of its UNIQUE constraints has this name.
    pub fn is_name_of_key(&self, name: &str) -> bool {
        !name.is_empty()
            && (self.key_name == name || self.indexes.iter().any(|it| it.is_constraint() && own_name(&it.name) == name))
    }

    pub fn constraint_names(&self) -> impl Iterator<Item = &str> {
        let uniques = self.indexes.iter().filter(|index| index.is_constraint()).map(|index| own_name(&index.name));
        let others = self.checks.iter().map(|check| &check.name).chain(self.foreign_keys.iter().map(|key| &key.name));
        others.chain([&self.key_name]).map(String::as_str).filter(|name| !name.is_empty()).chain(uniques)
    }

    pub fn has_part(&self, part: &Commented) -> bool {
        match part {
            Commented::Table => true,
            Commented::Column(at) => !self.columns[*at].is_hidden,
            Commented::Constraint(name) => self.constraint_names().any(|it| it == name),
            Commented::Index(name) => {
                self.key_name == *name || self.indexes.iter().any(|it| own_name(&it.name) == name)
            }
        }
    }

    /// Those that `*` stands for, each after its index.
    pub fn visible_columns(&self) -> impl Iterator<Item = (usize, &TableColumn)> {
        self.columns.iter().enumerate().filter(|(_, column)| !column.is_hidden)
    }

    /// Each after its column's index.
    pub fn generations(&self) -> impl Iterator<Item = (usize, &Generation)> {
        self.columns.iter().enumerate().filter_map(|(at, column)| Some((at, column.generation.as_ref()?)))
    }

    pub fn visible_column(&self, name: &str) -> Option<usize> {
        self.column(name).filter(|&column| !self.columns[column].is_hidden)
    }

    /// Whether a column is visible, or is an internal one that the key has.
    pub fn is_in_use(&self, column: usize) -> bool {
        !self.columns[column].is_hidden || self.key.contains(&column)
    }

    /// Whether a column only keeps the place of one that was dropped.
    pub fn has_lost(&self, column: usize) -> bool {
        self.columns.get(column).is_some_and(TableColumn::is_dropped) && !self.is_in_use(column)
    }

    pub fn is_home_column(&self, column: usize) -> bool {
        self.home.is_some() && column == self.key[0]
    }

    /// A column's number in `pg_attribute`, which counts dropped columns but not internal ones.
    pub fn attribute_number(&self, column: usize) -> usize {
        self.columns[..=column].iter().filter(|column| !column.is_internal()).count()
    }

    /// The [results](super::Function::results) of a function that returns its rows.
    pub fn as_results(&self) -> Vec<(Option<String>, Type)> {
        self.visible_columns().map(|(_, column)| (Some(column.name.clone()), column.of)).collect()
    }

    pub fn column(&self, name: &str) -> Option<usize> {
        self.columns.iter().position(|column| column.name == name)
    }
}

/// In any order.
fn are_same(key: &[usize], columns: &[usize]) -> bool {
    key.len() == columns.len() && key.iter().all(|column| columns.contains(column))
}

#[cfg(test)]
mod tests {
    use tidemark_base::{LayoutId, encoding};

    use super::*;

    #[test]
    fn an_entry_from_before_the_mark_on_wide_rows_is_read() {
        let stored = encoding::encode(&Table::new("t".into(), TableId { layout: LayoutId::REQUESTS, serial: 1 }, None));
        let mut fields = minicbor::Decoder::new(&stored);
        fields.array().unwrap();
        let start = fields.position();
        (0..=20).for_each(|_| fields.skip().unwrap());
        // An array of 31 fields, which ends with nine NULLs and `rows_since`.
        let older = [&[0x98, 31], &stored[start..fields.position()], &[0xf6; 9], &[7]].concat();
        let table: Table = encoding::decode(&older).unwrap();
        assert_eq!((table.rows_since, table.has_wide_rows), (Some(7), false));
    }
}
