//! Whether a value is computed from the clock, which each site of `tidemark each` reads by itself.
//!
//! It follows values only. A condition on the clock picks rows, and each site may do that by its own.

use std::collections::BTreeSet;

use tidemark_value::Volatility;

use super::{Data, Expr, Part, Plan, Select, Slot, Source};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ClockUse {
    No,
    /// It is computed by a user's function, whose body is known only once the plan is linked.
    IfFunctionsDo,
    /// It is computed from a value that cannot be followed.
    IfStatementDoes,
    Yes,
}

/// A query whose order, LIMIT or OFFSET goes by the clock.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub struct ClockOrder {
    /// Its [`Select::outline`].
    pub query: usize,
    /// The [`super::Scan::admitted`] of every table in it.
    pub tables: BTreeSet<Slot>,
    pub uses: ClockUse,
}

impl ClockUse {
    /// The columns that the `values` read are followed into the sources of their `query`.
    /// A slot `is_given` if something outside the query has computed it.
    pub fn of<'plan>(
        values: impl Iterator<Item = &'plan Expr>,
        query: Option<&'plan Select>,
        is_given: impl Fn(Slot) -> bool,
    ) -> Self {
        let (mut left, mut followed) = (Vec::from_iter(values.map(|value| (value, query))), BTreeSet::new());
        let mut found = Self::No;
        while let Some((value, query)) = left.pop() {
            match value {
                _ if !followed.insert(std::ptr::from_ref(value)) => continue,
                Expr::Builtin(it) if it.function.volatility == Volatility::Stable => return Self::Yes,
                Expr::Call { .. } => found = found.max(Self::IfFunctionsDo),
                Expr::Subquery(it) => left.extend(it.select.outputs.iter().map(|output| (output, Some(&it.select)))),
                Expr::Slot(slot) if is_given(*slot) => found = found.max(Self::IfStatementDoes),
                Expr::Slot(slot) => left.extend(query.into_iter().flat_map(|query| origins(*slot, query))),
                _ => {}
            }
            left.extend(value.children().iter().map(|child| (child, query)));
        }
        found
    }

    pub fn holds_in(self, plan: &Plan) -> bool {
        let functions_do = || plan.routines.iter().any(|(it, _)| it.unit.reads_clock);
        match self {
            Self::No => false,
            Self::IfFunctionsDo => functions_do(),
            Self::IfStatementDoes => plan.reads_clock || functions_do(),
            Self::Yes => true,
        }
    }
}

/// What `slot` is made from, if `query` computes it or has it from its `FROM`. Each comes with its own query.
fn origins(slot: Slot, query: &Select) -> Vec<(&Expr, Option<&Select>)> {
    let grouping = query.grouping.iter();
    let keys = grouping.clone().flat_map(|it| &it.keys).filter(|key| key.1 == slot).map(|key| &key.0);
    let totalled = grouping.flat_map(|it| &it.aggregates).filter(|it| it.result == slot).flat_map(|it| &it.arguments);
    let mut found = Vec::from_iter(keys.chain(totalled).map(|value| (value, Some(query))));
    let Some((source, column)) = source_of(slot, query) else { return found };
    match source {
        Source::Select(inner) => found.extend(inner.outputs.get(column).map(|it| (it, Some(&**inner)))),
        Source::Stored(stored) if let Data::Select(inner) = &stored.statement => {
            found.extend(inner.outputs.get(column).map(|it| (it, Some(inner))));
        }
        Source::Values(rows) => found.extend(rows.iter().filter_map(|row| Some((row.get(column)?, Some(query))))),
        Source::Function { arguments, .. } => found.extend(arguments.iter().map(|it| (it, Some(query)))),
        _ => {}
    }
    found
}

/// The source of `query` that fills `slot`, and with which of its columns.
fn source_of(slot: Slot, query: &Select) -> Option<(&Source, usize)> {
    let (source, row) = match &query.source {
        Source::Unplanned(sources) => {
            let joined = sources.list.iter().find(|it| it.row.contains(&slot))?;
            let Part::Source(source) = &joined.part else { return None };
            (source, &joined.row)
        }
        Source::Join(inputs) => inputs.iter().find(|it| it.row.contains(&slot)).map(|it| (&it.source, &it.row))?,
        source => (source, &query.row),
    };
    row.contains(&slot).then(|| (source, slot - row.start))
}
