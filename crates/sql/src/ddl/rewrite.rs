//! Gives a table new storage: empty for `TRUNCATE`, or filled from the old one for a change that stored rows cannot follow.
//!
//! The table keeps its name and its columns' places, so all that refers to it stays right. Its rows get a new id, and every site
//! reclaims the old ones by itself.

use ring::digest::{Context, SHA256};
use tidemark_base::{Direction, Fragment, LayoutId, Lineage, TableId};
use tidemark_value::{Value, wire};

use super::{Statement, handovers, index, proof, sequence};
use crate::catalog::{Catalog, Renewal, Table, own_name, quoted, written_name};
use crate::error::{Result, fail, sqlstate, unsupported};
use crate::run::require_no_deferred_checks;
use crate::syntax::tree::Name;
use crate::{Notice, Severity};

/// The new storage goes by this name while it is filled. Users can make nothing in its schema.
const TARGET: &str = "tidemark.target";

/// Replaces the rows of `old` by rows of `new`, which is the same table under another definition. Each column keeps its
/// values, unless `computed` has an expression for it. One that is new gets its default, or is generated.
///
/// The functions that this calls see the table as it was, and cannot change it.
pub fn rewrite(
    old: &Table,
    mut new: Table,
    layout: LayoutId,
    computed: &[(usize, &str)],
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    let is_kept =
        |&at: &usize| at < old.columns.len() && old.is_in_use(at) && new.is_in_use(at) && !new.is_home_column(at);
    let columns: Vec<_> = (0..new.columns.len()).filter(is_kept).collect();
    let value = |&at: &usize| match computed.iter().find(|(column, _)| *column == at) {
        Some((_, expression)) => format!("({expression})"),
        None => quoted(&old.columns[at].name),
    };
    let insert = format!(
        "INSERT INTO {} ({}) OVERRIDING SYSTEM VALUE SELECT {} FROM {} AS {} WHERE {}",
        written_name(TARGET),
        new.column_names(&columns).into_iter().map(quoted).collect::<Vec<_>>().join(", "),
        columns.iter().map(value).collect::<Vec<_>>().join(", "),
        written_name(&old.name),
        quoted(own_name(&old.name)),
        proof::written_here_condition(old, catalog),
    );
    renew(old, &mut new, layout, catalog)?;
    // The caller proves those constraints again that the change bears on.
    let mut target = Table { checks: vec![], foreign_keys: vec![], triggers: None, accepts_ids: true, ..new.clone() };
    // The rows that it is filled with are no writes to the table.
    target.first_serial = None;
    columns.iter().for_each(|&at| target.columns[at].generation = None);
    catalog.lend_name(TARGET, target)?;
    catalog.lend_name(&old.name, Table { is_being_rewritten: Some(true), ..old.clone() })?;
    statement.query(&insert, catalog)?;
    catalog.remove_table(TARGET)?;
    if catalog.may_have_sent(old) {
        let renewal = renewal(old, &new, computed, catalog)?;
        catalog.note_renewal(old, &new, renewal)?;
    }
    Ok(catalog.put_table(new)?)
}

/// What a consumer would notice of a rewrite that has filled `new`.
fn renewal(old: &Table, new: &Table, computed: &[(usize, &str)], catalog: &mut Catalog) -> Result<Renewal> {
    let type_in = |table: &Table, at: usize| table.columns.get(at).map(|it| (it.of, it.modifier));
    let is_changed = |at: usize| computed.iter().any(|it| it.0 == at) || type_in(old, at) != type_in(new, at);
    let changes_values = new.visible_columns().any(|(at, column)| column.generation.is_none() && is_changed(at));
    let has_same_key = old.key_columns() == new.key_columns();
    let key = if has_same_key { new.key_columns() } else { &[] };
    let may_move =
        old.key[0] != new.key[0] || old.home != new.home || key.iter().chain(&new.key[..1]).any(|&at| is_changed(at));
    let moves = may_move && sum_of_keys(old, key, catalog)? != sum_of_keys(new, key, catalog)?;
    let changes_keys = moves || !has_same_key || key.is_empty();
    let changes_stored_keys = may_move || old.key != new.key;
    let is_unique = |&at: &usize| new.indexes.iter().any(|index| index.is_unique() && index.uses(at));
    let mut unique = Vec::from_iter((0..old.columns.len()).filter(|&at| is_unique(&at) && is_changed(at)));
    let may_move_values = !unique.is_empty() && !changes_keys;
    unique.extend(key);
    handovers::note_handovers_in(old, catalog.access)?;
    let moves_unique_values = catalog.access.has_handed_over(old.id)
        || may_move_values && sum_of_keys(old, &unique, catalog)? != sum_of_keys(new, &unique, catalog)?;
    let changes_values = changes_values || moves;
    Ok(Renewal { changes_values, changes_keys, changes_stored_keys, moves_unique_values, ..Renewal::default() })
}

