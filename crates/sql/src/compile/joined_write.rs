//! `UPDATE ... FROM` and `DELETE ... USING`: the table to be written is one input of a join, planned like any other.

use super::Compiler;
use super::scope::Scope;
use crate::Column;
use crate::catalog::split_name;
use crate::error::Result;
use crate::plan::{JoinedWrite, Write, WriteKind};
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
        // With its schema, so that no query in WITH can hide it.
        let (schema, name) = split_name(&table.name);
        let source = tree::Source::Table(Name { qualifier: Some(schema.to_owned()), name: name.to_owned() });
        let written = tree::From { alias: target.alias.clone(), ..tree::From::of(source) };
        let from = tree::From::join(JoinKind::Inner, written, others.clone(), Matching::All);
        let mark = self.outlines.mark();
        self.scopes.push(Scope::new(vec![], "FROM"));
        let sources = self.sources(Some(&from), None)?;
        let marks = [mark, self.outlines.mark()];
        let filter = self.condition(filter, "WHERE")?;
        let change = assignments.map(|assignments| self.assign(&table, assignments)).transpose()?;

        let scope = self.scopes.pop().expect("pushed above");
        // The row is written whole, and RETURNING may use any column of any source.
        let mut slots: Vec<_> = scope.relations.iter().flat_map(|relation| relation.slots()).collect();
        let is_own = |first: &_| scope.relations.iter().any(|relation| relation.first == *first);
        slots.extend(self.nullable_rows.iter().filter(|(first, _)| is_own(first)).filter_map(|row| row.1));
        self.references.extend(&slots);
        let outline = self.outlines.change(&sources, filter.clone(), scope.relations[0].first + table.key[0], marks);
        let inputs = self.plan_bare_join(sources, filter, &slots)?;
        self.finish_write(
            table,
            scope,
            WriteKind::Joined(Box::new(JoinedWrite { inputs, slots, change })),
            outline,
            target,
        )
    }
}
