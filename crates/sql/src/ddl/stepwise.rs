//! Proves a constraint on more rows than one statement should read, although all of them are at hand.
//!
//! A long read conflicts with every write, and so might never commit. The rows are left to a [`Validation`] instead, which knows only what is
//! committed. The statement itself tries the rows that its transaction has written, and the validation's suspects.
//!
//! A foreign key takes two validations. The first is on the parent, and has its owners keep every key that has a child. Only then does the second
//! look at the children, so a parent that it has found stays. It names the first, and is worth nothing once that has ended.

use bytes::Bytes;
use tidemark_base::{Direction, Format, Fragment, OwnerId};
use tidemark_value::{Value, Zone};

use super::proof::{self, Rule};
use super::{Statement, index_form, tried_types};
use crate::catalog::{
    Catalog, Dependency, Index, IndexForm, RowRule, Table, TriedReference, quoted, type_key, uses_type,
};
use crate::compile::compile_rule;
use crate::error::{Error, Result, fail, sqlstate};
use crate::indexing::PAGE_ROWS;
use crate::plan::Reference;
use crate::syntax::schema_tree::{IndexDefinition, IndexKind};
use crate::validation::{self, Finding, Validation};

/// How much of what it has not written a transaction reads for all its proofs. A row counts as its size, and this much more.
const READ_BYTES_MAX: u64 = 16 << 20;
const ROW_BYTES: u64 = 256;
/// To try a row by its key takes as long as to scan this many.
const SCANNED_PER_WRITTEN: u64 = 4;
/// In the transaction's scratch: how much it has read.
const READ: &[u8] = b"read for proofs";

/// None if the rows that this site writes are few enough to be scanned. Otherwise the keys of some that the transaction has not written.
pub fn sample_if_large(table: &Table, catalog: &mut Catalog) -> Result<Option<Vec<Bytes>>> {
    let (owners, access) = (proof::written_here(table, catalog), &mut *catalog.access);
    let earlier = access.scratch().get(READ).and_then(|it| it[..].try_into().ok()).map_or(0, u64::from_be_bytes);
    let (mut bytes, mut sample) = (earlier, Vec::new());
    for owner in owners {
        let fragment = Fragment { table: table.id, owner };
        let (written, mut rest) = (access.keys_written(fragment), fragment.span());
        let mut free_rows = SCANNED_PER_WRITTEN * written.len() as u64;
        loop {
            let page = access.scan(&rest, Direction::Forward, PAGE_ROWS)?;
            for (key, row) in page.rows.iter().filter(|(key, _)| written.binary_search(key).is_err()) {
                match free_rows.checked_sub(1) {
                    Some(left) => free_rows = left,
                    None => bytes += ROW_BYTES + (key.len() + row.value.len()) as u64,
                }
                if sample.len() < PAGE_ROWS {
                    sample.push(key.clone());
                } else if bytes > READ_BYTES_MAX {
                    access.scratch().set(READ.into(), Some(bytes.to_be_bytes().to_vec().into()));
                    return Ok(Some(sample));
                }
            }
            if !page.advance(&mut rest, Direction::Forward) {
                break;
            }
        }
    }
    access.scratch().set(READ.into(), Some(bytes.to_be_bytes().to_vec().into()));
    Ok(None)
}

