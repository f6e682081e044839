//! An index, and how a row becomes its entry.
//!
//! To the protocol an index is one more table, with the layout of the table that it indexes. So its entries have the
//! same writers and holders as their rows, and are fenced, replicated and versioned as those are.
//!
//! An entry's key is the fragment, the indexed columns, and whichever primary-key columns those leave out. Its value is
//! the row's key without the fragment. Included columns end the key. A unique index is no different, so its validation can hold duplicates.

use bytes::Bytes;
use minicbor::{Decode, Encode};
use tidemark_base::{Fragment, OwnerId, Span, TableId};
use tidemark_value::Zone;
use tidemark_value::{SqlError, Type, Value, key};

use super::layout::KEY_BYTES_MAX;
use super::{ForeignKey, IndexExpression, IndexForm, Table, TableColumn};
use crate::error::{fail, sqlstate};
use crate::plan::Formulas;
use crate::syntax::schema_tree::IndexKind;

/// Sorts after every entry of a fragment, as no column's encoding starts with it.
const PROGRESS_KEY: [u8; 1] = [u8::MAX];

#[derive(Clone, Debug, Encode, Decode)]
pub struct Index {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub id: TableId,
    #[n(2)]
    pub kind: IndexKind,
    /// As they were declared. Here and in `key`, a number may stand for an [expression](Self::expression).
    #[n(3)]
    pub columns: Vec<usize>,
    /// The order of the entries: the owner, then the columns of an entry's key.
    #[n(4)]
    pub key: Vec<usize>,
    /// How many of `key` are the owner or were declared.
    #[n(5)]
    pub width: usize,
    /// Whether it was made with its table, so that no row has ever lacked an entry.
    #[n(6)]
    pub always_built: bool,
    /// Makes it the validation of a rule. It then has no entries, and only its owners' progress. A row that its `form` selects breaks the rule.
    #[n(7)]
    pub rule: Option<RowRule>,
    /// For each of `columns`, unless none was declared with more than its name. This is only shown.
    #[cbor(n(8), default)]
    pub styles: Vec<ColumnStyle>,
    #[n(9)]
    pub form: Option<Box<IndexForm>>,
    /// Set by the compiler while some part that this site holds is not built. The planner then does without the index.
    #[cbor(skip)]
    pub is_unbuilt: bool,
    /// Set by the compiler on a retired index, in the table that a write works with.
    #[cbor(skip)]
    pub is_retired: bool,
}

/// What may follow a column in `CREATE INDEX`. An index is read either way, and the order in which it is kept changes no answer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
pub struct ColumnStyle {
    #[n(0)]
    pub class: Option<String>,
    #[n(1)]
    pub is_descending: bool,
    #[n(2)]
    pub has_nulls_first: bool,
}

impl ColumnStyle {
    /// Under the collation "C", these order text as the usual classes do.
    pub const CLASSES: [&str; 3] = ["text_pattern_ops", "varchar_pattern_ops", "bpchar_pattern_ops"];

    /// The columns of an index, each as SQL, as `CREATE INDEX` has them.
    pub fn list(names: impl IntoIterator<Item = String>, styles: &[Self]) -> String {
        let column = |(at, name): (usize, String)| name + &styles.get(at).map(Self::clauses).unwrap_or_default();
        Vec::from_iter(names.into_iter().enumerate().map(column)).join(", ")
    }

    fn clauses(&self) -> String {
        let order = match (self.is_descending, self.has_nulls_first) {
            (false, false) => "",
            (false, true) => " NULLS FIRST",
            (true, false) => " DESC NULLS LAST",
            (true, true) => " DESC",
        };
        self.class.as_ref().map_or(String::new(), |class| format!(" {class}")) + order
    }
}

/// A condition that every row must meet, or leave NULL.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct RowRule {
    /// In SQL.
    #[n(0)]
    pub predicate: String,
    /// What it calls the table's columns, which a transaction may be renaming.
    #[n(1)]
    pub column_names: Vec<String>,
    /// The columns that a new foreign key is to refer to, if that is what the rule is for. No row may then give up its values
    /// in them, and the predicate is `true`.
    #[cbor(n(2), default)]
    pub kept_columns: Vec<usize>,
    /// The types that it gives the table's columns, which a transaction may be widening.
    #[cbor(n(3), default)]
    pub column_types: Vec<Type>,
    /// What it calls the table.
    #[n(4)]
    pub table_name: Option<String>,
    /// That of the session which asks for it, unless that is UTC. From format 12 on.
    #[n(5)]
    pub time_zone: Option<String>,
    /// The owners whose rows the statement's own transaction may be mending. One of those that breaks the rule is only a suspect. From format 13 on.
    #[n(6)]
    pub mended_owners: Option<Vec<OwnerId>>,
    /// With `kept_columns`, only a row that has a child under this key must keep them. Without, every row must have its parent. From format 13 on.
    #[n(7)]
    pub reference: Option<Box<TriedReference>>,
}

