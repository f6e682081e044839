//! Finds the names of tables, for an operator.

use std::collections::BTreeMap;

use tidemark_base::{Access, Moment, Position, TableId, Workload};

use super::leading::LateTable;
use crate::{Attempt, Budget, ReadRequest, View};

impl View {
    /// Runs `look`, which may read only the schema, to find names for an operator. The schema is in memory, so this reads
    /// no disk. `None` if the site cannot answer reads just now.
    pub(crate) fn look_at_schema<T>(&self, now: Moment, look: impl Fn(&mut dyn Access) -> T) -> Option<T> {
        let request = ReadRequest {
            began: now,
            freshness: Default::default(),
            previous: Position::MIN,
            workload: Workload::Read,
        };
        let budget = Budget { units: u64::MAX, interrupted: &|| false, sender: None };
        match self.read(now, request, budget, &mut |access| Ok(look(access))) {
            Attempt::Answered(answer) => Some(answer.value),
            Attempt::Wait(..) | Attempt::Refused(_) => None,
        }
    }

    /// `late` says for each late table whether it has a summary.
    pub(crate) fn late_tables(&self, now: Moment, late: &BTreeMap<TableId, bool>) -> Vec<LateTable> {
        if late.is_empty() {
            return Vec::new();
        }
        let ids = Vec::from_iter(late.keys().copied());
        let names = self.look_at_schema(now, |access| self.context.executor.table_names(&ids, access));
        let names = names.unwrap_or_else(|| ids.iter().map(|&id| (id, format!("#{}", id.serial))).collect());
        let mut tables = Vec::from_iter(names.into_iter().map(|(id, name)| LateTable { name, has_summary: late[&id] }));
        tables.sort();
        tables
    }
}
