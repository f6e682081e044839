//! `tidemark each` cuts a write into one part for each site. The parts share no snapshot and commit apart, so this accepts only
//! the writes whose parts cannot bear on each other. It goes by the plan alone, so every site comes to the same verdict.

use tidemark_base::Access;
use tidemark_value::CastContext;

use super::agreement::{Agreement, Subject};
use crate::catalog::{Catalog, ReferentialAction, Table};
use crate::error::{Result, unsupported};
use crate::plan::{Chance, Conflict, Data, Expr, Insert, Plan, Select, Source, Unit, Write, WriteKind};

/// All parts read the same clock, if it `has_one_time`.
pub fn require_independent(write: &Write, plan: &Plan, has_one_time: bool, access: &mut dyn Access) -> Result {
    let refuse = |what: &str, hint| Err(unsupported(format!("{what} under `tidemark each`"), hint).into());
    if sole_owner(write).is_some() {
        Ok(())
    } else if plan.reads_clock && !has_one_time {
        refuse("reading the clock before format 12", "Run `tidemark upgrade`, or give the time as a constant.")
    } else if plan.routines.iter().any(|(routine, _)| routine.unit.writes) {
        refuse("a function that writes", "Run the statement at each site yourself, for the owners that it writes.")
    } else if plan.reads_feed_or_draw {
        refuse("reading a change feed, currval or lastval", "First copy what you need to another table.")
    } else if !keeps_owners(write) {
        refuse("setting the owner column", "Use a plain UPDATE, at a site that writes both owners' rows.")
    } else if !reads_no_other_part(write, plan, &mut Catalog::new(access))? {
        let hint = "Join it on the owner column, and not in a function; or first copy what you need to another table.";
        refuse("reading other owners' rows of a table that is written", hint)
    } else if plan.routines.iter().any(|(routine, _)| samples(&routine.unit))
        || !plan.chances.iter().all(|chance| concerns_one_site(chance, write))
    {
        let hint = "End each ORDER BY with the primary key's columns, and first store what is drawn once for all rows.";
        refuse(
            "a volatile query, or a LIMIT, a DISTINCT ON or a window whose order may have ties or go by a setting,",
            hint,
        )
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

/// Foreign keys' actions write tables too, and a key that crosses owners writes other parts' rows.
fn reads_no_other_part(write: &Write, plan: &Plan, catalog: &mut Catalog) -> Result<bool> {
    let is_apart = |table: &Table, crosses: bool| {
        let mut reads =
            write.reaches.iter().filter(|reach| reach.table.id == table.id && (crosses || !reach.is_written));
        reads.all(|reach| !crosses && reach.by_values.keeps_to_written())
            && !plan.routines.iter().any(|(routine, _)| routine.unit.tables.reads(table.id))
    };
    // Each table comes with the columns that are set, unless its rows are deleted.
    let assigned = write.kind.change().into_iter().flat_map(|it| &it.assignments).map(|it| it.0);
    let mut written =
        vec![(write.table.name.clone(), (!write.kind.deletes()).then(|| Vec::from_iter(assigned)), false)];
    let mut next = 0;
    while let Some((name, set, crosses)) = written.get(next).cloned() {
        next += 1;
        let table = catalog.named_table(&name)?;
        if !is_apart(&table, crosses) {
            return Ok(false);
        }
        for child in &table.referenced_by {
            for key in catalog.named_table(child)?.foreign_keys.iter().filter(|key| key.parent == name) {
                let action = match &set {
                    None => key.rules.on_delete,
                    Some(set) if set.iter().any(|it| key.parent_columns.contains(it)) => key.rules.on_update,
                    Some(_) => continue,
                };
                let sets = set.is_some() || action != ReferentialAction::Cascade;
                let effect = (child.clone(), sets.then(|| key.columns.clone()), crosses || !key.crossings.is_empty());
                if !matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict)
                    && !written.contains(&effect)
                {
                    written.push(effect);
                }
            }
        }
    }
    Ok(true)
}

/// Each site works out the new rows, and keeps those of its share. So every row must get the same owner everywhere, unless
/// only one site can come upon it. `VALUES` may ask for a row at each site.
fn agrees_on_owners(write: &Write, insert: &Insert, plan: &Plan) -> bool {
    let Some((query, first)) = &insert.query else {
        return given_owners(write, insert).all(|owner| Agreement::on(Subject::Values, plan).holds_but_for_site(owner));
    };
    let is_found_at_one_site = reads_only_its_share(write) && has_rows_of_tables(query);
    given_owners(write, insert).all(|owner| Agreement::on(Subject::Values, plan).holds(Some(owner), query, *first))
        && (is_found_at_one_site
            || Agreement::on(Subject::Rows, plan)
                .despite_ties_in(picks_within_owners(write))
                .holds(None, query, *first))
}

fn has_rows_of_tables(query: &Select) -> bool {
    match &query.source {
        Source::Select(inner) => has_rows_of_tables(inner),
        source => matches!(source, Source::Table(_) | Source::Join(_)),
    }
}

fn samples(function: &Unit) -> bool {
    let may_differ = |chance: &Chance| function.has_volatile_call || chance.is_by_local_state;
    function.chances.iter().any(|chance| chance.reads_tables && may_differ(chance))
}

fn concerns_one_site(chance: &Chance, write: &Write) -> bool {
    let row = write.row..write.row + write.table.columns.len();
    // One row that an INSERT reads may make rows for several owners.
    let is_for_one_row = |slot| match &write.kind {
        WriteKind::Insert(Insert { query: Some((query, _)), .. }) => {
            row.contains(slot) || reads_only_its_share(write) || runs_for_each_row(query, chance)
        }
        kind => matches!(kind, WriteKind::Insert(_)) || row.contains(slot),
    };
    chance.outer.iter().any(is_for_one_row)
        || chance.reads_tables && reads_only_its_share(write)
        || picks_within_owners(write)
            .is_some_and(|query| chance.query == Some(query.outline) || hands_on(query, chance.query))
}

/// Whether the `chance` is a subquery among the outputs of `query`.
fn runs_for_each_row(query: &Select, chance: &Chance) -> bool {
    let is_it = |part: &Expr| matches!(part, Expr::Subquery(it) if chance.query == Some(it.select.outline));
    let late = query.late.iter().flat_map(|late| &late.outputs).map(|(_, output)| output);
    query.outputs.iter().chain(late).any(|output| output.has_part(&is_it))
}

/// Whether each row of `query` is made from one row of the query with that `outline`, which no other row uses.
fn hands_on(query: &Select, outline: Option<usize>) -> bool {
    let is_cut = query.limit.is_some() || query.offset.is_some();
    let mixes_rows = is_cut || query.distinct || query.grouping.is_some() || query.expansion.is_some();
    !mixes_rows
        && match &query.source {
            _ if outline == Some(query.outline) => true,
            Source::Select(inner) => hands_on(inner, outline),
            Source::Stored(stored) => matches!(&stored.statement, Data::Select(inner) if hands_on(inner, outline)),
            _ => false,
        }
}

/// An INSERT's query, if no row of it bears on one that gets another owner. One site then makes each choice.
fn picks_within_owners(write: &Write) -> Option<&Select> {
    let WriteKind::Insert(insert @ Insert { query: Some((query, _)), .. }) = &write.kind else { return None };
    let is_key = |owner: &Expr| query.distinct_on.iter().any(|&at| std::ptr::eq(&query.outputs[at], owner));
    let windows = query.expansion.as_ref().and_then(|it| it.windows.as_ref());
    let has_only_distinct_on = query.limit.is_none() && query.offset.is_none() && windows.is_none();
    let is_apart = !query.picks_among_ties || has_only_distinct_on && owners(write, insert).all(is_key);
    (is_apart && !windows.is_some_and(|it| it.inputs.iter().any(Expr::is_volatile))).then_some(query)
}

fn reads_only_its_share(write: &Write) -> bool {
    let mut reads = write.reaches.iter().filter(|reach| !reach.is_written).peekable();
    reads.peek().is_some() && reads.all(|reach| reach.by_values.keeps_to_written())
}

/// What gives the owner of each of its rows: a value, or the default.
fn given_owners<'plan>(write: &Write, insert: &'plan Insert) -> impl Iterator<Item = &'plan Expr> {
    let column = write.table.key[0];
    let place = insert.columns.iter().position(|&it| it == column);
    let given = insert.rows.iter().filter_map(move |row| row.get(place?));
    given.chain(insert.defaults.iter().filter(move |it| it.0 == column).map(|it| &it.1))
}

/// The same, with the outputs of its query in place of their slots.
fn owners<'plan>(write: &Write, insert: &'plan Insert) -> impl Iterator<Item = &'plan Expr> {
    let output = |owner: &Expr| {
        let (query, first) = insert.query.as_ref()?;
        query.outputs.get(uncast(owner).as_slot()?.checked_sub(*first)?)
    };
    given_owners(write, insert).map(move |owner| output(owner).unwrap_or(owner))
}

/// Without what cannot change an owner's name. An explicit fit cuts it short, and two casts may lead through another type.
fn uncast(expr: &Expr) -> &Expr {
    match expr {
        Expr::Fit(_, context, inner) if *context != CastContext::Explicit => uncast(inner),
        Expr::Cast(_, inner) => inner,
        _ => expr,
    }
}