/// Returns false if the statement must scan the rows: they are few, or the rule rests on what only its transaction knows.
/// The transaction has written the rows of the `changed` owners. Unless it sees all the rows, the other owners' come `on_trial`.
pub fn prove(
    table: &mut Table,
    rule: &Rule,
    (changed, on_trial): (&[OwnerId], Option<&RowRule>),
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<bool> {
    if catalog.access.format() < Format::THIRTEEN {
        return Ok(false);
    }
    // Both are named before anything is decided, since later names must not depend on how far this run gets.
    let mut validation = Validation::new(table, statement.context, catalog.access.site());
    let keeping = rule.reference.map(|it| Validation::new(&it.parent, statement.context, catalog.access.site()));
    let is_begun = |table: &Table, it: &Validation| table.indexes.iter().any(|index| index.name == it.name);
    if !is_begun(table, &validation)
        && !rule.reference.zip(keeping.as_ref()).is_some_and(|it| is_begun(&it.0.parent, it.1))
    {
        // A validation takes the next id, so the transaction would resume with other ids than it may have shown.
        if on_trial.is_none() && catalog.may_have_made_sequence_or_type() {
            return Ok(false);
        }
        let Some(sample) = sample_if_large(table, catalog)? else { return Ok(false) };
        try_rows(table, rule, sample, statement, catalog)?;
    }
    let mut mended_owners = changed.to_vec();
    let tried = match (on_trial, rule.reference.zip(keeping)) {
        (Some(on_trial), _) => on_trial.clone(),
        (None, None) => match Error::apart(as_committed(table, rule, statement, catalog))? {
            Ok(Some((on_trial, form))) => {
                validation.form = form;
                on_trial
            }
            Ok(None) | Err(_) => return Ok(false),
        },
        // The older rows are all alike, so the sample stands for them.
        (None, Some((reference, _))) if reference.key.columns.iter().all(|&at| at >= table.older_columns) => {
            return try_own_rows(table, rule, statement, catalog).map(|()| true);
        }
        (None, Some((reference, _))) if !is_committed(reference, catalog)? => return Ok(false),
        (None, Some((reference, keeping))) => {
            let Some(tried) = keep_parents(reference, keeping, statement, catalog)? else { return Ok(true) };
            // It may be its own parent.
            *table = catalog.table_to_change(&table.name)?;
            if !proof::changed_owners(&reference.parent, catalog).is_empty() {
                mended_owners = proof::written_here(table, catalog);
            }
            rule_for(table, tried)
        }
    };
    validation.rule = Some((RowRule { mended_owners: Some(mended_owners), ..tried }, (rule.violation)(&[])));
    if on_trial.is_none() && validation.is_outdated(catalog.access)? {
        return Ok(false);
    }
    if validation.finding_in(table, catalog.access)? == Finding::Passed {
        try_own_rows(table, rule, statement, catalog)?;
        try_suspects(table, validation.trial_in(table).expect("it has passed"), rule, statement, catalog)?;
    }
    proof::conclude_or_await(table, validation, changed, statement, catalog).map(|()| true)
}

/// A rule on one row as a validation can try it, if that knows all that it uses. Only an index's form can call a user's function.
fn as_committed(
    table: &Table,
    rule: &Rule,
    statement: &Statement,
    catalog: &mut Catalog,
) -> Result<Option<(RowRule, Option<Box<IndexForm>>)>> {
    let compiled = compile_rule(table, &RowRule::new(table, &rule.predicate), catalog.access)?;
    if compiled.dependencies.iter().any(Dependency::is_uncommitted) {
        return Ok(None);
    }
    for stored in if tried_types::is_not_null(&rule.predicate) { vec![] } else { catalog.stored_types()? } {
        let mut read = compiled.columns.iter().filter_map(|&at| table.columns.get(at));
        if stored.domain().is_none()
            && catalog.access.has_written(&type_key(&stored.name))
            && read.any(|column| uses_type((column.of, column.modifier), stored.oid()))
        {
            return Ok(None);
        }
    }
    if let Some(on_trial) = proof::for_older_rows(table, rule, statement, catalog)? {
        return Ok(Some((on_trial, None)));
    }
    let predicate = Some(format!("NOT ({})", proof::predicate_for_session(table, rule, catalog)?));
    let written = IndexDefinition { name: None, columns: vec![], included: vec![], predicate, kind: IndexKind::Plain };
    let (columns, form) = index_form::shape(table, &written, catalog)?;
    let index = Index::new(String::new(), table.id, written.kind, columns, form, table);
    if index_form::needs_own_changes(table, &index, catalog.access)? {
        return Ok(None);
    }
    let names = RowRule::new(table, "true");
    Ok(Some((names.clone(), index.form.map(|it| Box::new(IndexForm { written_for: Some(names), ..*it })))))
}

/// Whether others can look for a child's parent, and what they find is a parent for this transaction too.
fn is_committed(Reference { key, child, parent, .. }: &Reference, catalog: &mut Catalog) -> Result<bool> {
    let are_older = |table: &Table, columns: &[usize]| columns.iter().all(|&at| at < table.older_columns);
    if parent.is_new() || !are_older(child, &key.columns) || !are_older(parent, &key.parent_columns) {
        return Ok(false);
    }
    let is_referred_to = |index: &&Index| {
        index.is_in_force() && index.is_unique() && index.columns.iter().all(|at| key.parent_columns.contains(at))
    };
    let indexes = Vec::from_iter(parent.indexes.iter().filter(is_referred_to));
    let mut tables = indexes.iter().map(|index| index.id).chain([parent.id]);
    let (owners, access) = (proof::written_here(parent, catalog), &*catalog.access);
    let has_lost_key =
        |table| owners.iter().any(|&owner| access.first_deleted(&Fragment { table, owner }.span()).is_some());
    Ok(!tables.any(has_lost_key) && !indexes.iter().any(|index| catalog.has_named_index(index)))
}

/// None until every owner that may have a parent has promised to keep those that have children.
fn keep_parents(
    Reference { key, child, parent, .. }: &Reference,
    mut keeping: Validation,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result<Option<TriedReference>> {
    let (mut parent, children) = (catalog.table_to_change(&parent.name)?, proof::written_here(child, catalog));
    let tried = TriedReference { key: key.clone(), child: (child.name.clone(), child.id), keeper: None };
    let rule = RowRule { kept_columns: key.parent_columns.clone(), ..rule_for(&parent, tried.clone()) };
    keeping.rule = Some((rule, fail(sqlstate::INTERNAL_ERROR, "an owner has not promised to keep its keys")));
    keeping.changed = parent.owners(catalog.access.placement());
    keeping.changed.retain(|&owner| !children.iter().any(|&child| key.admits(owner, child)));
    let has_passed = keeping.finding_in(&parent, catalog.access)? == Finding::Passed;
    let keeper = keeping.trial_in(&parent).filter(|_| has_passed).map(|trial| (trial.name.clone(), trial.id));
    proof::conclude_or_await(&mut parent, keeping, &[], statement, catalog)?;
    Ok(keeper.is_some().then_some(TriedReference { keeper, ..tried }))
}

/// A child's value may be cast to its parent's type by the session's zone.
fn rule_for(table: &Table, tried: TriedReference) -> RowRule {
    let time_zone = Some(Zone::in_force().name().to_owned()).filter(|name| name != Zone::UTC.name());
    RowRule { reference: Some(Box::new(tried)), time_zone, ..RowRule::new(table, "true") }
}

pub fn try_own_rows(table: &Table, rule: &Rule, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    for owner in proof::written_here(table, catalog) {
        try_rows(table, rule, catalog.access.keys_written(Fragment { table: table.id, owner }), statement, catalog)?;
    }
    Ok(())
}

fn try_suspects(table: &Table, trial: &Index, rule: &Rule, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    for owner in proof::written_here(table, catalog) {
        let mut rest = Some(trial.suspects(owner).span());
        while rest.is_some() {
            let keys = validation::next_suspected_rows(table, &mut rest, catalog.access)?;
            try_rows(table, rule, keys, statement, catalog)?;
        }
    }
    Ok(())
}

/// Fails if a row at one of these `keys` breaks the rule.
fn try_rows(table: &Table, rule: &Rule, keys: Vec<Bytes>, statement: &mut Statement, catalog: &mut Catalog) -> Result {
    if keys.is_empty() {
        return Ok(());
    }
    let columns = table.key.iter().map(|&at| &table.columns[at]);
    let terms = columns.clone().enumerate().map(|(at, column)| format!("{} = ${}", quoted(&column.name), at + 1));
    let types = Vec::from_iter(columns.map(|column| column.of));
    let query = proof::query_for_breach(table, rule, &Vec::from_iter(terms).join(" AND "), catalog)?;
    let mut row = vec![Value::Null; table.columns.len()];
    for key in keys {
        let Some(stored) = catalog.access.get(&key)? else { continue };
        table.decode(&key, &stored.value, catalog.access.placement(), &mut row)?;
        let values = Vec::from_iter(table.key.iter().map(|&at| row[at].clone()));
        rule.require_none(&statement.query_with(&query, (&types, &values), catalog)?)?;
    }
    Ok(())
}
