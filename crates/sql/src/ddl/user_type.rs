//! Makes, changes and drops enums and composite types, and does what they share with [`super::domain`]s.

use std::ops::Range;

use tidemark_value::{Field, Modifier, Type};

use super::dependents::{Removal, objects_depend};
use super::texts::Watch;
use super::{Statement, column, domain, excuse, indexed_types, missing, owner, rename, table, tried_types};
use crate::catalog::{Catalog, StoredType, TypeKind, full_name, literal, name_beside, own_name, quoted, uses_type};
use crate::error::{Checked, Result, SqlError, fail, sqlstate, unsupported};
use crate::syntax::Word;
use crate::syntax::schema_tree::{Alteration, ColumnChange, Renaming};
use crate::syntax::tree::{Name, TypeName};
use crate::syntax::type_tree::{TypeChange, TypeDefinition, TypeStatement};
use crate::syntax::{COLUMNS_MAX, NAME_BYTES_MAX};
use crate::{Notice, Severity, Tag};

/// Rows hold ranks, so a label that is added later must find a free one between its neighbours'.
const RANK_STEP: i64 = 1 << 44;
/// It takes one this near the other neighbour than the one that it names, since the next is likely to name the same.
const RANK_NEAR: i64 = 1 << 35;
/// Types that are made of others are read by recursion.
const NESTING_MAX: usize = 16;

pub fn run(written: &TypeStatement, statement: &mut Statement, catalog: &mut Catalog) -> Result<Tag> {
    match written {
        TypeStatement::Create(name, definition) => create(name, definition, statement, catalog),
        TypeStatement::Alter { name, is_domain, change } => {
            let stored = find(name, *is_domain, catalog)?
                .ok_or_else(|| missing(sqlstate::UNDEFINED_OBJECT, "type", &name.to_string()))?;
            indexed_types::require_unaffected(&stored, change, catalog)?;
            tried_types::end_trials(&stored, Some(change), catalog)?;
            alter(stored, change, statement, catalog)?;
            Ok(match change {
                TypeChange::Comment(_) => Tag::Comment,
                _ if *is_domain => Tag::AlterDomain,
                _ => Tag::AlterType,
            })
        }
        TypeStatement::Drop { names, is_domain, if_exists, cascade } => {
            let mut all = Vec::new();
            for name in names {
                match find(&name.as_table(), *is_domain, catalog)? {
                    Some(_) if name.array => return Err(objects_depend(&[format!("type {}", name.name)]).into()),
                    Some(stored) => all.push(stored),
                    None => {
                        excuse(*if_exists, missing(sqlstate::UNDEFINED_OBJECT, "type", &name.name), statement.notices)?
                    }
                }
            }
            drop_all(all, *cascade, statement, catalog)?;
            Ok(if *is_domain { Tag::DropDomain } else { Tag::DropType })
        }
    }
}

fn find(name: &Name, is_domain: bool, catalog: &mut Catalog) -> Result<Option<StoredType>> {
    for candidate in catalog.candidates(name) {
        match catalog.stored_type(&candidate)? {
            Some(stored) if is_domain && stored.domain().is_none() => return Err(is_not("a domain", &stored).into()),
            Some(stored) => return Ok(Some(stored)),
            None if catalog.table(&candidate)?.is_some() => {
                let error = fail(sqlstate::WRONG_OBJECT_TYPE, format!("{name} is a table's row type"));
                return Err(error.with_hint("Use ALTER TABLE or DROP TABLE.").into());
            }
            None => {}
        }
    }
    Ok(None)
}

pub fn is_not(kind: &str, stored: &StoredType) -> SqlError {
    fail(sqlstate::WRONG_OBJECT_TYPE, format!("{} is not {kind}", own_name(&stored.name)))
}

