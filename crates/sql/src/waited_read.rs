//! Why a read of another site's rows makes a write wait, and what would make it local. `EXPLAIN` says so beforehand, and
//! `pg_stat_activity` and the slow log say it of a wait that has happened.

use std::collections::BTreeSet;

use tidemark_base::{Access, Detail, LaneTerms, Obstacle, Summary, WaitedRead};

use crate::catalog::Table;
use crate::error::Result;
use crate::setting::COUNTERS;
use crate::{counters, naming};

pub const ONE_LANE_ADVICE: &str =
    "Two lanes may make it local: see `lanes` in the cluster file. A report copy needs no fence.";
const READ_ADVICE: &str = "Select fewer columns, or only compare an integer with a value, by the primary key.";
const FENCE_ADVICE: &str = "That takes about a link. If it is frequent, read only columns that seldom change.";
const LAG_ADVICE: &str = "If that is frequent, look at the copy's lag in `tidemark status`.";

pub struct WaitInWords {
    /// Such as `sailings of NLRTM: it needs free, and the summary has free between 0 and 1`.
    pub read: String,
    pub hint: String,
}

/// By the lanes as they stand now. None if the table has been dropped.
pub fn explain_wait(read: &WaitedRead, access: &mut dyn Access) -> Result<Option<WaitInWords>> {
    let WaitedRead { fragment, needed, obstacle } = read;
    let Some(table) = naming::find_table(*fragment, access) else { return Ok(None) };
    let placement = access.placement();
    if !placement.owners().any(|owner| owner == fragment.owner) {
        return Ok(None);
    }
    let rows = format!("{} of {}", table.name, placement.owner_name(fragment.owner));
    let writer = placement.writers(fragment.owner).iter().find(|&&writer| writer != access.site());
    let terms = writer.and_then(|&writer| access.lane_terms(writer, *fragment));
    let promised = if let Some(LaneTerms::Late(summary)) = &terms { summary.as_ref() } else { None };
    let is_covered = needed.as_ref().zip(promised).is_some_and(|(needed, promised)| promised.covers(needed));
    let (why, hint) = match (obstacle, &terms, needed) {
        (Obstacle::Fence, Some(_), _) => ("their writer was changing them".to_owned(), FENCE_ADVICE.to_owned()),
        (Obstacle::Fence, None, _) => ("their writer fences them while it writes".into(), ONE_LANE_ADVICE.into()),
        (Obstacle::Mark, Some(LaneTerms::Late(_)), _) | (Obstacle::NoCover, ..) if !is_covered => match needed {
            _ if table.id != fragment.table => ("it goes through an index".into(), READ_ADVICE.into()),
            None => ("it needs whole rows".into(), READ_ADVICE.into()),
            Some(needed) => {
                let why = shortfall(&table, uncovered(&table, needed, promised), promised);
                (why, advice(&table, needed, promised, access)?)
            }
        },
        _ => ("the copy here was not yet known to be complete".into(), LAG_ADVICE.into()),
    };
    Ok(Some(WaitInWords { read: format!("{rows}: {why}"), hint }))
}

/// The parts of `needed` that are not `promised`.
pub fn uncovered(table: &Table, needed: &Summary, promised: Option<&Summary>) -> BTreeSet<String> {
    let is_promised = |&part: &(u16, Detail)| promised.is_some_and(|it| it.covers(&Summary::from_iter([part])));
    needed.columns().filter(|part| !is_promised(part)).map(|part| describe(table, part)).collect()
}

pub fn shortfall(table: &Table, uncovered: BTreeSet<String>, promised: Option<&Summary>) -> String {
    let has = promised.map_or("no summary has been promised".to_owned(), |promised| {
        format!("the summary has {}", list(promised.columns().map(|kept| describe(table, kept))))
    });
    format!("it needs {}, and {has}", list(uncovered.into_iter()))
}

/// A number that is needed whole looks like a stock if others only compare it, or if a check gives it a limit.
pub fn advice(table: &Table, needed: &Summary, promised: Option<&Summary>, access: &mut dyn Access) -> Result<String> {
    let mut names = Vec::new();
    for (number, _) in needed.columns().filter(|&(_, detail)| detail == Detail::Whole) {
        let Some(&column) = table.stored.get(usize::from(number)) else { continue };
        let is_stock = match promised.and_then(|it| it.columns().find(|kept| kept.0 == number)) {
            Some((_, kept)) => kept != Detail::Whole,
            None => counters::has_limit(table, column, access)?,
        };
        names.extend(counters::name_for(table, column).filter(|_| is_stock));
    }
    Ok(match names.join(",") {
        names if names.is_empty() => READ_ADVICE.to_owned(),
        names => format!("{READ_ADVICE} If it only matters whether any is left, see {COUNTERS} = '{names}'."),
    })
}

/// `revision`, or `free between 0 and 1`.
pub fn describe(table: &Table, (column, detail): (u16, Detail)) -> String {
    match detail {
        Detail::Whole => name(table, column).to_owned(),
        Detail::Clamped { low, high } => format!("{} between {low} and {high}", name(table, column)),
    }
}

/// Another site may know of a column that this statement's schema does not have yet.
pub fn name(table: &Table, column: u16) -> &str {
    table.stored.get(usize::from(column)).map_or("a newer column", |&column| &table.columns[column].name)
}

pub fn list(columns: impl Iterator<Item = String>) -> String {
    Some(columns.collect::<Vec<_>>().join(", ")).filter(|list| !list.is_empty()).unwrap_or("only the keys".to_owned())
}
