//! `tidemark each` cuts a write into one part for each site. The parts share no snapshot and commit apart, so this accepts only
//! the writes whose parts cannot bear on each other. It goes by the plan alone, so every site comes to the same verdict.

use crate::error::{Checked, unsupported};
use crate::plan::{Conflict, Expr, Insert, Operation, Plan, Select, Source, Write, WriteKind};

pub fn require_independent(write: &Write, plan: &Plan) -> Checked<()> {
    let refuse = |what: &str, hint| Err(unsupported(format!("{what} under `tidemark each`"), hint));
    if sole_owner(write).is_some() {
        Ok(())
    } else if plan.routines.iter().any(|(routine, _)| routine.unit.writes) {
        refuse("a function that writes", "Run the statement at each site yourself, for the owners that it writes.")
    } else if !keeps_owners(write) {
        refuse("setting the owner column", "Use a plain UPDATE, at a site that writes both owners' rows.")
    } else if !reads_no_other_part(write, plan) {
        let hint = "Join it on the owner column, and not in a function; or first copy what you need to another table.";
        refuse("reading other owners' rows of the table that is written", hint)
    } else if matches!(&write.kind, WriteKind::Insert(insert) if !agrees_on_owners(write, insert, plan)) {
        let hint = "Give the owner column the owner of the row that is read, or call volatile functions only for other columns.";
        refuse("an INSERT whose rows or owners each site may work out differently", hint)
    } else {
        Ok(())
    }
}

/// The owner of all that it writes, if it is known to have one. The other sites then have nothing to do.
pub fn sole_owner(write: &Write) -> Option<&str> {
    let (None, WriteKind::Insert(insert)) = (&write.table.home, &write.kind) else {
        return write.table.home.as_deref();
    };
    let mut names = owners(write, insert).map(|owner| owner.as_constant()?.as_str());
    let first = names.next()?;
    first.filter(|_| names.all(|name| name == first))
}

fn keeps_owners(write: &Write) -> bool {
    let owner = write.table.key[0];
    let Some((_, new)) = write.kind.change().and_then(|it| it.assignments.iter().find(|it| it.0 == owner)) else {
        return true;
    };
    let is_of = |row| uncast(new).as_slot() == Some(row + owner);
    is_of(write.row)
        || matches!(write.kind, WriteKind::Insert(Insert { conflict: Conflict::Update(excluded, _), .. }) if is_of(excluded))
}

fn reads_no_other_part(write: &Write, plan: &Plan) -> bool {
    let mut reads = write.reaches.iter().filter(|reach| reach.table.id == write.table.id && !reach.is_written);
    reads.all(|reach| reach.by_values.keeps_to_written())
        && !plan.routines.iter().any(|(routine, _)| routine.unit.tables.reads(write.table.id))
}

/// Each site works out the new rows, and keeps those of its share. So every row must get the same owner everywhere, unless
/// only one site can come upon it. `VALUES` may ask for a row at each site.
fn agrees_on_owners(write: &Write, insert: &Insert, plan: &Plan) -> bool {
    let are_functions_steady = !plan.routines.iter().any(|(routine, _)| routine.unit.has_volatile_call);
    let is_source_steady = are_functions_steady && insert.volatile_calls == 0;
    let is_steady = |owner: &Expr| !owner.is_volatile() && (is_source_steady || owner.reads_no_table());
    if !owners(write, insert).all(is_steady) {
        return false;
    }
    let Some((query, _)) = &insert.query else { return true };
    let mut reads = write.reaches.iter().filter(|reach| !reach.is_written).peekable();
    let reads_only_its_share = reads.peek().is_some()
        && reads.all(|reach| reach.by_values.keeps_to_written())
        && matches!(query.source, Source::Table(_) | Source::Join(_));
    owners(write, insert).all(|owner| calls_in(owner) == 0 || is_source_steady && !has_local_site(owner))
        && (is_source_steady || reads_only_its_share || calls_choose_no_rows(query, insert))
}

fn calls_choose_no_rows(query: &Select, insert: &Insert) -> bool {
    let keeps_all = query.limit.is_none() && query.offset.is_none() && !query.distinct;
    keeps_all && query.outputs.iter().map(calls_in).sum::<usize>() == insert.volatile_calls + insert.function_calls
}

/// Counted as for [`Insert::volatile_calls`] and [`Insert::function_calls`] together, but not in subqueries.
fn calls_in(expr: &Expr) -> usize {
    let own = match expr {
        Expr::Call { volatile, .. } => 1 + usize::from(*volatile),
        Expr::Builtin(builtin) => usize::from(builtin.function.volatility == tidemark_value::Volatility::Volatile),
        Expr::Intrinsic(intrinsic) => usize::from(intrinsic.operation.is_volatile()),
        _ => 0,
    };
    own + expr.children().iter().map(calls_in).sum::<usize>()
}

fn has_local_site(expr: &Expr) -> bool {
    matches!(expr, Expr::Intrinsic(it) if it.operation == Operation::LocalSite)
        || expr.children().iter().any(has_local_site)
}

/// What gives the owner of each of its rows: a value, an output of its query, or the default.
fn owners<'plan>(write: &Write, insert: &'plan Insert) -> impl Iterator<Item = &'plan Expr> {
    let column = write.table.key[0];
    let place = insert.columns.iter().position(|&it| it == column);
    let given = insert.rows.iter().filter_map(move |row| row.get(place?));
    let default = insert.defaults.iter().filter(move |it| it.0 == column).map(|it| &it.1);
    let output = |owner: &Expr| {
        let (query, first) = insert.query.as_ref()?;
        query.outputs.get(uncast(owner).as_slot()?.checked_sub(*first)?)
    };
    given.map(move |owner| output(owner).unwrap_or(owner)).chain(default)
}

fn uncast(expr: &Expr) -> &Expr {
    if let Expr::Cast(_, inner) | Expr::Fit(_, _, inner) = expr { uncast(inner) } else { expr }
}
