//! `CREATE SEQUENCE` and `ALTER SEQUENCE`, and the sequences of `serial` and identity columns.

use tidemark_base::{LayoutId, TableId};
use tidemark_value::{SqlError, Type};

use super::ownership::{require_forward, require_no_ids_from};
use super::{already_exists, made_up_name};
use crate::catalog::{
    Catalog, Counter, Sequence, Table, literal, name_beside, own_name, resolve_type, shown_name, split_name,
};
use crate::compile::{is_of_identity, writable_column};
use crate::drawing;
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::syntax::schema_tree::{Generator, SequenceOptions};

pub fn create(name: String, options: &SequenceOptions, catalog: &mut Catalog) -> Result<Sequence> {
    let (serial, counters) = (catalog.new_table_id(&name)?.serial, new_counters(catalog)?);
    let is_rising = options.increment.is_none_or(|increment| increment > 0);
    let mut sequence = Sequence {
        name,
        serial,
        counters,
        of: Type::Int8,
        start: 0,
        increment: 1,
        min: if is_rising { 1 } else { i64::MIN },
        max: if is_rising { i64::MAX } else { -1 },
        cache: 1,
        owned_by: None,
        floor: Counter { value: 0, is_called: false },
        blocks: vec![],
        reserves: vec![],
        divided_through: 0,
        comment: None,
        restored_counters: vec![],
        made_by: Some(catalog.statement_seed),
        grants: Default::default(),
    };
    set_options(&mut sequence, options, catalog)?;
    sequence.start = options.start.unwrap_or(if is_rising { sequence.min } else { sequence.max });
    check_within(&sequence, "START", sequence.start)?;
    let first = options.restart.flatten().unwrap_or(sequence.start);
    start_at(sequence, first, catalog)
}

pub fn alter(mut sequence: Sequence, options: &SequenceOptions, catalog: &mut Catalog) -> Result {
    let turns = options.increment.is_some_and(|increment| increment.signum() == -sequence.increment.signum());
    set_options(&mut sequence, options, catalog)?;
    sequence.start = options.start.unwrap_or(sequence.start);
    check_within(&sequence, "START", sequence.start)?;
    let restart = options.restart.map(|value| value.unwrap_or(sequence.start));
    match restart {
        Some(value) if turns || !sequence.is_past(value, sequence.start) => {
            return restart_at(sequence, value, catalog);
        }
        None if turns => return Err(unsupported("reversing a sequence", "Add RESTART.").into()),
        _ => {}
    }
    sequence.divide_rest(catalog.access.site(), catalog.access.placement());
    catalog.put_sequence(sequence.clone())?;
    // A restart further on is how applications skip the ids that they have loaded. It must repeat no other site's values.
    if let Some(value) = restart {
        check_within(&sequence, "RESTART", value)?;
        require_forward(&sequence, Counter { value, is_called: false }, catalog)?;
        drawing::note_start(&sequence, value, catalog);
        drawing::restart(&sequence, Counter { value, is_called: false }, catalog.access)?;
    }
    Ok(())
}

/// Forgets all that any site has drawn.
pub fn restart_at(mut sequence: Sequence, value: i64, catalog: &mut Catalog) -> Result {
    require_no_ids_from(&sequence, "restarting the sequence for the ids", catalog)?;
    catalog.discard_rows(sequence.counters)?;
    sequence.counters = new_counters(catalog)?;
    start_at(sequence, value, catalog).map(drop)
}

pub fn remove(sequence: &Sequence, catalog: &mut Catalog) -> Result {
    catalog.remove_sequence(&sequence.name)?;
    Ok(catalog.discard_rows(sequence.counters)?)
}

/// Makes the sequence of a `serial` or identity column, and has the column draw from it.
pub fn attach(table: &mut Table, at: usize, generator: &Generator, catalog: &mut Catalog) -> Result {
    let column = &table.columns[at];
    let name = match &generator.options.name {
        Some(name) if name.qualifier.is_some() => catalog.new_name(name)?,
        Some(name) => name_beside(&table.name, &name.name),
        None => free_name(table, &column.name, catalog)?,
    };
    if catalog.is_taken(&name)? {
        return Err(already_exists(&name).into());
    }
    let options = SequenceOptions { column_type: Some(column.of), ..generator.options.clone() };
    let sequence = Sequence { owned_by: Some((table.name.clone(), at)), ..create(name, &options, catalog)? };
    let column = &mut table.columns[at];
    (column.default, column.identity) =
        (Some(next_value_call(&sequence.name, table.search_path.is_some())), generator.identity);
    column.not_null = true;
    Ok(catalog.put_sequence(sequence)?)
}