/// A digest of the rows' owners and of the texts in their columns `key`, in any order.
pub fn sum_of_keys(table: &Table, key: &[usize], catalog: &mut Catalog) -> Result<u128> {
    const PAGE: usize = 1024;
    let (mut sum, mut row, mut text) = (0u128, vec![Value::Null; table.columns.len()], Vec::new());
    for owner in proof::written_here(table, catalog) {
        let mut span = Fragment { table: table.id, owner }.span();
        loop {
            let page = catalog.access.scan(&span, Direction::Forward, PAGE)?;
            for (stored_key, stored) in &page.rows {
                table.decode(stored_key, &stored.value, catalog.access.placement(), &mut row)?;
                let mut digest = Context::new(&SHA256);
                for &at in table.key[..1].iter().chain(key) {
                    text.clear();
                    if !row[at].is_null() {
                        wire::write_text(&row[at], &mut text);
                    }
                    text.extend([0, u8::from(row[at].is_null())]);
                    digest.update(&text);
                }
                let first = *digest.finish().as_ref().first_chunk().expect("a digest has 32 bytes");
                sum = sum.wrapping_add(u128::from_be_bytes(first));
            }
            if !page.advance(&mut span, Direction::Forward) {
                break;
            }
        }
    }
    Ok(sum)
}

pub fn truncate(
    names: &[Name],
    restarts: bool,
    cascade: bool,
    statement: &mut Statement,
    catalog: &mut Catalog,
) -> Result {
    let mut tables =
        names.iter().map(|name| Ok(catalog.existing_table(name)?.name.clone())).collect::<Result<Vec<_>>>()?;
    let mut next = 0;
    while let Some(name) = tables.get(next).cloned() {
        next += 1;
        let old = catalog.named_table(&name)?;
        for child in old.referenced_by.iter().filter(|child| !tables.contains(child)).cloned().collect::<Vec<_>>() {
            if !cascade {
                let error = fail(
                    sqlstate::FEATURE_NOT_SUPPORTED,
                    "cannot truncate a table referenced in a foreign key constraint",
                );
                let hint = format!("Truncate table \"{child}\" at the same time, or use TRUNCATE ... CASCADE.");
                return Err(error
                    .with_detail(format!("Table \"{child}\" references \"{name}\"."))
                    .with_hint(hint)
                    .into());
            }
            let fields = fail(sqlstate::SUCCESSFUL_COMPLETION, format!("truncate cascades to table \"{child}\""));
            statement.notices.push(Notice { severity: Severity::Notice, fields });
            tables.push(child);
        }
    }
    let mut seen = std::collections::BTreeSet::new();
    tables.retain(|name| seen.insert(name.clone()));
    tables.iter().try_for_each(|name| super::trigger::fire_on_truncation(name, true, statement, catalog))?;
    for name in tables.iter() {
        let old = catalog.named_table(name)?;
        old.require_restored()?;
        old.require_plain()?;
        statement.require_no_cursor(&old, "truncate", catalog)?;
        require_no_deferred_checks(name, catalog.access)?;
        let mut new = Table { rows_since: Some(statement.context.now.0), ..(*old).clone() };
        renew(&old, &mut new, old.id.layout, catalog)?;
        catalog.note_renewal(&old, &new, Renewal { is_truncation: true, ..Renewal::default() })?;
        catalog.put_table(new)?;
        for owned in if restarts { catalog.sequences_of(name)? } else { vec![] } {
            let start = owned.start;
            sequence::restart_at(owned, start, catalog)?;
        }
    }
    tables.iter().try_for_each(|name| super::trigger::fire_on_truncation(name, false, statement, catalog))
}

