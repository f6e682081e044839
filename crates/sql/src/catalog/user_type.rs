//! The catalog's entries for enums, composite types and domains, and what the name of a type means. The entries are a disk format.
//!
//! Any other entry has only the [outline](tidemark_value::UserType) of a type. That is filled in from here whenever the entry is
//! read, so a plan depends on each type that it uses, and a change of a type writes one key.

use std::sync::Arc;

use minicbor::{Decode, Encode};
use tidemark_base::Stop;
use tidemark_value::{Definition, Field, Form, Label, Modifier, Type, UserType};

use super::{
    Catalog, Check, Entry, Function, TYPE, Table, View, decode, key, resolve_type, scan, shown_name, unreadable,
    written_name,
};
use crate::error::{Checked, Error, Result, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::tree::{Name, TypeName};
use crate::system::{row_type_oid, serial_oid, table_oid};

#[derive(Clone, Debug, Encode, Decode)]
pub struct StoredType {
    #[n(0)]
    pub name: String,
    /// From the same counter as tables' serials.
    #[n(1)]
    pub serial: u32,
    #[n(2)]
    pub kind: TypeKind,
    #[n(3)]
    pub comment: Option<String>,
}

#[derive(Clone, Debug, Encode, Decode)]
pub enum TypeKind {
    /// The labels in order, each after its rank.
    #[n(0)]
    Enum(#[n(0)] Vec<(i64, String)>),
    #[n(1)]
    Composite(#[n(0)] Vec<Field>),
    #[n(2)]
    Domain(#[n(0)] Domain),
}

/// Its texts are written under the default search path.
#[derive(Clone, Debug, Encode, Decode)]
pub struct Domain {
    #[n(0)]
    pub of: Type,
    #[n(1)]
    pub modifier: Modifier,
    #[n(2)]
    pub not_null: bool,
    #[n(3)]
    pub default: Option<String>,
    /// By name, which is the order in which PostgreSQL checks them.
    #[n(4)]
    pub checks: Vec<Check>,
}

impl StoredType {
    pub fn oid(&self) -> u32 {
        serial_oid(self.serial)
    }

    pub fn domain(&self) -> Option<&Domain> {
        if let TypeKind::Domain(domain) = &self.kind { Some(domain) } else { None }
    }

    pub fn labels(&self) -> &[(i64, String)] {
        if let TypeKind::Enum(labels) = &self.kind { labels } else { &[] }
    }

    /// The types of its fields, or its base.
    pub fn parts(&self) -> Vec<(Type, Modifier)> {
        match &self.kind {
            TypeKind::Enum(_) => vec![],
            TypeKind::Composite(fields) => fields.iter().map(|field| (field.of, field.modifier)).collect(),
            TypeKind::Domain(domain) => vec![(domain.of, domain.modifier)],
        }
    }

    pub fn user_type(&self) -> Checked<UserType> {
        let label = |(rank, name): &(i64, String)| Arc::new(Label { rank: *rank, name: name.clone() });
        let form = match &self.kind {
            TypeKind::Enum(labels) => Form::Enum(labels.iter().map(label).collect()),
            TypeKind::Composite(fields) => Form::Composite(fields.clone().into()),
            TypeKind::Domain(domain) => Form::Domain(domain.of, domain.modifier),
        };
        define(self.oid(), &self.name, form)
    }

    /// What its name stands for.
    pub fn as_type(&self) -> Checked<(Type, Modifier)> {
        let user = self.user_type()?;
        Ok(self.domain().map_or((Type::User(user), Modifier::None), |domain| (domain.of, Modifier::Domain(user))))
    }
}

impl Table {
    pub fn row_type(&self) -> Checked<Type> {
        let fields =
            self.visible_columns().map(|(_, it)| Field { name: it.name.clone(), of: it.of, modifier: it.modifier });
        define(self.row_type_oid(), &self.name, Form::Composite(Arc::new(fields.collect()))).map(Type::User)
    }

    pub fn row_type_oid(&self) -> u32 {
        row_type_oid(table_oid(self))
    }
}

impl Catalog<'_> {
    pub fn stored_type(&mut self, name: &str) -> Result<Option<StoredType>> {
        self.read(key(TYPE, name))?.map(|entry| self.complete_type(entry.into_type()?)).transpose()
    }

    /// All of them. This reads a range, so no plan may depend on it.
    pub fn stored_types(&mut self) -> Result<Vec<StoredType>> {
        scan(TYPE, self.access)?.iter().map(|value| self.complete_type(decode(value)?.into_type()?)).collect()
    }

    pub fn put_type(&mut self, stored: StoredType) -> Result<(), Stop> {
        self.note_former_type(&stored.name, Some(&stored))?;
        self.write(key(TYPE, &stored.name), &Entry::Type(Box::new(stored)))
    }

    pub fn remove_type(&mut self, name: &str) -> Result<(), Stop> {
        self.note_former_type(name, None)?;
        self.access.delete(key(TYPE, name))
    }

    pub fn domain(&mut self, domain: UserType) -> Result<Domain> {
        Ok(self.stored_type(&domain.name)?.and_then(|it| it.domain().cloned()).ok_or_else(unreadable)?)
    }

    pub fn change_domain(&mut self, name: &str, change: impl FnOnce(&mut Domain)) -> Result {
        let mut stored = self.stored_type(name)?.ok_or_else(unreadable)?;
        if let TypeKind::Domain(domain) = &mut stored.kind {
            change(domain);
        }
        Ok(self.put_type(stored)?)
    }

    /// A table or a view is a type too, so none may have a type's name.
    pub fn require_no_type(&mut self, name: &str) -> Result {
        let own = super::own_name(name);
        match self.stored_type(name)?.map(|it| it.kind) {
            None => Ok(()),
            Some(TypeKind::Composite(_)) => {
                Err(fail(sqlstate::DUPLICATE_TABLE, format!("relation \"{own}\" already exists")).into())
            }
            Some(_) => Err(fail(sqlstate::DUPLICATE_OBJECT, format!("type \"{own}\" already exists")).into()),
        }
    }

    /// A built-in type comes before any other of its name.
    pub fn resolve_type(&mut self, written: &TypeName) -> Result<(Type, Modifier)> {
        let (of, modifier) = match (&written.of_column, resolve_type(written)) {
            (Some(column), _) => self.type_of_column(column)?,
            (None, Err(_)) if written.name == "record" => (Type::record(), Modifier::None),
            (None, Err(error)) if error.code == sqlstate::UNDEFINED_OBJECT => {
                self.type_named(&written.as_table())?.ok_or(error)?
            }
            (None, built_in) => return Ok(built_in?),
        };
        if !written.modifiers.is_empty() {
            return Err(syntax_error(format!("type modifier is not allowed for type \"{}\"", written.name)).into());
        }
        Ok((if written.array { of.array()? } else { of }, modifier))
    }

    /// A user's type, or that of a table's rows.
    pub fn type_named(&mut self, name: &Name) -> Result<Option<(Type, Modifier)>> {
        for candidate in self.candidates(name) {
            if let Some(stored) = self.stored_type(&candidate)? {
                return Ok(Some(stored.as_type()?));
            } else if let Some(table) = self.table(&candidate)? {
                crate::ddl::temporary::require_lasting(&table.name)?;
                return Ok(Some((table.row_type()?, Modifier::None)));
            } else if self.view(&candidate)?.is_some() {
                return Err(unsupported("a view's name as a type", "Use record, or CREATE TYPE ... AS (...).").into());
            }
        }
        Ok(None)
    }

    /// `table.column%TYPE`.
    pub fn type_of_column(&mut self, column: &Name) -> Result<(Type, Modifier)> {
        let table = column.qualifier.as_deref().map(Name::of_table);
        let table = table.ok_or_else(|| syntax_error(format!("invalid type name \"{column}%TYPE\"")))?;
        let located = self.locate(&table)?;
        let view = located.as_ref().map(|name| self.view(name)).transpose()?.flatten();
        let found = match view {
            // Its rows have no type of their own.
            None if let Some(name) = located.filter(|name| super::is_temporary(name))
                && let Some(table) = self.table(&name)? =>
            {
                table.visible_columns().find(|(_, it)| it.name == column.name).map(|(_, it)| (it.of, it.modifier))
            }
            Some(view) => view.columns.iter().find(|it| it.name == column.name).map(|it| (it.of, it.modifier)),
            None => {
                let missing = || fail(sqlstate::UNDEFINED_TABLE, format!("relation \"{table}\" does not exist"));
                let shape = self.type_named(&table)?.and_then(|(of, _)| of.shape()).ok_or_else(missing)?;
                shape.iter().find(|it| it.name == column.name).map(|it| (it.of, it.modifier))
            }
        };
        let message = || format!("column \"{}\" of relation \"{table}\" does not exist", column.name);
        Ok(found.ok_or_else(|| fail(sqlstate::UNDEFINED_COLUMN, message()))?)
    }

    /// The type that a client has given for a parameter, or that it was told for one.
    pub fn declared_type(&mut self, of: Type) -> Result<Type> {
        let found = match of {
            Type::Declared(oid) if let Some(user) = self.type_with_oid(oid, "")? => Some(Type::User(user)),
            Type::Declared(oid) => self.type_with_oid(oid - 1, "")?.map(Type::UserArray),
            _ => Some(self.complete(of)?),
        };
        let is_whole =
            |of: &Type| of.user().is_none_or(|it| !matches!(it.form, Form::Outline { .. } | Form::Domain(..)));
        let hint = "Send the value as text, with no type or with a domain's base type.";
        Ok(found
            .filter(is_whole)
            .ok_or_else(|| unsupported(format!("a parameter of the type with OID {}", of.oid()), hint))?)
    }

    pub(super) fn complete_table(&mut self, mut table: Arc<Table>) -> Result<Arc<Table>> {
        if table.columns.iter().any(|column| column.of.user().is_some() || column.modifier.domain(column.of).is_some())
        {
            for column in &mut Arc::make_mut(&mut table).columns {
                self.complete_both(&mut column.of, &mut column.modifier)?;
            }
            let Table { columns, absent, .. } = Arc::make_mut(&mut table);
            for (column, value) in columns.iter().zip(absent) {
                *value = column.of.revive(std::mem::take(value))?;
            }
        }
        Ok(table)
    }

    pub(super) fn complete_view(&mut self, mut view: View) -> Result<View> {
        view.columns.iter_mut().try_for_each(|it| self.complete_both(&mut it.of, &mut it.modifier))?;
        Ok(view)
    }

    pub(super) fn complete_function(&mut self, function: &mut Function) -> Result {
        if let Some(table) = function.returned_table.as_ref().map(|name| self.table(name)).transpose()?.flatten() {
            (function.results, function.returned_row) = (table.as_results(), Some(table.row_type()?));
        }
        function.change_types(|of, modifier| self.complete_both(of, modifier))
    }

    fn complete_type(&mut self, mut stored: StoredType) -> Result<StoredType> {
        match &mut stored.kind {
            TypeKind::Enum(_) => {}
            TypeKind::Composite(fields) => {
                fields.iter_mut().try_for_each(|it| self.complete_both(&mut it.of, &mut it.modifier))?
            }
            TypeKind::Domain(domain) => self.complete_both(&mut domain.of, &mut domain.modifier)?,
        }
        Ok(stored)
    }

    pub fn complete_both(&mut self, of: &mut Type, modifier: &mut Modifier) -> Result {
        *of = self.complete(*of)?;
        if let Modifier::Domain(domain) = modifier {
            *domain = self.type_with_oid(domain.oid, &domain.name)?.unwrap_or(*domain);
        }
        Ok(())
    }

    /// One that a statement is in the middle of dropping stays an outline.
    fn complete(&mut self, of: Type) -> Result<Type> {
        let Some(outline) = of.user().filter(|user| !user.is_pseudo()) else { return Ok(of) };
        let user = self.type_with_oid(outline.oid, &outline.name)?.unwrap_or(outline);
        Ok(if of.is_array() { Type::UserArray(user) } else { Type::User(user) })
    }

    /// It is searched for only if it is no longer called by its `former` name.
    fn type_with_oid(&mut self, oid: u32, former: &str) -> Result<Option<UserType>> {
        crate::stack::with_stack(|| {
            if let Some(past) = self.types_at.as_ref().and_then(|it| it.find(oid)) {
                return Ok(Some(self.complete_type(past)?.user_type()?));
            } else if let Some(found) = self.type_under(former, oid)? {
                return Ok(Some(found));
            }
            let is_of_table = crate::system::is_hashed_oid(oid);
            for value in scan(if is_of_table { super::TABLE } else { TYPE }, self.access)? {
                match decode(&value)? {
                    Entry::Type(it) if it.oid() == oid => return self.type_under(&it.name, oid),
                    Entry::Table { table, .. } if table.row_type_oid() == oid => {
                        return self.type_under(&table.name, oid);
                    }
                    _ => {}
                }
            }
            Ok(None)
        })
    }

    fn type_under(&mut self, name: &str, oid: u32) -> Result<Option<UserType>> {
        if crate::system::is_hashed_oid(oid) {
            let table = self.table(name)?.filter(|table| table.row_type_oid() == oid);
            return Ok(table.map(|table| table.row_type()).transpose()?.and_then(Type::user));
        }
        // Another type may have taken the name, and be made of this one. So it is not completed until it has been told apart.
        let stored = self.read(key(TYPE, name))?.map(Entry::into_type).transpose()?.filter(|it| it.oid() == oid);
        stored.map(|it| Ok(self.complete_type(it)?.user_type()?)).transpose()
    }
}

impl Entry {
    fn into_type(self) -> Result<StoredType> {
        if let Self::Type(stored) = self { Ok(*stored) } else { Err(Error::from(unreadable())) }
    }
}

fn define(oid: u32, name: &str, form: Form) -> Checked<UserType> {
    let is_hidden = !Type::from_name(name, &[]).is_err_and(|error| error.code == sqlstate::UNDEFINED_OBJECT);
    let shown = if is_hidden { written_name(name) } else { shown_name(name) };
    UserType::new(Definition { oid, name: name.into(), shown: shown.into(), form })
}

/// Whether a value of this type is, or has in it, one of the type with this OID.
pub fn uses_type((of, modifier): (Type, Modifier), oid: u32) -> bool {
    of.has_part(modifier, &|of, modifier| {
        of.user().into_iter().chain(modifier.domain(of).map(|it| it.0)).any(|user| user.oid == oid)
    })
}

pub fn type_key(name: &str) -> bytes::Bytes {
    key(TYPE, name)
}
