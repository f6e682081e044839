//! Lowers `GROUP BY`, and spells out `ROLLUP`, `CUBE` and `GROUPING SETS` as one list of sets.

use pg_query::protobuf::{self as pg, CoercionForm, GroupingSetKind};
use pg_query::{Node, NodeEnum};

use super::{Lowering, inner};
use crate::error::{Checked, fail, sqlstate};
use crate::syntax::tree::{Expr, GroupingSets};

/// PostgreSQL's limits.
const SETS_MAX: usize = 4096;
const CUBE_ELEMENTS_MAX: usize = 12;
/// The keys of all the sets together.
const MEMBERS_MAX: usize = 1 << 17;

/// Each set has the places of its keys among all that were written.
type Sets = Vec<Vec<usize>>;

impl Lowering<'_> {
    pub fn group_by(self, written: &[Node], distinct: bool) -> Checked<(Vec<Expr>, Option<GroupingSets>)> {
        let mut keys = Vec::new();
        if !written.iter().any(|node| matches!(node.node, Some(NodeEnum::GroupingSet(_)))) {
            written.iter().try_for_each(|key| self.keys(key, &mut keys).map(drop))?;
            return Ok((keys, None));
        }
        let mut sets = vec![vec![]];
        for element in written {
            let own = self.sets(element, &mut keys)?;
            require_few(sets.len() * own.len(), members(&sets) * own.len() + members(&own) * sets.len())?;
            sets = sets.iter().flat_map(|earlier| own.iter().map(move |set| [&earlier[..], set].concat())).collect();
        }
        Ok((keys, Some(GroupingSets { sets, distinct })))
    }

    fn sets(self, written: &Node, keys: &mut Vec<Expr>) -> Checked<Sets> {
        let NodeEnum::GroupingSet(set @ pg::GroupingSet { content, kind: _, location: _ }) = inner(written)? else {
            return Ok(vec![self.keys(written, keys)?]);
        };
        let mut sets = Sets::new();
        if set.kind() == GroupingSetKind::GroupingSetSets {
            for element in content {
                sets.extend(self.deeper(1)?.sets(element, keys)?);
                require_few(sets.len(), members(&sets))?;
            }
            return Ok(sets);
        }
        let elements = content.iter().map(|element| self.keys(element, keys)).collect::<Checked<Sets>>()?;
        if set.kind() != GroupingSetKind::GroupingSetCube {
            require_few(elements.len() + 1, elements.len() * members(&elements) / 2)?;
            return Ok((0..=elements.len()).rev().map(|count| elements[..count].concat()).collect());
        }
        if elements.len() > CUBE_ELEMENTS_MAX {
            return Err(fail(sqlstate::TOO_MANY_COLUMNS, format!("CUBE is limited to {CUBE_ELEMENTS_MAX} elements")));
        }
        require_few(1 << elements.len(), (members(&elements) << elements.len()) / 2)?;
        sets.push(vec![]);
        for element in &elements {
            sets = sets.into_iter().flat_map(|set| [[&set[..], element].concat(), set]).collect();
        }
        Ok(sets)
    }

    /// Adds a key to `keys`, or all those of `(a, b)`, and returns their places.
    fn keys(self, written: &Node, keys: &mut Vec<Expr>) -> Checked<Vec<usize>> {
        let first = keys.len();
        match inner(written)? {
            NodeEnum::RowExpr(row) if row.row_format() == CoercionForm::CoerceImplicitCast => {
                row.args.iter().try_for_each(|key| self.deeper(1)?.keys(key, keys).map(drop))?
            }
            _ => keys.push(self.expr(written)?),
        }
        Ok((first..keys.len()).collect())
    }
}

fn members(sets: &Sets) -> usize {
    sets.iter().map(Vec::len).sum()
}

fn require_few(sets: usize, members: usize) -> Checked<()> {
    if sets > SETS_MAX || members > MEMBERS_MAX {
        let message = format!("too many grouping sets present (maximum {SETS_MAX}, with {MEMBERS_MAX} keys in all)");
        return Err(fail(sqlstate::STATEMENT_TOO_COMPLEX, message));
    }
    Ok(())
}
