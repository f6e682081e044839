//! `UPDATE ... FROM` and `DELETE ... USING`: the table to be written is one input of a join, planned like any other.

use super::Compiler;
use super::scope::{Relation, Scope};
use crate::Column;
use crate::catalog::{Table, split_name};
use crate::error::Result;
use crate::plan::{JoinedWrite, Slot, Write, WriteKind};
use crate::syntax::tree::{self, JoinKind, Matching, Name};

impl Compiler<'_> {
    /// Without `assignments` it is a delete.
    pub fn joined_write(
        &mut self,
        target: &tree::Target,
        others: &tree::From,
        filter: Option<&tree::Expr>,
        assignments: Option<&[(String, tree::Expr)]>,
    ) -> Result<(Write, Vec<Column>)> {
        let table = Self::with_retired_indexes(self.catalog.existing_table(&target.table)?);
        let from = tree::From::join(JoinKind::Inner, source_of(&table, target), others.clone(), Matching::All);
        let mark = self.outlines.mark();
        self.scopes.push(Scope::new(vec![], "FROM"));
        let sources = self.sources(Some(&from), None)?;
        let marks = [mark, self.outlines.mark()];
        let filter = self.condition(filter, "WHERE")?;
        let change = assignments.map(|assignments| self.assign(&table, assignments, true)).transpose()?;

        let scope = self.scopes.pop().expect("pushed above");
        let (slots, owner) = (self.slots_for_write(&scope.relations), scope.relations[0].first + table.key[0]);
        let outline = self.outlines.change(&sources, filter.clone(), Some(owner), marks);
        let inputs = self.plan_bare_join(sources, filter, &slots, Some(scope.relations[0].first))?;
        self.finish_write(
            table,
            scope,
            WriteKind::Joined(Box::new(JoinedWrite { inputs, slots, change })),
            outline,
            target,
        )
    }

    /// The row is written whole, and its new values may come from any column of any source.
    pub fn slots_for_write(&mut self, relations: &[Relation]) -> Vec<Slot> {
        let mut slots: Vec<_> = relations.iter().flat_map(|relation| relation.slots()).collect();
        let is_own = |first: &_| relations.iter().any(|relation| relation.first == *first);
        slots.extend(self.nullable_rows.iter().filter(|(first, _)| is_own(first)).filter_map(|row| row.1));
        self.references.extend(&slots);
        slots
    }
}

/// With its schema, so that no query in WITH can hide it.
pub fn source_of(table: &Table, target: &tree::Target) -> tree::From {
    let (schema, name) = split_name(&table.name);
    let source = tree::Source::Table(Name { qualifier: Some(schema.to_owned()), name: name.to_owned() });
    tree::From { alias: target.alias.clone(), ..tree::From::of(source) }
}
