//! A foreign key, ready to be enforced: the statements that do so, and whose rows they must look at.
//!
//! As in PostgreSQL, the checks and the actions are ordinary statements, so they use indexes, defaults and constraints like any
//! other. Each names one owner. Their parameters are the key's values, that owner, and for a cascading update the new values.

use std::borrow::Cow;
use std::sync::Arc;

use tidemark_base::{Access, Fragment, Mode, OwnerId};
use tidemark_value::{Cast, CastContext, SqlError, Type, Value};

use crate::catalog::{ForeignKey, ReferentialAction, Table, quoted, written_name};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::survey::Survey;

/// The foreign keys that one write may bear on.
#[derive(Clone, Default)]
pub struct References {
    /// Those of which its table is the child, and those of which it is the parent.
    pub outbound: Vec<Arc<Reference>>,
    pub inbound: Vec<Arc<Reference>>,
}

pub struct Reference {
    pub key: ForeignKey,
    pub child: Arc<Table>,
    pub parent: Arc<Table>,
    /// For each column, from the child's type to that of its parameter.
    casts: Vec<Option<Cast>>,
    /// For each column, what follows the child's name for it so that it is compared as the parent's type.
    pub written_casts: Vec<String>,
    /// Of the key's values and the owner.
    pub types: Vec<Type>,
    pub find_parent: String,
    find_child: String,
}

impl Reference {
    pub fn new(key: &ForeignKey, child: Arc<Table>, parent: Arc<Table>) -> Checked<Self> {
        let (mut casts, mut written_casts, mut types) = (Vec::new(), Vec::new(), Vec::new());
        for (&column, &parent_column) in key.columns.iter().zip(&key.parent_columns) {
            let (from, to) = (&child.columns[column], &parent.columns[parent_column]);
            let of = if from.of.is_integer() && to.of.is_integer() { Type::Int8 } else { to.of };
            let cast = Cast::resolve(from.of, of, CastContext::Implicit).ok_or_else(|| {
                let is_moment = |of| matches!(of, Type::Date | Type::Timestamp | Type::Timestamptz);
                if (from.of, of) == (Type::Float8, Type::Real) || is_moment(from.of) && is_moment(of) {
                    return unsupported("a foreign key to a column of a narrower type", "Give both columns one type.");
                }
                let message = format!("foreign key constraint \"{}\" cannot be implemented", key.name);
                fail(sqlstate::DATATYPE_MISMATCH, message).with_detail(format!(
                    "Key columns \"{}\" and \"{}\" are of incompatible types: {} and {}.",
                    from.name, to.name, from.of, to.of
                ))
            })?;
            casts.push(Some(cast).filter(|cast| !cast.is_identity()));
            // Between other types, `=` may be another than the key's own. A cast keeps an index from being used.
            let is_text = |of| matches!(of, Type::Text | Type::Varchar);
            let is_alike = from.of == of || from.of.is_integer() && of.is_integer() || is_text(from.of) && is_text(of);
            written_casts.push(if is_alike {
                String::new()
            } else {
                format!("::{}", of.user().map_or_else(|| quoted(of.short_name()), |user| written_name(&user.name)))
            });
            types.push(of);
        }
        types.push(Type::Text);
        let (find_parent, find_child) =
            (find(&parent, &key.parent_columns, &[], &[]), find(&child, &key.columns, &written_casts, &[]));
        Ok(Self { key: key.clone(), child, parent, casts, written_casts, types, find_parent, find_child })
    }