fn create(name: &Name, definition: &TypeDefinition, statement: &mut Statement, catalog: &mut Catalog) -> Result<Tag> {
    let name = catalog.new_name(name)?;
    require_free(&name, catalog)?;
    let kind = match definition {
        TypeDefinition::Enum(labels) => {
            let mut ranked = Vec::new();
            for (label, place) in labels.iter().zip(1i64..) {
                crate::run::pay(catalog.access, 8 * ranked.len())?;
                require_new_label(&ranked, label).map_err(|error| match error.code {
                    sqlstate::DUPLICATE_OBJECT => fail(sqlstate::UNIQUE_VIOLATION, error.message.clone()),
                    _ => error,
                })?;
                ranked.push((place.checked_mul(RANK_STEP).ok_or_else(no_room)?, label.clone()));
            }
            TypeKind::Enum(ranked)
        }
        TypeDefinition::Composite(_) if catalog.is_taken(&name)? => {
            return Err(super::already_exists(own_name(&name)).into());
        }
        TypeDefinition::Composite(written) => {
            let mut fields = Vec::new();
            written.iter().try_for_each(|(name, of)| add_field(&mut fields, name, of, catalog))?;
            TypeKind::Composite(fields)
        }
        TypeDefinition::Domain { base, .. } => TypeKind::Domain(domain::over(base, catalog)?),
    };
    let stored = StoredType { serial: catalog.new_table_id("")?.serial, name: name.clone(), kind, comment: None };
    let rivals = Watch::of_names(&[&name], catalog)?;
    put(stored, catalog)?;
    rivals.require_unchanged("a type", catalog)?;
    let TypeDefinition::Domain { not_null, default, checks, .. } = definition else { return Ok(Tag::CreateType) };
    let changes = [TypeChange::SetNotNull(*not_null)]
        .into_iter()
        .chain(default.clone().map(|it| TypeChange::SetDefault(Some(it))));
    for change in changes.chain(checks.iter().cloned().map(TypeChange::AddCheck)) {
        domain::change(catalog.stored_type(&name)?.expect("it was just made"), &change, statement, catalog)?;
    }
    Ok(Tag::CreateDomain)
}

fn put(stored: StoredType, catalog: &mut Catalog) -> Result {
    if stored.parts().into_iter().any(|part| uses_type(part, stored.oid())) {
        let message = format!("composite type {} cannot be made a member of itself", own_name(&stored.name));
        return Err(fail(sqlstate::INVALID_TABLE_DEFINITION, message).into());
    }
    require_shallow(&stored)?;
    Ok(catalog.put_type(stored)?)
}

fn require_shallow(stored: &StoredType) -> Checked<()> {
    fn depth((of, modifier): (Type, Modifier)) -> usize {
        let fields = of.element().unwrap_or(of).shape().into_iter().flat_map(|shape| shape.iter());
        let parts = modifier.domain_base().into_iter().chain(fields.map(|it| (it.of, it.modifier)));
        1 + parts.map(depth).max().unwrap_or(0)
    }
    match stored.parts().into_iter().map(depth).any(|depth| depth >= NESTING_MAX) {
        true => Err(crate::error::too_complex()),
        false => Ok(()),
    }
}

fn require_free(name: &str, catalog: &mut Catalog) -> Result {
    if catalog.stored_type(name)?.is_some() || catalog.table(name)?.is_some() || catalog.view(name)?.is_some() {
        return Err(fail(sqlstate::DUPLICATE_OBJECT, format!("type \"{}\" already exists", own_name(name))).into());
    }
    Ok(())
}

fn alter(mut stored: StoredType, change: &TypeChange, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    match (change, &mut stored.kind) {
        (TypeChange::Owner(owner), _) => return owner::require_administrator(owner, statement, catalog),
        (TypeChange::Comment(comment), _) => stored.comment.clone_from(comment),
        (TypeChange::Rename(Renaming::To(new)), _) => return move_to(&name_beside(&stored.name, new), stored, catalog),
        (TypeChange::Rename(Renaming::ToSchema(schema)), _) => {
            let new = full_name(&catalog.existing_schema(schema)?.name, own_name(&stored.name));
            return if new == stored.name { Ok(()) } else { move_to(&new, stored, catalog) };
        }
        (TypeChange::AddLabel { label, neighbour, is_after, if_not_exists }, TypeKind::Enum(labels)) => {
            match require_new_label(labels, label) {
                Err(error) => {
                    return Ok(excuse(
                        *if_not_exists && error.code == sqlstate::DUPLICATE_OBJECT,
                        error,
                        statement.notices,
                    )?);
                }
                Ok(()) => add_label(labels, label, neighbour.as_deref(), *is_after)?,
            }
        }
        (TypeChange::RenameLabel { old, new }, TypeKind::Enum(labels)) => {
            let at = place_of(labels, old)?;
            require_new_label(labels, new)?;
            labels[at].1.clone_from(new);
            let is_old = |word: &Word| matches!(word, Word::String(text) if text == old);
            return put_and_follow(stored, Watch::of_names(&[old], catalog)?, is_old, &literal(new), catalog);
        }
        (TypeChange::AddLabel { .. } | TypeChange::RenameLabel { .. }, _) => {
            return Err(is_not("an enum", &stored).into());
        }
        (TypeChange::Rename(Renaming::Column { old, new }), TypeKind::Composite(fields)) => {
            let at = field_named(fields, old)?;
            require_new_field(fields, new)?;
            fields[at].name.clone_from(new);
            return put_and_follow(
                stored,
                Watch::of_names(&[old], catalog)?,
                |word| word.is(old),
                &quoted(new),
                catalog,
            );
        }
        (TypeChange::Fields(changes), TypeKind::Composite(fields)) => {
            changes.iter().try_for_each(|change| change_field(fields, change, statement, catalog))?;
            if !changes.iter().all(|change| matches!(change, Alteration::AddColumn { .. })) {
                require_in_no_table(&stored, catalog)?;
            }
            // A key gains a field, and so is spelt otherwise.
            catalog.end_feed_cursors_on_type(stored.oid(), |table, at| table.key_columns().contains(&at))?;
            // No text need name the type in order to use it.
            let watch = Watch::of_names(&[""], catalog)?;
            let oid = stored.oid();
            put(stored, catalog)?;
            for outer in catalog.stored_types()? {
                if outer.parts().into_iter().any(|part| uses_type(part, oid)) {
                    require_shallow(&outer)?;
                }
            }
            return watch.require_unchanged("a change of fields", catalog);
        }
        (TypeChange::Fields(_) | TypeChange::Rename(Renaming::Column { .. }), _) => {
            return Err(is_not("a composite type", &stored).into());
        }
        _ => return domain::change(stored, change, statement, catalog),
    }
    Ok(catalog.put_type(stored)?)
}

