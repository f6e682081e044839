//! The catalog's entries for sequences, views and schemas. They are stored as they are, so their fields are a disk format.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::Stop;

use super::names::{PUBLIC, parse_name};
use super::{Catalog, Entry, SCHEMA, SEQUENCE, Sequence, TEXT_KEY_RULE, Table, VIEW, decode, key, scan, unreadable};
use crate::Column;
use crate::error::{Result, fail, sqlstate};
use crate::plan::Reference;

/// PostgreSQL's OID for the schema `public`.
const PUBLIC_SERIAL: u32 = 2200;
/// What it is described as until `COMMENT ON` changes that.
pub const PUBLIC_COMMENT: &str = "standard public schema";

#[derive(Clone, Debug, Encode, Decode)]
pub struct View {
    #[n(0)]
    pub name: String,
    /// From the same counter as tables' serials.
    #[n(1)]
    pub serial: u32,
    #[n(2)]
    pub columns: Vec<Column>,
    /// The query, and the search path that its names are resolved by. Only an earlier release stored another than the default.
    #[n(3)]
    pub source: String,
    #[n(4)]
    pub search_path: Option<String>,
    /// The objects that it uses, directly or through other views.
    #[n(5)]
    pub uses: Vec<String>,
    /// Each table and view that it reads, with the number of columns that it had. `*` does not stand for later ones.
    #[n(6)]
    pub widths: Vec<(String, usize)>,
    #[n(7)]
    pub comment: Option<String>,
    #[cbor(n(8), default)]
    pub grants: super::Grants,
}

/// A schema in SQL's sense: a set of names.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Namespace {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub serial: u32,
    #[n(2)]
    pub comment: Option<String>,
}

