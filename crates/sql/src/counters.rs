//! Counters: the columns that a session names in [`COUNTERS`]. This says which those are, and where their bounds lie.
//! `run/counters.rs` has what they do to reads and writes.
//!
//! They are off unless an application asks. They let blocks that read a busy number and write it back commit without waiting or
//! losing, but the number that is shown is outside the serial order. So turn them on only for a stock of which the application asks
//! just whether any is left. See journal/counters.md.

use std::borrow::Cow;
use std::sync::OnceLock;

use bytes::Bytes;
use minicbor::{Decode, Encode};
use smallvec::SmallVec;
use tidemark_base::{Access, Detail, Summary, adapter};
use tidemark_value::{Cast, Type, Value};

use crate::catalog::{Table, full_name, identifiers, quoted, split_name};
use crate::compile::spend_on_statement;
use crate::error::{Checked, Result, SqlError, fail, sqlstate, unsupported};
use crate::plan::Comparison;
use crate::setting::COUNTERS;
use crate::syntax::parse_expression;
use crate::syntax::tree::Expr;

/// Nothing counts the memory of a value that a table keeps.
const KEPT_SETTING_BYTES_MAX: usize = 1024;

/// One of a table's counters.
#[derive(Clone, Copy, Debug)]
pub struct Counter {
    pub column: usize,
    /// A transaction relies on whether the number is below this, at it or above it.
    pub bound: i64,
    /// What a summary must keep to tell that.
    pub detail: Detail,
}

/// The numbers that one call has shown, sorted by row and column. Its replays show them again.
#[derive(Clone, Debug, Default, Encode, Decode)]
#[cbor(transparent)]
pub struct Shown(#[cbor(decode_with = "adapter::list")] Vec<ShownNumber>);

#[derive(Clone, Debug, Encode, Decode)]
struct ShownNumber {
    #[cbor(n(0), with = "adapter")]
    key: Bytes,
    #[n(1)]
    column: usize,
    #[n(2)]
    number: Value,
}

/// The constant limits that a table's checks set on its columns. They are worked out at the first use.
#[derive(Debug, Default)]
pub struct Limits {
    all: OnceLock<Vec<Limit>>,
    /// The first value of a setting that the table has met, and its counters by that. An application has one such value.
    named: OnceLock<(Box<str>, SmallVec<[Counter; 1]>)>,
}

#[derive(Clone, Copy, Debug)]
struct Limit {
    column: usize,
    number: i64,
    is_floor: bool,
    /// Whether older rows keep it too.
    is_valid: bool,
}

/// Checks a `value` of this or a like `setting`, and spells it as SHOW does and as [`of_table`] expects it.
pub fn parse(setting: &str, value: &str) -> Checked<String> {
    let spell = |item: &str| {
        let (name, bound) = match item.split_once(':') {
            Some((name, bound)) => (name, format!(":{}", bound.trim().parse::<i64>().ok()?)),
            None => (item, String::new()),
        };
        let mut parts = identifiers(name, '.').filter(|parts| (2..=3).contains(&parts.len()))?;
        if parts.iter().any(|part| part.is_empty() || part.contains(['.', '"'])) {
            return None;
        } else if parts.len() == 3 && full_name(&parts[0], &parts[1]) == parts[1] {
            parts.remove(0);
        }
        Some((Vec::from_iter(parts.iter().map(|part| quoted(part))).join("."), bound))
    };
    let items = value.split(',').filter(|_| !value.trim().is_empty()).map(spell).collect::<Option<Vec<_>>>();
    let is_repeated = |items: &[(String, String)], at: usize| items[..at].iter().any(|it| it.0 == items[at].0);
    let items = items.filter(|items| !(0..items.len()).any(|at| is_repeated(items, at))).ok_or_else(|| {
        SqlError::invalid_parameter(format!("invalid value for parameter \"{setting}\": \"{value}\"")).with_hint(
            "Name each column once, as table.column or schema.table.column, with commas between. A bound may follow: sailings.free:5.",
        )
    })?;
    Ok(Vec::from_iter(items.into_iter().map(|(name, bound)| name + &bound)).join(","))
}

/// Those of `table` that the `value` of a `setting` names. A name of a table that is never read is never looked up.
#[inline]
pub fn of_table(setting: &str, value: &str, table: &Table, access: &mut dyn Access) -> Result<SmallVec<[Counter; 1]>> {
    match table.limits.named.get() {
        Some((known, counters)) if **known == *value => Ok(SmallVec::from_slice(counters)),
        _ => find_in_table(setting, value, table, access),
    }
}

#[inline(never)]
fn find_in_table(setting: &str, value: &str, table: &Table, access: &mut dyn Access) -> Result<SmallVec<[Counter; 1]>> {
    let mut counters = SmallVec::new();
    for item in value.split(',') {
        let (name, bound) = item.split_once(':').map_or((item, None), |(name, bound)| (name, bound.parse().ok()));
        let name = if name.contains('"') { Cow::Owned(name.replace('"', "")) } else { Cow::Borrowed(name) };
        if let Some((_, column)) = name.rsplit_once('.').filter(|(named, _)| *named == table.name) {
            counters.push(Counter::new(table, eligible_column(setting, table, column)?, bound, access)?);
        }
    }
    if value.len() <= KEPT_SETTING_BYTES_MAX {
        table.limits.named.get_or_init(|| (value.into(), counters.clone()));
    }
    Ok(counters)
}

/// How the setting would name a column, if that could be a counter.
pub fn name_for(table: &Table, column: usize) -> Option<String> {
    let (schema, name) = split_name(&table.name);
    let name = [schema, name, &table.columns[column].name].map(quoted).join(".");
    obstacle(table, column).is_none().then(|| parse(COUNTERS, &name).ok())?
}

pub fn has_limit(table: &Table, column: usize, access: &mut dyn Access) -> Result<bool> {
    Ok(Limits::of(table, access)?.iter().any(|limit| limit.column == column))
}

fn eligible_column(setting: &str, table: &Table, name: &str) -> Checked<usize> {
    let Some((column, _)) = table.visible_columns().find(|(_, column)| column.name == name) else {
        let message =
            format!("column \"{name}\" of relation \"{}\", which {setting} names, does not exist", table.name);
        return Err(fail(sqlstate::UNDEFINED_COLUMN, message));
    };
    obstacle(table, column).map_or(Ok(column), |obstacle| {
        let role = if setting == COUNTERS { "a counter" } else { "a busy column" };
        let what = format!("{}.{name} as {role}, since {obstacle},", table.name);
        Err(unsupported(what, &format!("Leave it out of {setting}.")))
    })
}

/// Whatever else is derived from the number would show the true one, or change with each write.
fn obstacle(table: &Table, column: usize) -> Option<&'static str> {
    let definition = &table.columns[column];
    let mut generations = table.columns.iter().filter_map(|it| it.generation.as_ref());
    Some(match () {
        _ if !is_number(definition.of) => "it is no integer or numeric",
        _ if definition.modifier.domain(definition.of).is_some() => "its type is a domain",
        _ if table.key.contains(&column) => "it is in the primary key",
        _ if table.indexes.iter().any(|index| index.rule.is_none() && index.uses(column)) => "an index uses it",
        _ if table.foreign_keys.iter().any(|key| key.columns.contains(&column)) => "it is in a foreign key",
        _ if definition.generation.is_some() || definition.identity.is_some() => "it is generated",
        _ if generations.any(|it| it.reads.contains(&column)) => "a generated column uses it",
        _ => return None,
    })
}

