//! What `pg_dump` is shown of a sequence. The other sites tell of their counters. Their rows count too, since a site
//! cannot tell before format 11, and a lost one may never have.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;

use tidemark_base::{CatalogMark, OwnerId, SiteId};
use tidemark_value::{Type, Value};

use super::Machine;
use crate::catalog::{
    Block, Catalog, Counter, Privilege, Sequence, Table, TableColumn, literal, quoted, search_path, split_name,
    written_name,
};
use crate::compile::sequences_behind_default;
use crate::ddl::{id_as_number, is_string};
use crate::error::Result;
use crate::role::Requirement;
use crate::scope;

/// The columns whose defaults draw from each sequence. To find them compiles every default, so a dump's next query uses them again.
pub struct IdColumns {
    mark: Option<CatalogMark>,
    /// The functions that defaults call resolve their names by it.
    search_path: Option<String>,
    tables: Vec<Arc<Table>>,
    /// The places of tables and of their columns.
    by_sequence: HashMap<String, BTreeSet<(usize, usize)>>,
}

fn may_keep_ids(column: &TableColumn) -> bool {
    column.of.is_integer() || matches!(column.of, Type::Numeric | Type::Bpchar) || is_string(column.of)
}

impl Machine<'_> {
    fn id_columns(&mut self) -> Result<Arc<IdColumns>> {
        let mark = if self.access.has_temporary_tables() { None } else { self.access.read_whole_catalog()? };
        let (search_path, kept) = (search_path(self.access), &self.engine().id_columns);
        let is_same = |it: &Arc<IdColumns>| {
            it.mark.as_ref().zip(mark.as_ref()).is_some_and(|(one, other)| one.contents.ptr_eq(&other.contents))
                && it.search_path == search_path
        };
        if let Some(known) = kept.lock().clone().filter(is_same) {
            return Ok(known);
        }
        let (tables, mut by_sequence) = (Catalog::new(self.access).tables()?, HashMap::<_, BTreeSet<_>>::new());
        for (place, table) in tables.iter().enumerate() {
            for (at, column) in table.visible_columns().filter(|(_, column)| may_keep_ids(column)) {
                for name in sequences_behind_default(table, column, self.access)? {
                    by_sequence.entry(name).or_default().insert((place, at));
                }
            }
        }
        let found = Arc::new(IdColumns { mark, search_path, tables, by_sequence });
        if found.mark.is_some() {
            *kept.lock() = Some(found.clone());
        }
        Ok(found)
    }

    /// This site's `own` counter, unless another site may have drawn a later value.
    pub fn dumped_counter(&mut self, sequence: &Sequence, own: Counter) -> Result<Counter> {
        let (known, here) = (self.id_columns()?, self.access.client_site());
        let tables = &known.tables;
        let mut places = known.by_sequence.get(&sequence.name).cloned().unwrap_or_default();
        if let Some((name, at)) = &sequence.owned_by
            && let Some(owner) = tables.iter().position(|table| table.name == *name)
            && tables[owner].visible_columns().any(|(place, column)| place == *at && may_keep_ids(column))
        {
            places.insert((owner, *at));
        }
        let mut columns = Vec::from_iter(places.into_iter().map(|(table, at)| (&tables[table], at)));
        let (mut among, own_blocks) =
            (vec![Block { first: sequence.min, last: sequence.max }], sequence.blocks_of(here));
        // Then programs draw the ids themselves, for any key in its schema. A key may have other numbers too, so only likely ones count.
        if columns.is_empty() {
            let beside = tables.iter().filter(|table| split_name(&table.name).0 == split_name(&sequence.name).0);
            columns.extend(beside.flat_map(|table| table.key.iter().map(move |&at| (table, at))));
            columns.retain(|&(table, at)| table.columns[at].of.is_integer() && table.columns[at].identity.is_none());
            let sites = self.access.placement().sites();
            among = sites.filter_map(|site| sequence.undrawn(site, None).first().copied()).collect();
        }
        let mut reached = Vec::from_iter(sequence.floor.is_called.then_some(sequence.floor));
        reached.extend(crate::drawing::furthest_elsewhere(sequence, |_| true, self.access)?);
        // A row that only this site writes got its default here, unless it has come from a site that has retired, or by way of a group.
        let placement = self.access.placement();
        let (own_rows, others_rows): (Vec<_>, Vec<_>) =
            placement.owners().partition(|&it| placement.writers(it) == [here]);
        let sites = (0..placement.spec().ids.next_site().0).map(SiteId);
        let retired = sites.clone().filter(|&site| placement.is_retired(site));
        let inherited = Vec::from_iter(retired.flat_map(|site| sequence.blocks_of(site)));
        let of_any_site = Vec::from_iter(sites.flat_map(|site| sequence.blocks_of(site)));
        let is_in_group = others_rows.iter().any(|&owner| placement.writers(owner).contains(&here));
        for (table, at) in columns {
            let brought_here = if is_in_group && table.home.is_none() { &of_any_site } else { &inherited };
            let id = id_as_number(&table.columns[at]);
            let furthest = format!("{}({id})::int8", if sequence.increment > 0 { "max" } else { "min" });
            for (owners, blocks) in [(&others_rows, &among), (&own_rows, brought_here)] {
                let [drawn, likely, own] = [blocks, &among, &own_blocks].map(|blocks| within(&id, blocks));
                let condition = format!("({drawn}) AND ({likely}) AND NOT ({own})");
                let value = self.over_dumped_rows(table, owners, &furthest, &condition)?.as_int();
                reached.extend(value.map(|value| Counter { value, is_called: true }));
            }
        }
        let furthest = sequence.furthest(sequence.reached_within_bounds(here, own).into_iter().chain(reached));
        Ok(sequence.held_to_bounds(furthest.unwrap_or(sequence.floor)))
    }

    fn over_dumped_rows(
        &mut self,
        table: &Table,
        wanted: &[OwnerId],
        aggregate: &str,
        condition: &str,
    ) -> Result<Value> {
        let mut owners = self.access.owners(table.id);
        let possible = table.owners(self.access.placement());
        owners.retain(|owner| wanted.contains(owner) && possible.contains(owner));
        owners.retain(|&owner| table.home.is_some() || scope::covers(self.scope, table, owner, self.access));
        let owners = Vec::from_iter(owners.iter().map(|&owner| literal(self.access.placement().owner_name(owner))));
        let reading = Requirement::new(Privilege::Select, "table", &table.name, &table.grants);
        let mut result = Value::Null;
        if !owners.is_empty() && self.grantee.is_none_or(|grantee| grantee.check([&reading]).is_ok()) {
            let (name, owner) = (written_name(&table.name), quoted(&table.columns[table.key[0]].name));
            let held =
                if table.home.is_some() { "true".to_owned() } else { format!("{owner} IN ({})", owners.join(", ")) };
            let query = format!("SELECT {aggregate} FROM {name} WHERE {held} AND {condition}");
            self.run_inner_into(&query, &[], &[], &mut |row| result = row[0].clone())?;
        }
        Ok(result)
    }
}

fn within(id: &str, blocks: &[Block]) -> String {
    Vec::from_iter(blocks.iter().map(|block| block.as_condition_on(id)).chain(["false".to_owned()])).join(" OR ")
}