/// A foreign key that is being validated.
#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct TriedReference {
    #[n(0)]
    pub key: ForeignKey,
    #[n(1)]
    pub child: (String, TableId),
    /// In the child's rule: the name and the id of the validation that keeps the parents.
    #[n(2)]
    pub keeper: Option<(String, TableId)>,
}

impl RowRule {
    pub fn zone(&self) -> crate::error::Checked<Zone> {
        self.time_zone.as_deref().map_or(Ok(Zone::UTC), Zone::of_setting)
    }

    pub fn new(table: &Table, predicate: &str) -> Self {
        let name = |column: &TableColumn| if column.is_hidden { String::new() } else { column.name.clone() };
        let column_names = table.columns.iter().map(name).collect();
        let column_types = table.columns.iter().map(|column| column.of).collect();
        let table_name = Some(table.name.clone());
        Self {
            predicate: predicate.to_owned(),
            column_names,
            column_types,
            table_name,
            kept_columns: vec![],
            time_zone: None,
            mended_owners: None,
            reference: None,
        }
    }

    pub fn may_be_mended(&self, owner: OwnerId) -> bool {
        self.mended_owners.as_ref().is_some_and(|owners| owners.contains(&owner))
    }
}

/// Where one row is in one index.
#[derive(Clone, PartialEq, Eq)]
pub struct IndexEntry {
    pub key: Bytes,
    /// How many bytes of `key` no other entry may start with. None if the index is not unique, or a column is NULL.
    pub unique_bytes: Option<usize>,
    /// Set if the index's texts fail on the row. Like one that is too long, such an entry cannot be stored.
    pub error: Option<Box<SqlError>>,
}

impl Index {
    pub fn new(
        name: String,
        id: TableId,
        kind: IndexKind,
        columns: Vec<usize>,
        form: Option<Box<IndexForm>>,
        table: &Table,
    ) -> Self {
        let mut key = vec![table.key[0]];
        let mut extend = |more: &[usize]| {
            for column in more {
                if !key.contains(column) {
                    key.push(*column);
                }
            }
            key.len()
        };
        let width = extend(&columns);
        extend(&table.key);
        // A query that needs one of the others reads the row.
        let is_read_back = |&at: &usize| table.columns[at].of.is_indexable() && key::round_trips(table.columns[at].of);
        extend(&Vec::from_iter(form.iter().flat_map(|it| &it.included).copied().filter(is_read_back)));
        Self {
            name,
            id,
            kind,
            columns,
            key,
            width,
            always_built: false,
            rule: None,
            styles: vec![],
            form,
            is_unbuilt: false,
            is_retired: false,
        }
    }

    pub fn is_unique(&self) -> bool {
        self.kind != IndexKind::Plain
    }

    pub fn is_validating(&self) -> bool {
        self.kind == IndexKind::Validating
    }

    /// Whether statements see it.
    pub fn is_in_force(&self) -> bool {
        !self.is_validating()
    }

    pub fn is_constraint(&self) -> bool {
        self.kind == IndexKind::Constraint && self.is_in_force()
    }

    /// The one that a number in `columns` or `key` stands for, if that is no column's.
    #[inline]
    pub fn expression(&self, column: usize) -> Option<&IndexExpression> {
        self.form.as_ref()?.expressions.get(column.checked_sub(IndexForm::FIRST_EXPRESSION)?)
    }

    pub fn predicate(&self) -> Option<&str> {
        self.form.as_ref()?.predicate.as_deref()
    }

    pub fn included(&self) -> &[usize] {
        self.form.as_ref().map_or(&[], |form| &form.included)
    }

    pub fn texts(&self) -> impl Iterator<Item = &String> {
        self.form.iter().flat_map(|form| form.texts())
    }

    #[inline]
    pub fn has_texts(&self) -> bool {
        self.form.as_ref().is_some_and(|form| form.predicate.is_some() || !form.expressions.is_empty())
    }