/// Has the watched texts say `new` in place of the words that mean the renamed part.
fn put_and_follow(
    stored: StoredType,
    watch: Watch,
    is_old: impl Fn(&Word) -> bool,
    new: &str,
    catalog: &mut Catalog,
) -> Result {
    catalog.end_feed_cursors_on_type(stored.oid(), |_, _| true)?;
    catalog.put_type(stored)?;
    let edit = |(range, word): &(Range<usize>, Word)| is_old(word).then(|| (range.clone(), new.to_owned()));
    watch.follow(|words| words.iter().filter_map(edit).collect(), catalog)
}

fn move_to(new: &str, stored: StoredType, catalog: &mut Catalog) -> Result {
    require_free(new, catalog)?;
    let old = stored.name.clone();
    let mut watch = Watch::of_names(&[&old, new], catalog)?;
    catalog.remove_type(&old)?;
    catalog.put_type(StoredType { name: new.to_owned(), ..stored })?;
    watch.rename(&old, new);
    watch.follow(|words| rename::relation_edits(words, &old, new), catalog)?;
    // Whatever holds it could find it without its new name, but only by a search at each reading.
    let renamed = catalog.stored_type(new)?.expect("it was just put").oid();
    for table in catalog.tables()? {
        if table.columns.iter().any(|column| uses_type((column.of, column.modifier), renamed)) {
            catalog.change_table(&table.name, |_| {})?;
        }
    }
    Ok(())
}

fn require_new_label(labels: &[(i64, String)], label: &str) -> Checked<()> {
    if label.len() > NAME_BYTES_MAX {
        let error = fail(sqlstate::INVALID_NAME, format!("invalid enum label \"{label}\""));
        return Err(error.with_detail(format!("Labels must be {NAME_BYTES_MAX} bytes or less.")));
    }
    match labels.iter().any(|(_, other)| other == label) {
        true => Err(fail(sqlstate::DUPLICATE_OBJECT, format!("enum label \"{label}\" already exists"))),
        false => Ok(()),
    }
}

fn place_of(labels: &[(i64, String)], label: &str) -> Checked<usize> {
    let missing = || SqlError::invalid_parameter(format!("\"{label}\" is not an existing enum label"));
    labels.iter().position(|(_, other)| other == label).ok_or_else(missing)
}

fn add_label(labels: &mut Vec<(i64, String)>, label: &str, neighbour: Option<&str>, is_after: bool) -> Checked<()> {
    let at = neighbour.map_or(Ok(labels.len()), |it| place_of(labels, it).map(|at| at + usize::from(is_after)))?;
    let rank = match (at.checked_sub(1).map(|before| labels[before].0), labels.get(at).map(|it| it.0)) {
        (low, None) => low.unwrap_or(0).checked_add(RANK_STEP),
        (None, Some(high)) => high.checked_sub(RANK_STEP),
        (Some(low), Some(high)) => {
            let step = Some(((high - low) / 2).min(RANK_NEAR)).filter(|&step| step > 0);
            step.map(|step| if is_after { high - step } else { low + step })
        }
    };
    labels.insert(at, (rank.ok_or_else(no_room)?, label.to_owned()));
    Ok(())
}