    /// The query for a child that has these `values`. Under MATCH FULL, some may be NULL.
    pub fn find_child(&self, values: &[Value]) -> Cow<'_, str> {
        match values.iter().any(Value::is_null) {
            true => find(&self.child, &self.key.columns, &self.written_casts, values).into(),
            false => self.find_child.as_str().into(),
        }
    }

    /// The key's values in a row of the child, as parameters.
    pub fn child_values(&self, row: &[Value]) -> Checked<Vec<Value>> {
        let value = |(&column, cast): (&usize, &Option<Cast>)| match cast {
            Some(cast) => cast.apply(row[column].clone()),
            None => Ok(row[column].clone()),
        };
        self.key.columns.iter().zip(&self.casts).map(value).collect()
    }

    pub fn parent_values(&self, row: &[Value]) -> Vec<Value> {
        self.key.parent_columns.iter().map(|&column| row[column].clone()).collect()
    }

    /// The statement that carries out an action which changes the children, with its parameters' types.
    pub fn action(&self, action: ReferentialAction, is_delete: bool) -> (String, Vec<Type>) {
        let (child, condition) =
            (written_name(&self.child.name), condition(&self.child, &self.key.columns, &self.written_casts, &[]));
        let mut types = self.types.clone();
        if action == ReferentialAction::Cascade && is_delete {
            return (format!("DELETE FROM {child} WHERE {condition}"), types);
        }
        let mut assign = |(index, name): (usize, &str)| match action {
            ReferentialAction::SetNull => format!("{} = NULL", quoted(name)),
            ReferentialAction::SetDefault => format!("{} = DEFAULT", quoted(name)),
            _ => {
                types.push(self.types[index]);
                format!("{} = ${}", quoted(name), types.len())
            }
        };
        let listed = self.key.columns_set_on_delete().filter(|_| is_delete);
        let assignments: Vec<_> = self
            .child
            .column_names(listed.as_ref().unwrap_or(&self.key.columns))
            .into_iter()
            .enumerate()
            .map(&mut assign)
            .collect();
        (format!("UPDATE {child} SET {} WHERE {condition}", assignments.join(", ")), types)
    }

    /// The owner of the parent with these `values`, if they or its table say.
    pub fn named_owner<'a>(&'a self, values: &'a [Value]) -> Option<&'a str> {
        let named = self.key.parent_columns.iter().position(|&column| column == self.parent.key[0]);
        self.parent.home.as_deref().or(named.and_then(|at| values[at].as_str()))
    }

    pub fn holds_parents(&self, owner: OwnerId, access: &dyn Access) -> bool {
        is_usable(&self.parent, owner, access)
    }

    /// The owners that may have the parent of a row of `child_owner` with these `values`.
    pub fn parent_owners(&self, child_owner: OwnerId, values: &[Value], access: &dyn Access) -> Checked<Vec<OwnerId>> {
        let may_cross = |owner| self.key.crossings.contains(&(owner, child_owner));
        let is_usable = |owner| self.holds_parents(owner, access);
        let Some(name) = self.named_owner(values) else {
            let others = access.placement().owners().filter(|&owner| may_cross(owner));
            return Ok([child_owner].into_iter().chain(others).filter(|&owner| is_usable(owner)).collect());
        };
        match access.placement().owner_named(name) {
            Some(owner) if !is_usable(owner) => Err(self.not_held(&self.parent, owner, access)),
            Some(owner) if owner != child_owner && !may_cross(owner) => {
                let (name, child) = (&self.key.name, &self.child.name);
                let message =
                    format!("foreign key \"{name}\" is older than this site's copy of the rows that it refers to");
                let hint =
                    format!("Run ALTER TABLE {child} VALIDATE CONSTRAINT {name}, which admits the present copies.");
                Err(fail(sqlstate::NO_COPY_HELD, message).with_hint(hint))
            }
            owner => Ok(owner.into_iter().collect()),
        }
    }

    /// The owners that may have children of a row of `parent_owner`. It fails unless all their rows are held here.
    pub fn child_owners(&self, parent_owner: OwnerId, access: &mut dyn Access) -> Result<Vec<OwnerId>> {
        let mut owners = Vec::new();
        for owner in self.child.owners(access.placement()) {
            match self.may_refer(owner, parent_owner, access)? {
                Some(false) => {}
                _ if is_usable(&self.child, owner, access) => owners.push(owner),
                Some(true) => return Err(self.not_held(&self.child, owner, access).into()),
                None => return Err(self.unsurveyed(owner, access).into()),
            }
        }
        Ok(owners)
    }

    /// None until the children's site has told.
    fn may_refer(&self, owner: OwnerId, parent_owner: OwnerId, access: &mut dyn Access) -> Result<Option<bool>> {
        if self.key.admits(parent_owner, owner) {
            return Ok(Some(true));
        }
        let Some(survey) = Survey::of(self, owner, access.placement()) else { return Ok(Some(false)) };
        survey.refers_to(parent_owner, access)
    }

    fn unsurveyed(&self, owner: OwnerId, access: &dyn Access) -> SqlError {
        let name = access.placement().owner_name(owner);
        self.not_held(&self.child, owner, access).with_hint(format!(
            "The key is from before the upgrade, and the sites have yet to say whose rows those of {name} refer to. Try again soon."
        ))
    }

    /// For a child whose parent is missing.
    pub fn missing_parent(&self, values: &[Value]) -> SqlError {
        if self.key.rules.matches_fully && values.iter().any(Value::is_null) {
            let detail = "MATCH FULL does not allow mixing of null and nonnull key values.";
            return self.child_violation().with_detail(detail);
        }
        let (key, parent) = (describe(&self.child, &self.key.columns, values), &self.parent.name);
        let error = self.child_violation().with_detail(format!("Key {key} is not present in table \"{parent}\"."));
        match self.parent.has_owner_outside_key() {
            true => error.with_hint("A row can refer only to rows that its site holds, and not to a report copy."),
            false => error,
        }
    }

    fn child_violation(&self) -> SqlError {
        let (child, name) = (&self.child.name, &self.key.name);
        self.violation(format!("insert or update on table \"{child}\" violates foreign key constraint \"{name}\""))
    }

    /// For a parent that has gone although it has children.
    pub fn still_referenced(&self, values: &[Value]) -> SqlError {
        let (parent, name, child) = (&self.parent.name, &self.key.name, &self.child.name);
        let key = describe(&self.parent, &self.key.parent_columns, values);
        self.violation(format!(
            "update or delete on table \"{parent}\" violates foreign key constraint \"{name}\" on table \"{child}\""
        ))
        .with_detail(format!("Key {key} is still referenced from table \"{child}\"."))
    }

    fn violation(&self, message: String) -> SqlError {
        fail(sqlstate::FOREIGN_KEY_VIOLATION, message)
            .with_table(crate::catalog::split_name(&self.child.name))
            .with_constraint(&self.key.name)
    }

    fn not_held(&self, table: &Table, owner: OwnerId, access: &dyn Access) -> SqlError {
        let placement = access.placement();
        let (name, site, owner) =
            (&table.name, placement.site_name(access.writing_site()), placement.owner_name(owner));
        let section = if table.home.is_some() { "home_copies" } else { "copies" };
        let message = format!(
            "foreign key \"{}\" cannot be checked at {site}, which holds no copy of {owner}'s rows of {name} that a write may use",
            self.key.name
        );
        fail(sqlstate::NO_COPY_HELD, message).with_constraint(&self.key.name).with_hint(format!(
            "A report copy may be out of date. Give {site} a real copy under [{section}.{name}] in the cluster file."
        ))
    }
}