/// Drops the storage of `old`, and gives `new` and its indexes empty storage. The caller must write `new`.
fn renew(old: &Table, new: &mut Table, layout: LayoutId, catalog: &mut Catalog) -> Result {
    // A site that went on under the older schema would read the old rows, or add some that are then lost.
    if !proof::hold_if_here(old, catalog)? {
        let heirs = &catalog.access.placement().spec().heirs;
        return Err(match old.home.as_ref().map(|home| heirs.get(home).unwrap_or(home)) {
            Some(home) => fail(sqlstate::INSUFFICIENT_PRIVILEGE, format!("only {home} can rewrite table {}", old.name))
                .with_hint(format!("This changes every row. Run it at {home}, the table's home.")),
            None => unsupported(
                "TRUNCATE, or a change that writes every row again, in a table that other sites write",
                "DELETE at each site, or add a new column or table and fill it at each site.",
            ),
        }
        .into());
    }
    for index in old.indexes.iter().filter(|_| !old.is_new()) {
        for owner in proof::written_here(old, catalog) {
            catalog.access.hold_fragment(Fragment { table: index.id, owner })?;
        }
    }
    carry_numbers_over(old, new, catalog)?;
    catalog.drop_table(old)?;
    new.first_serial = Some(old.oid_serial());
    new.id = TableId { layout, ..catalog.new_table_id(&new.name)? };
    new.history_start = Some(catalog.history_start(new.id.serial)?);
    (new.older_columns, new.absent, new.retired_indexes, new.has_wide_rows) = (0, vec![], vec![], false);
    for kept in std::mem::take(&mut new.indexes).into_iter().filter(|index| index.is_in_force()) {
        index::add(new, kept.name, (kept.columns, kept.form), kept.kind, catalog)?;
        new.indexes.last_mut().expect("it was just added").styles = kept.styles;
    }
    new.indexes.iter_mut().for_each(|index| index.always_built = true);
    Ok(())
}

/// New storage counts its changes and versions from 1, so `new` adds to them what the old one had reached.
///
/// Each step of a `_version` is a change in its owner's feed, so the feed's length bounds how far a key has got from where it started.
/// A row that can change its owner may have taken its steps in all the feeds.
/// The change of storage takes one number itself. A reader that has seen all the others then asks for one that is gone, and learns of it.
fn carry_numbers_over(old: &Table, new: &mut Table, catalog: &mut Catalog) -> Result {
    let mut reached = 0;
    for owner in if old.is_new() { vec![] } else { proof::written_here(old, catalog) } {
        let fragment = Fragment { table: old.id, owner };
        let Some((length, _)) = catalog.access.last_change(fragment)? else {
            let message = format!("table {} has been written since this transaction's snapshot", old.name);
            return Err(fail(sqlstate::SERIALIZATION_FAILURE, message).into());
        };
        // The floor holds in the new storage too, but only for rows that keep their owner.
        let keeps_owners = new.home == old.home && new.key.first() == old.key.first() && !old.has_owner_outside_key();
        let floor = if keeps_owners { 0 } else { old.floor(fragment, catalog.access.placement()) };
        if length > 0 {
            new.feed_bases.retain(|(other, _)| *other != owner);
            new.feed_bases.push((owner, old.feed_base(owner) + length + 1));
        }
        let highest = catalog.access.version_bound(fragment, length);
        // A row that has come from a lower floor is up to a step above this one.
        let jump = if floor > 0 && length > 0 && old.has_owner_outside_key() { Lineage::VERSION_STEP } else { 0 };
        reached = floor + jump + highest + if old.has_owner_outside_key() { reached } else { 0 };
        if reached > 0 {
            new.version_base = new.version_base.max(old.version_base + reached + 1);
        }
    }
    Ok(())
}