pub fn is_number(of: Type) -> bool {
    of.is_integer() || of == Type::Numeric
}

/// As [`Comparison::keep_enough`], for a numeric too. Its clamp has the `value` strictly inside.
pub(crate) fn keep_enough(summary: &mut Summary, stored_as: u16, comparison: Comparison, value: &Value) {
    let around = || {
        let nearest = Cast::explicit(Type::Numeric, Type::Int8).ok()?.apply(value.clone()).ok()?.as_int()?;
        Some(Detail::Clamped { low: nearest.checked_sub(1)?, high: nearest.checked_add(1)? })
    };
    match value {
        Value::Numeric(_) => summary.keep(stored_as, around().unwrap_or(Detail::Whole)),
        _ => comparison.keep_enough(summary, stored_as, value),
    }
}

impl Counter {
    /// `summary`, with only the bound of this counter, which has this number in the stored row.
    pub fn in_place_of_whole(self, summary: &Summary, stored_as: u16) -> Summary {
        summary.columns().filter(|kept| kept.0 != stored_as).chain([(stored_as, self.detail)]).collect()
    }

    /// Unless it is `given`, the bound is the highest floor that a check sets, or else the lowest ceiling, or else zero.
    fn new(table: &Table, column: usize, given: Option<i64>, access: &mut dyn Access) -> Result<Self> {
        let all = Limits::of(table, access)?;
        let limits = |is_floor| all.iter().filter(move |it| it.column == column && it.is_floor == is_floor);
        let (floor, ceiling) = (limits(true).map(|it| it.number).max(), limits(false).map(|it| it.number).min());
        let bound = given.or(floor).or(ceiling).unwrap_or(0);
        let can_pass = |is_floor| i64::from(!limits(is_floor).any(|it| it.is_valid && it.number == bound));
        let (low, high) = (bound.saturating_sub(can_pass(true)), bound.saturating_add(can_pass(false)));
        Ok(Self { column, bound, detail: Detail::Clamped { low, high } })
    }
}

