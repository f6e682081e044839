//! The names in a `FROM` of several sources, and the conditions that join them.

use std::ops::Range;

use tidemark_value::common_type;

use super::join_order::plan_join;
use super::scope::{Relation, Scope, locate};
use super::{Compiler, Typed};
use crate::error::{Checked, Result, fail, sqlstate, unsupported};
use crate::plan::{Comparison, Expr, Input, Slot, Source};
use crate::syntax::tree::{self, Join, JoinKind, Matching};

/// A source as it was written, before the order of the join is chosen.
pub struct Joined {
    pub source: Source,
    pub row: Range<Slot>,
    pub optional: bool,
    pub for_update: bool,
    pub on: Option<Expr>,
    /// The columns that the source itself reads, if it is lateral.
    pub reads: Vec<Slot>,
}

/// The names that the sources so far have brought.
#[derive(Default)]
struct Names {
    relations: Vec<Relation>,
    merged: Vec<Slot>,
    listed: Vec<Slot>,
    /// How many of `relations`, and of `listed`, came before the last comma. A join's condition cannot see those.
    relations_before_comma: usize,
    listed_before_comma: usize,
}

impl Compiler<'_> {
    /// Compiles `FROM`, and makes its names those of the innermost scope.
    pub fn sources(&mut self, written: &tree::Select) -> Result<Vec<Joined>> {
        let (mut sources, mut names) = (Vec::new(), Names::default());
        if let Some(from) = &written.from {
            let (source, relation) = self.from(from)?;
            sources.push(Joined {
                source,
                row: relation.slots(),
                optional: false,
                for_update: written.locks_rows,
                on: None,
                reads: vec![],
            });
            names.add(relation)?;
        }
        for join in &written.joins {
            if join.kind == JoinKind::Left && written.locks_rows {
                return Err(
                    unsupported("FOR UPDATE on the nullable side of an outer join", "Use an inner join.").into()
                );
            }
            sources.push(self.joined(join, written.locks_rows, &mut names)?);
        }
        let Names { relations, merged, listed, .. } = names;
        *self.scope() = Scope { merged, listed, ..Scope::new(relations, "WHERE") };
        Ok(sources)
    }

    /// Plans a join, whose query has `nodes` expressions and the references from `first_reference` on.
    pub fn join_order(
        &mut self,
        sources: Vec<Joined>,
        filter: Option<Expr>,
        first_reference: usize,
        nodes: usize,
    ) -> Result<Vec<Input>> {
        // Each source may be weighed at each step.
        self.catalog.access.spend(u32::try_from(sources.len().pow(2) * nodes / 4).unwrap_or(u32::MAX))?;
        Ok(plan_join(sources, filter, &self.references[first_reference..]))
    }

    fn joined(&mut self, join: &Join, for_update: bool, names: &mut Names) -> Result<Joined> {
        *self.scope() = names.scope(if join.lateral { 0 } else { names.relations.len() }, "FROM");
        let first_reference = self.references.len();
        let (source, relation) = self.from(&join.from)?;
        let (row, reads) = (relation.slots(), self.references[first_reference..].to_vec());
        if join.kind == JoinKind::Comma {
            (names.relations_before_comma, names.listed_before_comma) = (names.relations.len(), names.listed.len());
        }
        let left = names.listed[names.listed_before_comma..].to_vec();
        let right: Vec<_> = relation.visible().collect();
        names.add(relation)?;
        let on = match &join.matching {
            Matching::All => None,
            Matching::On(condition) => {
                *self.scope() = names.scope(names.relations_before_comma, "JOIN conditions");
                self.condition(Some(condition), "JOIN/ON")?
            }
            Matching::Using(columns) => Some(self.using(columns, [&left, &right], join.kind, names)?),
            Matching::Natural => {
                self.count_nodes(left.len() * right.len() / 16)?;
                let is_shared = |name: &&str| right.iter().any(|&slot| names.of(slot) == *name);
                let shared: Vec<_> =
                    left.iter().map(|&slot| names.of(slot)).filter(is_shared).map(String::from).collect();
                Some(self.using(&shared, [&left, &right], join.kind, names)?)
            }
        };
        Ok(Joined { source, row, optional: join.kind == JoinKind::Left, for_update, on, reads })
    }

    /// One of each pair of columns stands for both, and is listed first.
    fn using(
        &mut self,
        columns: &[String],
        [left, right]: [&[Slot]; 2],
        kind: JoinKind,
        names: &mut Names,
    ) -> Result<Expr> {
        let mut terms = Vec::new();
        for (index, name) in columns.iter().enumerate() {
            self.count_nodes(3 + names.listed.len() / 16)?;
            let pair = [names.only(name, left, "left")?, names.only(name, right, "right")?];
            if columns[..index].contains(name) {
                let message = format!("column name \"{name}\" appears more than once in USING clause");
                return Err(fail(sqlstate::DUPLICATE_COLUMN, message).into());
            }
            let types = pair.map(|slot| locate(&names.relations, slot).2.of);
            let [kept, merged] = match common_type("JOIN/USING", &types)? {
                common if common == types[0] => pair,
                common if common == types[1] && kind != JoinKind::Left => [pair[1], pair[0]],
                _ => return Err(unsupported("USING on columns of these two types", "Use ON.").into()),
            };
            let [one, other] = [0, 1].map(|side| Typed::new(Expr::Slot(pair[side]), types[side]));
            terms.push(Expr::Compare(Comparison::Equal, self.comparable(one, other)?.0));
            self.references.extend(pair);
            names.merged.push(merged);
            names.listed.retain(|slot| !pair.contains(slot));
            names.listed.insert(names.listed_before_comma + index, kept);
        }
        Ok(Expr::And(terms))
    }
}

impl Names {
    fn add(&mut self, relation: Relation) -> Checked<()> {
        if self.relations.iter().any(|earlier| earlier.name == relation.name) {
            let message = format!("table name \"{}\" specified more than once", relation.name);
            return Err(fail(sqlstate::DUPLICATE_ALIAS, message));
        }
        self.listed.extend(relation.visible());
        self.relations.push(relation);
        Ok(())
    }

    /// A scope of the relations from number `first` on.
    fn scope(&self, first: usize, clause: &'static str) -> Scope {
        Scope { merged: self.merged.clone(), ..Scope::new(self.relations[first..].to_vec(), clause) }
    }

    fn of(&self, slot: Slot) -> &str {
        &locate(&self.relations, slot).2.name
    }

    fn only(&self, name: &str, among: &[Slot], side: &str) -> Checked<Slot> {
        let mut found = among.iter().filter(|&&slot| self.of(slot) == name);
        match (found.next(), found.next()) {
            (Some(&slot), None) => Ok(slot),
            (None, _) => Err(fail(
                sqlstate::UNDEFINED_COLUMN,
                format!("column \"{name}\" specified in USING clause does not exist in {side} table"),
            )),
            _ => Err(fail(
                sqlstate::AMBIGUOUS_COLUMN,
                format!("common column name \"{name}\" appears more than once in {side} table"),
            )),
        }
    }
}