/// Whether a transaction that writes may read these rows here.
fn is_usable(table: &Table, owner: OwnerId, access: &dyn Access) -> bool {
    let holding = access.placement().holding(access.writing_site(), Fragment { table: table.id, owner });
    holding.is_some_and(|holding| holding.mode != Mode::Report) && table.owners(access.placement()).contains(&owner)
}

fn find(table: &Table, columns: &[usize], casts: &[String], values: &[Value]) -> String {
    format!("SELECT 1 FROM {} WHERE {} LIMIT 1", written_name(&table.name), condition(table, columns, casts, values))
}

/// A column whose place in `values` is NULL must be NULL. The others must equal their parameters.
fn condition(table: &Table, columns: &[usize], casts: &[String], values: &[Value]) -> String {
    let names = table.column_names(columns).into_iter().chain([table.columns[table.key[0]].name.as_str()]);
    let term = |(at, name): (usize, &str)| match values.get(at) {
        Some(Value::Null) => format!("{} IS NULL", quoted(name)),
        _ => format!("{}{} = ${}", quoted(name), casts.get(at).map_or("", String::as_str), at + 1),
    };
    names.enumerate().map(term).collect::<Vec<_>>().join(" AND ")
}

fn describe(table: &Table, columns: &[usize], values: &[Value]) -> String {
    let values: Vec<_> = values.iter().map(Value::to_string).collect();
    format!("({})=({})", table.column_names(columns).join(", "), values.join(", "))
}