impl Shown {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a number of the row with this key is among them.
    pub fn has_row(&self, key: &[u8]) -> bool {
        self.0.binary_search_by(|it| it.key[..].cmp(key)).is_ok()
    }

    pub fn footprint(&self) -> usize {
        self.0.iter().map(|it| size_of::<ShownNumber>() + it.key.len() + it.number.footprint()).sum()
    }

    pub(crate) fn get(&self, key: &[u8], column: usize) -> Option<&Value> {
        self.place(key, column).ok().map(|at| &self.0[at].number)
    }

    /// Only the first of each row and column is kept.
    pub(crate) fn add(&mut self, key: &[u8], column: usize, number: &Value) {
        if let Err(at) = self.place(key, column) {
            self.0.insert(at, ShownNumber { key: Bytes::copy_from_slice(key), column, number: number.clone() });
        }
    }

    fn place(&self, key: &[u8], column: usize) -> Result<usize, usize> {
        self.0.binary_search_by(|it| (&it.key[..], it.column).cmp(&(key, column)))
    }
}

impl Limits {
    fn of<'table>(table: &'table Table, access: &mut dyn Access) -> Result<&'table [Limit]> {
        if let Some(limits) = table.limits.all.get() {
            return Ok(limits);
        }
        let mut limits = Vec::new();
        for check in &table.checks {
            spend_on_statement(&check.source, access)?;
            let parsed = parse_expression(&check.source)?;
            let mut terms = vec![&parsed];
            let mut add = |name, operator, number| {
                limits.extend(Limit::of(table, name, operator, number, !check.is_not_valid));
            };
            while let Some(term) = terms.pop() {
                match term {
                    Expr::And(all) => terms.extend(all),
                    Expr::Between { operand, low, high } => {
                        add(operand, ">=", low);
                        add(operand, "<=", high);
                    }
                    Expr::Binary { operator, left, right } => {
                        add(left, operator, right);
                        let mirrored = [("<", ">"), ("<=", ">="), (">", "<"), (">=", "<=")];
                        mirrored.iter().filter(|it| it.0 == operator).for_each(|it| add(right, it.1, left));
                    }
                    _ => {}
                }
            }
        }
        Ok(table.limits.all.get_or_init(|| limits))
    }
}

/// A copy of a table may be given other checks.
impl Clone for Limits {
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Limit {
    fn of(table: &Table, name: &Expr, operator: &str, number: &Expr, is_valid: bool) -> Option<Self> {
        let Expr::Name(name) = name else { return None };
        let (column, definition) = table.visible_columns().find(|(_, column)| column.name == name.name)?;
        let (number, step) = (whole_number(number)?, i64::from(definition.of.is_integer()));
        let (number, is_floor) = match operator {
            ">=" => (number, true),
            ">" => (number.checked_add(step)?, true),
            "<=" => (number, false),
            "<" => (number.checked_sub(step)?, false),
            _ => return None,
        };
        Some(Self { column, number, is_floor, is_valid })
    }
}

/// Also as `pg_dump` writes one, such as `(0)::numeric` or `'-5'::integer`.
fn whole_number(mut expr: &Expr) -> Option<i64> {
    while let Expr::Cast(operand, to) = expr {
        crate::catalog::resolve_type(to).ok().filter(|it| is_number(it.0) && it.1 == Default::default())?;
        expr = operand;
    }
    let (Expr::Number(text) | Expr::String(text)) = expr else { return None };
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    whole.parse().ok().filter(|_| fraction.bytes().all(|digit| digit == b'0'))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_setting_has_one_spelling_and_refuses_what_names_no_column() {
        for (given, spelt) in [
            (" ", ""),
            ("Sailings.FREE", "sailings.free"),
            ("public.sailings.free , desk.\"Pools\".free: -5", "sailings.free,desk.\"Pools\".free:-5"),
        ] {
            assert_eq!(parse(COUNTERS, given).as_deref(), Ok(spelt));
            assert_eq!(parse(COUNTERS, spelt).as_deref(), Ok(spelt));
        }
        for wrong in ["free", "a.b.c.d", "a.b,", "a.b:", "a.b:1.5", "a.b,public.a.b:1", "\"a.b\".c", "a b.c", "a.\"\""]
        {
            assert_eq!(parse(COUNTERS, wrong).map_err(|it| it.code), Err(sqlstate::INVALID_PARAMETER_VALUE), "{wrong}");
        }
    }
}