/// The default of a column that draws from this sequence.
fn next_value_call(sequence: &str, has_search_path: bool) -> String {
    let name = if has_search_path { crate::catalog::written_name(sequence) } else { shown_name(sequence) };
    format!("nextval({}::regclass)", literal(&name))
}

fn start_at(mut sequence: Sequence, value: i64, catalog: &mut Catalog) -> Result<Sequence> {
    check_within(&sequence, "RESTART", value)?;
    sequence.floor = Counter { value, is_called: false };
    sequence.divide_anew(catalog.access.site(), catalog.access.placement());
    drawing::note_start(&sequence, value, catalog);
    drawing::set_counter(&sequence, None, catalog.access)?;
    catalog.put_sequence(sequence.clone())?;
    Ok(sequence)
}

/// Counters are private to each site and need no change feed, like the entries of an index on a table without copies.
fn new_counters(catalog: &mut Catalog) -> Result<TableId> {
    Ok(TableId { layout: LayoutId::PRIVATE, serial: catalog.new_table_id("")?.serial | TableId::INDEX })
}

fn free_name(table: &Table, column: &str, catalog: &mut Catalog) -> Result<String> {
    let mut number = 0;
    loop {
        let name = name_beside(&table.name, &made_up_name(own_name(&table.name), column, "seq", number));
        if !catalog.is_taken(&name)? {
            return Ok(name);
        }
        number += 1;
    }
}

/// All but where it starts.
fn set_options(sequence: &mut Sequence, options: &SequenceOptions, catalog: &mut Catalog) -> Result {
    let invalid = |message: String| Err(SqlError::invalid_parameter(message).into());
    let written_type = options.of.as_ref().map(resolve_type).transpose()?.map(|(of, _)| of);
    let (old_low, old_high) = limits(sequence.of)?;
    sequence.of = options.column_type.or(written_type).unwrap_or(sequence.of);
    let (low, high) = limits(sequence.of)?;
    sequence.increment = options.increment.unwrap_or(sequence.increment);
    sequence.cache = options.cache.unwrap_or(sequence.cache);
    let (default_min, default_max) = if sequence.increment > 0 { (1, high) } else { (low, -1) };
    // A bound that was the type's own follows the type.
    let (min, max) = (sequence.min, sequence.max);
    sequence.min = options.min.map_or(if min == old_low { low } else { min }, |min| min.unwrap_or(default_min));
    sequence.max = options.max.map_or(if max == old_high { high } else { max }, |max| max.unwrap_or(default_max));
    let Sequence { of, min, max, increment, cache, .. } = *sequence;
    if increment == 0 {
        return invalid("INCREMENT must not be zero".into());
    } else if min < low || max > high {
        return invalid(format!("the bounds ({min}..{max}) are out of range for sequence data type {of}"));
    } else if min >= max {
        return invalid(format!("MINVALUE ({min}) must be less than MAXVALUE ({max})"));
    } else if cache <= 0 {
        return invalid(format!("CACHE ({cache}) must be greater than zero"));
    }
    if let Some(owner) = &options.owned_by {
        if is_of_identity(sequence, catalog)? {
            return Err(unsupported("changing the owner of an identity column's sequence", "Drop the identity.").into());
        }
        sequence.owned_by = None;
        if let Some((table, column)) = owner {
            let table = catalog.existing_table(table)?;
            if split_name(&table.name).0 != split_name(&sequence.name).0 && !catalog.is_restoring {
                let message = "sequence must be in same schema as table it is linked to";
                return Err(fail(sqlstate::OBJECT_NOT_IN_PREREQUISITE_STATE, message).into());
            }
            sequence.owned_by = Some((table.name.clone(), writable_column(&table, column)?));
        }
    }
    Ok(())
}

fn limits(of: Type) -> Checked<(i64, i64)> {
    match of {
        Type::Int2 => Ok((i16::MIN.into(), i16::MAX.into())),
        Type::Int4 => Ok((i32::MIN.into(), i32::MAX.into())),
        Type::Int8 => Ok((i64::MIN, i64::MAX)),
        _ => Err(SqlError::invalid_parameter("sequence type must be smallint, integer, or bigint")),
    }
}

fn check_within(Sequence { min, max, .. }: &Sequence, what: &str, value: i64) -> Checked<()> {
    let message = || format!("{what} value ({value}) must lie between MINVALUE ({min}) and MAXVALUE ({max})");
    (*min..=*max).contains(&value).then_some(()).ok_or_else(|| fail(sqlstate::INVALID_PARAMETER_VALUE, message()))
}
