//! Lowers `FROM` to a flat list, in which each source is joined to all before it.
//!
//! A comma binds less tightly than `JOIN`, but with only inner and left joins that changes no rows. It only limits the
//! names that a condition may use.

use sqlparser::ast::{self, JoinConstraint, JoinOperator, TableFactor};

use super::expression::{Lowering, refuse_foreign};
use super::names::name;
use super::tree::{From, Join, JoinKind, Matching, Source};
use crate::error::{Checked, syntax_error, too_complex, unsupported};

/// The most sources in one `FROM`. The planner keeps sets of them in a word.
const SOURCES_MAX: usize = 32;

impl Lowering {
    pub fn from(self, from: Vec<ast::TableWithJoins>) -> Checked<(Option<From>, Vec<Join>)> {
        let mut joins = self.joins(from)?;
        Ok(((!joins.is_empty()).then(|| joins.remove(0).from), joins))
    }

    /// The first is joined, by a comma, to whatever comes before.
    pub fn joins(self, from: Vec<ast::TableWithJoins>) -> Checked<Vec<Join>> {
        let mut joins = Vec::new();
        from.into_iter().try_for_each(|item| self.flatten(item, &mut joins))?;
        Ok(joins)
    }

    fn flatten(self, ast::TableWithJoins { relation, joins }: ast::TableWithJoins, out: &mut Vec<Join>) -> Checked<()> {
        match relation {
            TableFactor::NestedJoin { table_with_joins, alias: None } => self.flatten(*table_with_joins, out)?,
            relation => self.join(JoinKind::Comma, relation, Matching::All, out)?,
        }
        for ast::Join { relation, global, join_operator } in joins {
            let (kind, matching) = match join_operator {
                _ if global => return Err(refuse_foreign("a join")),
                JoinOperator::CrossJoin(JoinConstraint::None) => (JoinKind::Inner, Matching::All),
                JoinOperator::Join(on) | JoinOperator::Inner(on) => (JoinKind::Inner, self.matching(on)?),
                JoinOperator::Left(on) | JoinOperator::LeftOuter(on) => (JoinKind::Left, self.matching(on)?),
                JoinOperator::Right(_) | JoinOperator::RightOuter(_) | JoinOperator::FullOuter(_) => {
                    return Err(unsupported("RIGHT JOIN or FULL JOIN", "Use LEFT JOIN."));
                }
                _ => return Err(refuse_foreign("a join")),
            };
            self.join(kind, relation, matching, out)?;
        }
        Ok(())
    }

    fn join(self, kind: JoinKind, relation: TableFactor, matching: Matching, out: &mut Vec<Join>) -> Checked<()> {
        if out.len() + 1 > SOURCES_MAX {
            return Err(too_complex());
        }
        let (relation, said_lateral) = match relation {
            TableFactor::Function { lateral: true, name, args, with_ordinality, alias } => {
                let source = Source::Function {
                    name: super::names::name(name)?,
                    arguments: self.arguments(args)?,
                    ordinality: with_ordinality,
                };
                (super::query::aliased(source, alias)?, true)
            }
            TableFactor::Derived { lateral, .. } => (self.relation(relation)?, lateral),
            relation => (self.relation(relation)?, false),
        };
        let lateral = said_lateral || matches!(relation.source, Source::Function { .. });
        out.push(Join { kind, from: relation, lateral, matching });
        Ok(())
    }

    fn matching(self, constraint: JoinConstraint) -> Checked<Matching> {
        let column = |column| match name(column)? {
            column if column.qualifier.is_none() => Ok(column.name),
            _ => Err(syntax_error("syntax error: USING takes plain column names")),
        };
        match constraint {
            JoinConstraint::On(condition) => self.expr(condition).map(Matching::On),
            JoinConstraint::Using(columns) => {
                columns.into_iter().map(column).collect::<Checked<_>>().map(Matching::Using)
            }
            JoinConstraint::Natural => Ok(Matching::Natural),
            JoinConstraint::UsingAlias(..) => {
                Err(unsupported("an alias for USING", "Name the columns by their tables."))
            }
            JoinConstraint::None => Err(syntax_error("syntax error: JOIN needs ON or USING")),
        }
    }
}