    /// The columns that its texts read.
    pub fn reads(&self) -> &[usize] {
        self.form.as_ref().map_or(&[], |form| &form.reads)
    }

    /// Whether its definition names the column.
    pub fn uses(&self, column: usize) -> bool {
        [&self.columns, self.included(), self.reads()].iter().any(|columns| columns.contains(&column))
    }

    /// Its texts, if they have been compiled.
    pub fn formulas(&self) -> Option<&Formulas> {
        self.form.as_ref()?.compiled.0.get().map(|it| &**it)
    }

    /// The entry of a row that has one. Its expressions have given the `computed` values.
    #[inline]
    pub fn entry(&self, owner: OwnerId, row: &[Value], computed: &[Value]) -> IndexEntry {
        let (declared, rest) = self.key.split_at(self.width);
        let mut key = Fragment { table: self.id, owner }.prefix().to_vec();
        declared[1..].iter().for_each(|&column| key::encode(Self::value(column, row, computed), &mut key));
        let is_bound = self.is_unique() && !declared.iter().any(|&column| Self::value(column, row, computed).is_null());
        let unique_bytes = is_bound.then_some(key.len());
        rest.iter().for_each(|&column| key::encode(&row[column], &mut key));
        IndexEntry { key: key.into(), unique_bytes, error: None }
    }

    #[inline]
    pub fn value<'row>(column: usize, row: &'row [Value], computed: &'row [Value]) -> &'row Value {
        column.checked_sub(IndexForm::FIRST_EXPRESSION).map_or_else(|| &row[column], |at| &computed[at])
    }

    /// Some of its `columns` or `key`, for a message.
    pub fn names(&self, columns: &[usize], table: &Table) -> String {
        let name = |&at: &usize| self.expression(at).map_or_else(|| &*table.columns[at].name, |it| &it.source);
        Vec::from_iter(columns.iter().map(name)).join(", ")
    }

    /// Why an entry that does not fit is refused.
    pub fn refusal(&self, entry: &IndexEntry) -> SqlError {
        entry.error.as_deref().cloned().unwrap_or_else(|| self.too_long())
    }

    /// Where an owner records how much of its part is built.
    pub fn progress_key(&self, owner: OwnerId) -> Bytes {
        Fragment { table: self.id, owner }.key(&PROGRESS_KEY)
    }

    /// Where a validation lists the values that it has seen in two rows. It has the serial after its own for that.
    pub fn suspects(&self, owner: OwnerId) -> Fragment {
        Fragment { table: TableId { serial: self.id.serial + 1, ..self.id }, owner }
    }

    /// The part of `span` that holds entries.
    pub fn entries_in(&self, span: Span) -> Span {
        Span { end: self.progress_key(span.fragment().owner).min(span.end), ..span }
    }

    pub fn too_long(&self) -> SqlError {
        let message = format!("an entry exceeds the maximum of {KEY_BYTES_MAX} bytes for index \"{}\"", self.name);
        fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message).with_constraint(&self.name)
    }
}

impl IndexEntry {
    pub fn fits(&self) -> bool {
        self.key.len() <= KEY_BYTES_MAX && self.error.is_none()
    }

    /// Stands for an entry that does not fit. It is still too long, but takes little memory.
    pub fn cut_short(self) -> Self {
        Self {
            key: Bytes::copy_from_slice(&self.key[..self.key.len().min(KEY_BYTES_MAX + 1)]),
            unique_bytes: None,
            ..self
        }
    }

    pub fn value(row_key: &Bytes) -> Bytes {
        row_key.slice(Fragment::BYTES..)
    }
}

impl Table {
    /// The key of the row that an entry stands for.
    pub fn indexed_row(&self, entry_key: &[u8], entry_value: &[u8]) -> Bytes {
        Fragment { table: self.id, owner: Fragment::of(entry_key).owner }.key(entry_value)
    }

    /// `(a, b)=(1, 2)`, for a message.
    pub fn describe_values(&self, columns: &[usize], row: &[Value]) -> String {
        let values: Vec<_> = columns.iter().map(|&column| row[column].to_string()).collect();
        format!("({})=({})", self.column_names(columns).join(", "), values.join(", "))
    }

    pub fn column_names(&self, columns: &[usize]) -> Vec<&str> {
        columns.iter().map(|&column| self.columns[column].name.as_str()).collect()
    }
}
