//! What a query does to the rows of its `FROM`. Each rewrite names the clauses that it is right for, so any other stops it.

use crate::plan::Select;

#[derive(Clone, Copy, PartialEq)]
pub enum Clause {
    Where,
    Groups,
    Having,
    Windows,
    /// Functions in the select list that return sets.
    Sets,
    Distinct,
    DistinctOn,
    Order,
    /// Or an offset.
    Limit,
    Lock,
    /// Named queries that run again whenever it starts.
    Memos,
}

impl Clause {
    /// Under these, whether a row gets through does not depend on the others.
    pub const ROW_BY_ROW: &[Self] = &[Self::Where, Self::Order, Self::Lock, Self::Memos];
}

/// Whether a query that is not yet planned has no clause but these.
pub fn has_only(query: &Select, allowed: &[Clause]) -> bool {
    // Every field is named, so that whoever adds one must say whether it is a clause.
    #[rustfmt::skip]
    let Select {
        filter, guard, grouping, expansion, distinct, distinct_on, sort, limit, offset, for_update, memos,
        source: _, row: _, first_slot: _, keeps_snapshot: _, hides_rows: _, locks: _, claims: _, plain_locks: _, outputs: _, width: _, late: _,
        presorted: _, leading: _, direction: _, stops_early: _, outline: _, picks_among_ties: _, reaches: _,
    } = query;
    [
        (Clause::Where, filter.is_some() || guard.is_some()),
        (Clause::Groups, grouping.is_some()),
        (Clause::Having, grouping.as_ref().is_some_and(|it| it.having.is_some())),
        (Clause::Windows, expansion.as_ref().is_some_and(|it| it.windows.is_some())),
        (Clause::Sets, expansion.as_ref().is_some_and(|it| !it.sets.is_empty())),
        (Clause::Distinct, *distinct && distinct_on.is_empty()),
        (Clause::DistinctOn, !distinct_on.is_empty()),
        (Clause::Order, !sort.is_empty()),
        (Clause::Limit, limit.is_some() || offset.is_some()),
        (Clause::Lock, *for_update),
        (Clause::Memos, !memos.is_empty()),
    ]
    .iter()
    .all(|(clause, is_there)| !is_there || allowed.contains(clause))
}