impl Catalog<'_> {
    pub fn sequence(&mut self, name: &str) -> Result<Option<Sequence>> {
        self.read(key(SEQUENCE, name))?.map(Entry::into_sequence).transpose()
    }

    /// The sequence that a string names, as the argument of `nextval` does.
    pub fn sequence_written_as(&mut self, text: &str) -> Result<Sequence> {
        let name = parse_name(text)?;
        let Some(found) = self.locate(&name)? else {
            return Err(fail(sqlstate::UNDEFINED_TABLE, format!("relation \"{name}\" does not exist")).into());
        };
        let other = || fail(sqlstate::WRONG_OBJECT_TYPE, format!("\"{}\" is not a sequence", name.name));
        Ok(self.sequence(&found)?.ok_or_else(other)?)
    }

    /// Every sequence. This reads a range, so no plan may depend on it, as on the other lists below.
    pub fn sequences(&mut self) -> Result<Vec<Sequence>> {
        scan(SEQUENCE, self.access)?.iter().map(|value| decode(value)?.into_sequence()).collect()
    }

    /// The sequences that go with a table's columns.
    pub fn sequences_of(&mut self, table: &str) -> Result<Vec<Sequence>> {
        let mut all = self.sequences()?;
        all.retain(|sequence| sequence.owned_by.as_ref().is_some_and(|(owner, _)| owner == table));
        Ok(all)
    }

    pub fn sequences_of_column(&mut self, table: &str, column: usize) -> Result<Vec<Sequence>> {
        let is_column = |sequence: &Sequence| sequence.owned_by.as_ref().is_some_and(|(_, at)| *at == column);
        Ok(self.sequences_of(table)?.into_iter().filter(is_column).collect())
    }

    pub fn put_sequence(&mut self, sequence: Sequence) -> Result<(), Stop> {
        self.write(key(SEQUENCE, &sequence.name), &Entry::Sequence(Box::new(sequence)))
    }

    /// Frees its name, and keeps its counters.
    pub fn remove_sequence(&mut self, name: &str) -> Result<(), Stop> {
        self.access.delete(key(SEQUENCE, name))
    }

    pub fn view(&mut self, name: &str) -> Result<Option<View>> {
        self.read(key(VIEW, name))?.map(|entry| self.complete_view(entry.into_view()?)).transpose()
    }

    pub fn views(&mut self) -> Result<Vec<View>> {
        scan(VIEW, self.access)?.iter().map(|value| self.complete_view(decode(value)?.into_view()?)).collect()
    }

    pub fn put_view(&mut self, view: View) -> Result<(), Stop> {
        self.write(key(VIEW, &view.name), &Entry::View(Box::new(view)))
    }

    pub fn remove_view(&mut self, name: &str) -> Result<(), Stop> {
        self.access.delete(key(VIEW, name))
    }

    /// `public` always exists, and has an entry only for its comment.
    pub fn schema(&mut self, name: &str) -> Result<Option<Namespace>> {
        let stored = self.read(key(SCHEMA, name))?.map(Entry::into_schema).transpose()?;
        let comment = Some(PUBLIC_COMMENT.to_owned());
        Ok(stored.or((name == PUBLIC).then(|| Namespace { name: name.to_owned(), serial: PUBLIC_SERIAL, comment })))
    }

    /// A schema that users may change.
    pub fn existing_schema(&mut self, name: &str) -> Result<Namespace> {
        if matches!(name, "tidemark" | "pg_catalog" | "information_schema") {
            return Err(fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("permission denied for schema {name}")).into());
        }
        if name == super::TEMPORARY_SCHEMA {
            return Err(crate::error::unsupported(
                "this use of a temporary object",
                "Make an ordinary one, and drop it afterwards.",
            )
            .into());
        }
        let missing = || fail(sqlstate::INVALID_SCHEMA_NAME, format!("schema \"{name}\" does not exist"));
        Ok(self.schema(name)?.ok_or_else(missing)?)
    }

    /// Users' schemas other than `public`.
    pub fn schemas(&mut self) -> Result<Vec<Namespace>> {
        let mut all =
            scan(SCHEMA, self.access)?.iter().map(|it| decode(it)?.into_schema()).collect::<Result<Vec<_>>>()?;
        all.retain(|schema| schema.name != PUBLIC);
        Ok(all)
    }

    pub fn put_schema(&mut self, schema: Namespace) -> Result<(), Stop> {
        self.write(key(SCHEMA, &schema.name), &Entry::Schema(schema))
    }

    pub fn remove_schema(&mut self, name: &str) -> Result<(), Stop> {
        self.access.delete(key(SCHEMA, name))
    }

    /// The stored values of [`crate::setting::TEXT_KEYS_NAME_OWNERS`], each after its role. The one for all roles has no name.
    pub fn text_key_rules(&mut self) -> Result<Vec<(String, bool)>> {
        let rule = |value: &bytes::Bytes| match decode(value)? {
            Entry::TextKeyRule(role, names_owners) => Ok((role, names_owners)),
            _ => Err(unreadable().into()),
        };
        scan(TEXT_KEY_RULE, self.access)?.iter().map(rule).collect()
    }

    pub fn set_text_key_rule(&mut self, role: &str, names_owners: Option<bool>) -> Result<(), Stop> {
        match names_owners {
            Some(value) => self.write(key(TEXT_KEY_RULE, role), &Entry::TextKeyRule(role.to_owned(), value)),
            None => self.access.delete(key(TEXT_KEY_RULE, role)),
        }
    }

    /// A table that the catalog itself names, and that must therefore exist.
    pub fn named_table(&mut self, name: &str) -> Result<Arc<Table>> {
        Ok(self.table(name)?.ok_or_else(unreadable)?)
    }

    /// The same, to be changed and put back.
    pub fn table_to_change(&mut self, name: &str) -> Result<Table> {
        self.named_table(name).map(Arc::unwrap_or_clone)
    }

    pub fn change_table(&mut self, name: &str, change: impl FnOnce(&mut Table)) -> Result {
        let mut table = self.table_to_change(name)?;
        change(&mut table);
        Ok(self.put_table(table)?)
    }

    /// The foreign key `name` of the table `child`, if there is one.
    pub fn reference(&mut self, child: &str, name: &str) -> Result<Option<Reference>> {
        let Some(child) = self.table(child)? else { return Ok(None) };
        let Some(key) = child.foreign_keys.iter().find(|key| key.name == name) else { return Ok(None) };
        Ok(Some(Reference::new(key, child.clone(), self.named_table(&key.parent)?)?))
    }

    /// The foreign keys that refer to `parent`, each as its table's name and its own.
    pub fn references_to(&mut self, parent: &Table) -> Result<Vec<(String, super::ForeignKey)>> {
        let mut all = Vec::new();
        for child in &parent.referenced_by {
            let keys = self.table(child)?.map_or(vec![], |child| child.foreign_keys.clone());
            all.extend(keys.into_iter().filter(|key| key.parent == parent.name).map(|key| (child.clone(), key)));
        }
        Ok(all)
    }
}

impl Entry {
    fn into_sequence(self) -> Result<Sequence> {
        if let Self::Sequence(sequence) = self { Ok(*sequence) } else { Err(unreadable().into()) }
    }

    fn into_view(self) -> Result<View> {
        if let Self::View(view) = self { Ok(*view) } else { Err(unreadable().into()) }
    }

    fn into_schema(self) -> Result<Namespace> {
        if let Self::Schema(schema) = self { Ok(schema) } else { Err(unreadable().into()) }
    }
}
