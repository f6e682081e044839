//! Lowers `MERGE`, as PostgreSQL 15 has it.

use pg_query::protobuf::{self as pg, CmdType, MergeMatchKind, OverridingKind};

use super::write::column_name;
use super::{Lowering, each, refuse, required};
use crate::error::{Checked, syntax_error};
use crate::syntax::tree::{Data, Insert, InsertRows, Merge, MergeAction, MergeClause, Target};

impl Lowering<'_> {
    pub fn merge(self, written: &pg::MergeStmt) -> Checked<Data> {
        #[rustfmt::skip]
        let pg::MergeStmt {
            relation, source_relation, join_condition, merge_when_clauses, returning_clause, with_clause,
        } = written;
        refuse(&[(returning_clause.is_some(), "MERGE with RETURNING")], "Use INSERT ... ON CONFLICT.")?;
        if with_clause.as_ref().is_some_and(|with| with.recursive) {
            return Err(syntax_error("WITH RECURSIVE is not supported for MERGE statement"));
        }
        let target = self.target(relation, &None)?;
        let source = self.from(std::slice::from_ref(&**required(source_relation)?))?;
        let (source, on) = (required(&source)?.clone(), *self.operand(join_condition)?);
        let mut clauses = Vec::<MergeClause>::new();
        for clause in each!(merge_when_clauses, MergeWhenClause) {
            let clause = self.merge_clause(clause?, &target)?;
            if clauses.iter().any(|it| it.is_for_matched == clause.is_for_matched && it.condition.is_none()) {
                return Err(syntax_error("unreachable WHEN clause specified after unconditional WHEN clause"));
            }
            clauses.push(clause);
        }
        self.within(with_clause, Data::Merge(Box::new(Merge { target, source, on, clauses })))
    }

    fn merge_clause(self, written: &pg::MergeWhenClause, target: &Target) -> Checked<MergeClause> {
        let pg::MergeWhenClause { condition, target_list, values, match_kind: _, command_type: _, r#override: _ } =
            written;
        let is_by_source = written.match_kind() == MergeMatchKind::MergeWhenNotMatchedBySource;
        refuse(&[(is_by_source, "WHEN NOT MATCHED BY SOURCE")], "Use UPDATE or DELETE with NOT EXISTS.")?;
        let overriding = written.r#override();
        refuse(&[(overriding == OverridingKind::OverridingUserValue, "OVERRIDING USER VALUE")], "Write DEFAULT.")?;
        let condition = self.optional(condition)?;
        let action = match written.command_type() {
            CmdType::CmdInsert => MergeAction::Insert(Box::new(Insert {
                target: target.clone(),
                columns: each!(target_list, ResTarget).map(|column| column_name(column?)).collect::<Checked<_>>()?,
                rows: InsertRows::Values(vec![self.list(values)?]),
                on_conflict: None,
                overrides: overriding == OverridingKind::OverridingSystemValue,
            })),
            CmdType::CmdUpdate => MergeAction::Update(self.change(target_list, &None)?.assignments),
            CmdType::CmdDelete => MergeAction::Delete,
            _ => MergeAction::Nothing,
        };
        Ok(MergeClause { is_for_matched: written.match_kind() == MergeMatchKind::MergeWhenMatched, condition, action })
    }
}