fn no_room() -> SqlError {
    fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, "there is no room for another label at this place")
        .with_hint("Make a new enum, and change the columns to it.")
}

/// The type of a field, or the base of a domain.
pub fn part_type(name: &str, written: &TypeName, catalog: &mut Catalog) -> Result<(Type, Modifier)> {
    let (of, modifier) = catalog.resolve_type(written)?;
    table::check_stored_type(name, of)?;
    Ok((of, modifier))
}

fn add_field(fields: &mut Vec<Field>, name: &str, written: &TypeName, catalog: &mut Catalog) -> Result {
    if fields.len() >= COLUMNS_MAX {
        return Err(column::too_many_parts().into());
    }
    require_new_field(fields, name)?;
    let (of, modifier) = part_type(name, written, catalog)?;
    fields.push(Field { name: name.to_owned(), of, modifier });
    Ok(())
}

fn change_field(
    fields: &mut Vec<Field>,
    change: &Alteration,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    match change {
        Alteration::AddColumn { column, .. } => add_field(fields, &column.name, &column.type_name, catalog)?,
        Alteration::DropColumn { name, if_exists, .. } => match field_named(fields, name) {
            Ok(at) => drop(fields.remove(at)),
            Err(error) => excuse(*if_exists, error, statement.notices)?,
        },
        Alteration::Column(name, ColumnChange::SetType { to, .. }) => {
            let at = field_named(fields, name)?;
            (fields[at].of, fields[at].modifier) = part_type(name, to, catalog)?;
        }
        _ => return Err(unsupported("this form of ALTER TYPE", "Add, drop or rename an attribute.").into()),
    }
    Ok(())
}

fn field_named(fields: &[Field], name: &str) -> Checked<usize> {
    fields
        .iter()
        .position(|field| field.name == name)
        .ok_or_else(|| missing(sqlstate::UNDEFINED_COLUMN, "column", name))
}

fn require_new_field(fields: &[Field], name: &str) -> Checked<()> {
    let duplicate = |_| Err(fail(sqlstate::DUPLICATE_COLUMN, format!("column \"{name}\" specified more than once")));
    field_named(fields, name).map_or(Ok(()), duplicate)
}

/// Stored rows have their fields by place.
fn require_in_no_table(stored: &StoredType, catalog: &mut Catalog) -> Result {
    for table in catalog.tables()? {
        if let Some(column) = table.columns.iter().find(|it| uses_type((it.of, it.modifier), stored.oid())) {
            let what =
                format!("this change to type {}, which column {} of {} uses,", stored.name, column.name, table.name);
            return Err(unsupported(what, "Make a new type, and change the column to it.").into());
        }
    }
    Ok(())
}

/// With `cascade`, the domains over them and the columns of them go too.
pub fn drop_all(mut all: Vec<StoredType>, cascade: bool, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    let (oids, mut lines) = (Vec::from_iter(all.iter().map(StoredType::oid)), Vec::new());
    let is_lost = |part| oids.iter().any(|&oid| uses_type(part, oid));
    for other in catalog.stored_types()? {
        if oids.contains(&other.oid()) || !other.parts().into_iter().any(is_lost) {
            continue;
        } else if cascade && other.domain().is_none() {
            let what = format!("CASCADE to a field of type {}", other.name);
            return Err(unsupported(what, "Drop that type too, or first drop its attribute.").into());
        }
        lines.push(format!("type {}", other.name));
        all.push(other);
    }
    all.iter().try_for_each(|stored| tried_types::end_trials(stored, None, catalog))?;
    let mut columns = Vec::new();
    for table in catalog.tables()? {
        for (at, column) in table.visible_columns().filter(|(_, it)| is_lost((it.of, it.modifier))) {
            lines.push(format!("column {} of table {}", column.name, table.name));
            columns.push((table.name.clone(), at));
        }
    }
    if !lines.is_empty() && !cascade {
        return Err(objects_depend(&lines).into());
    } else if !lines.is_empty() {
        let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, format!("drop cascades to {}", lines.join(", ")));
        statement.notices.push(Notice { severity: Severity::Notice, fields });
    }
    for (name, at) in columns {
        let table = catalog.table_to_change(&name)?;
        if !table.columns[at].is_hidden {
            crate::run::require_no_deferred_checks(&name, catalog.access)?;
            statement.require_no_cursor(&table, "alter", catalog)?;
            column::drop(table, at, true, statement, catalog)?;
        }
    }
    Removal { types: all, ..Removal::default() }.carry_out(cascade, catalog, statement.notices)
}
