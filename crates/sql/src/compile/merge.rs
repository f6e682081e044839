//! `MERGE`: a join of its source with its table, which is an outer one if a clause can insert, and an ordinary write for each clause.

use std::sync::Arc;

use super::Compiler;
use super::joined_write::source_of;
use super::scope::{Relation, Scope};
use crate::catalog::Table;
use crate::error::Result;
use crate::plan::{JoinedWrite, Merge, MergeClause, WriteKind};
use crate::syntax::tree::{self, JoinKind, Matching, MergeAction};

impl Compiler<'_> {
    pub fn merge(&mut self, written: &tree::Merge) -> Result<Merge> {
        let table = Self::with_retired_indexes(self.catalog.existing_table(&written.target.table)?);
        let keeps_unmatched = written.clauses.iter().any(|clause| !clause.is_for_matched);
        let kind = if keeps_unmatched { JoinKind::Left } else { JoinKind::Inner };
        let (source, on) = (written.source.clone(), Matching::On(written.on.clone()));
        let from = tree::From::join(kind, source, source_of(&table, &written.target), on);
        let mark = self.outlines.mark();
        self.scopes.push(Scope::new(vec![], "FROM"));
        let sources = self.sources(Some(&from), None)?;
        let marks = [mark, self.outlines.mark()];
        let Scope { relations, merged, .. } = self.scopes.pop().expect("pushed above");
        let (target, others) = relations.split_last().expect("the table is the last source");

        let mut clauses = Vec::new();
        for clause in &written.clauses {
            let visible = if clause.is_for_matched { &relations } else { others };
            self.scopes.push(Scope { merged: merged.clone(), ..Scope::new(visible.to_vec(), "MERGE WHEN conditions") });
            clauses.push(self.merge_clause(clause, &table, target, &written.target)?);
            self.scopes.pop();
        }
        if table.triggers().iter().any(|trigger| !trigger.columns.is_empty()) {
            let changes = clauses.iter().filter_map(|clause| clause.write.as_ref()?.kind.change());
            let assigned = Vec::from_iter(changes.flat_map(|change| &change.assignments).map(|(column, _)| *column));
            for write in clauses.iter_mut().filter_map(|clause| clause.write.as_mut()) {
                write.triggers = self.triggers(&table, &write.kind, &assigned)?;
            }
        }
        let slots = self.slots_for_write(&relations);
        // A row of the source that matches none bears on whichever owner it is inserted for.
        let owner = (!keeps_unmatched).then_some(target.first + table.key[0]);
        let outline = self.outlines.change(&sources, None, owner, marks);
        let inputs = self.plan_bare_join(sources, None, &slots, Some(target.first))?;
        inputs.iter().for_each(|input| self.unit.tables.note_reads(&input.source));
        Ok(Merge { table, row: target.first, inputs, clauses, memos: vec![], outline, reaches: vec![] })
    }

    fn merge_clause(
        &mut self,
        written: &tree::MergeClause,
        table: &Arc<Table>,
        row: &Relation,
        target: &tree::Target,
    ) -> Result<MergeClause> {
        let condition = self.condition(written.condition.as_ref(), "WHEN")?;
        let change_row = |compiler: &mut Self, change| {
            let kind = WriteKind::Joined(Box::new(JoinedWrite { inputs: vec![], slots: vec![], change }));
            compiler.finish_write(table.clone(), Scope::new(vec![row.clone()], "RETURNING"), kind, 0, target)
        };
        let write = match &written.action {
            MergeAction::Insert(insert) => Some(self.insert(insert)?),
            MergeAction::Update(assignments) => {
                let change = self.assign(table, assignments, false)?;
                Some(change_row(self, Some(change))?)
            }
            MergeAction::Delete => Some(change_row(self, None)?),
            MergeAction::Nothing => None,
        };
        Ok(MergeClause { is_for_matched: written.is_for_matched, condition, write: write.map(|(write, _)| write) })
    }
}
