//! `tidemark each` cuts a write into one part for each site. The parts share no snapshot and commit apart, so this accepts only
//! the writes whose parts cannot bear on each other. It goes by the plan alone, so every site comes to the same verdict.

use std::sync::Arc;

use tidemark_base::{Access, TableId};
use tidemark_value::CastContext;

use super::agreement::{Agreement, Subject};
use crate::Engine;
use crate::catalog::{Catalog, ReferentialAction};
use crate::error::{Result, unsupported};
use crate::plan::{
    Action, Chance, Conflict, Data, Expr, Insert, Plan, Reference, Select, Source, Unit, Write, WriteKind,
};

/// All parts read the same clock, if it `has_one_time`.
pub fn require_independent(
    write: &Write,
    plan: &Plan,
    has_one_time: bool,
    engine: &Engine,
    access: &mut dyn Access,
) -> Result {
    let refuse = |what: &str, hint| Err(unsupported(format!("{what} under `tidemark each`"), hint).into());
    if sole_owner(write).is_some() {
        return Ok(());
    }
    let Effects { tables, plans } = effects_of(write, engine, &mut Catalog::new(access))?;
    let all_plans = || plans.iter().map(|it| &**it).chain([plan]);
    let functions = Vec::from_iter(all_plans().flat_map(|it| &it.routines).map(|(routine, _)| &routine.unit));
    let for_each_site = "Run the statement at each site yourself, for the owners that it writes.";
    if plan.reads_clock && !has_one_time {
        refuse("reading the clock before format 12", "Run `tidemark upgrade`, or give the time as a constant.")
    } else if functions.iter().any(|it| it.writes) {
        refuse("a function or a trigger that writes", for_each_site)
    } else if plans.iter().any(|it| matches!(&it.action, Action::Data(Data::Write(it)) if has_whole_trigger(it))) {
        refuse("a trigger on the whole statement", for_each_site)
    } else if all_plans().any(|it| it.reads_feed_or_draw) {
        refuse("reading a change feed, currval or lastval", "First copy what you need to another table.")
    } else if !keeps_owners(write) {
        refuse("setting the owner column", "Use a plain UPDATE, at a site that writes both owners' rows.")
    } else if tables.iter().any(|table| reads_other_part(write, &functions, table)) {
        let hint = "Join it on the owner column, and not in a function; or first copy what you need to another table.";
        refuse("reading other owners' rows of a table that is written", hint)
    } else if functions.iter().any(|it| samples(it))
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

/// What a write comes to, with its foreign keys' actions.
struct Effects {
    /// Each with whether a key that crosses owners leads to it, so that other parts' rows are written.
    tables: Vec<(TableId, bool)>,
    /// Those of the actions. They have the triggers and the checks of their own tables.
    plans: Vec<Arc<Plan>>,
}

fn effects_of(write: &Write, engine: &Engine, catalog: &mut Catalog) -> Result<Effects> {
    // Each table comes with the columns that are set, unless its rows are deleted.
    let assigned = write.kind.change().into_iter().flat_map(|it| &it.assignments).map(|it| it.0);
    let mut written =
        vec![(write.table.name.clone(), (!write.kind.deletes()).then(|| Vec::from_iter(assigned)), false)];
    let mut effects = Effects { tables: Vec::new(), plans: Vec::new() };
    while let Some((name, set, crosses)) = written.get(effects.tables.len()).cloned() {
        let table = catalog.named_table(&name)?;
        effects.tables.push((table.id, crosses));
        for child in &table.referenced_by {
            let child = catalog.named_table(child)?;
            for key in child.foreign_keys.iter().filter(|key| key.parent == name) {
                let action = match &set {
                    None => key.rules.on_delete,
                    Some(set) if set.iter().any(|it| key.parent_columns.contains(it)) => key.rules.on_update,
                    Some(_) => continue,
                };
                if matches!(action, ReferentialAction::NoAction | ReferentialAction::Restrict) {
                    continue;
                }
                let (text, types) = Reference::new(key, child.clone(), table.clone())?.action(action, set.is_none());
                effects.plans.push(engine.plan(&text, &types, catalog.access)?);
                let sets = set.is_some() || action != ReferentialAction::Cascade;
                let effect =
                    (child.name.clone(), sets.then(|| key.columns.clone()), crosses || !key.crossings.is_empty());
                if !written.contains(&effect) {
                    written.push(effect);
                }
            }
        }
    }
    Ok(effects)
}

fn reads_other_part(write: &Write, functions: &[&Unit], &(table, crosses): &(TableId, bool)) -> bool {
    let mut reads = write.reaches.iter().filter(|reach| reach.table.id == table && (crosses || !reach.is_written));
    reads.any(|reach| crosses || !reach.by_values.keeps_to_written())
        || functions.iter().any(|it| it.tables.reads(table))
}

/// Whether the write has a trigger that would see only one part of it.
pub fn has_whole_trigger(write: &Write) -> bool {
    write.triggers.iter().flat_map(|it| &it.firings).any(|it| !it.is_for_each_row || it.has_transitions)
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
