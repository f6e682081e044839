//! Tables made and dropped during the faults: in the end every node agrees, and agrees with what the client was told.

use std::collections::BTreeMap;

use super::history::History;
use super::{Promise, Verdict};
use crate::record::Outcome;

pub fn check(history: &History, verdict: &mut Verdict) {
    // Whether each table exists, if that is known, and the last change to it.
    let mut told = BTreeMap::new();
    for change in &history.record.schema_changes {
        let exists = match change.outcome {
            Outcome::Committed(_) => Some(change.create),
            Outcome::Refused { .. } => Some(!change.create),
            Outcome::Unknown { .. } => None,
        };
        told.insert(&change.table, (exists, change));
    }
    for probe in &history.record.table_probes {
        let Some((exists, change)) = told.get_mut(&probe.table) else { continue };
        verdict.require(Promise::Schema, *exists.get_or_insert(probe.exists) == probe.exists, change.end, || {
            let verb = if change.create { "CREATE" } else { "DROP" };
            let (outcome, has) = (change.outcome.code().unwrap_or("success"), if probe.exists { "has" } else { "lacks" });
            let (table, origin, node) = (&probe.table, history.node(change.node), history.node(probe.node));
            format!("{verb} TABLE {table} at {origin} ended in {outcome}. {node} {has} the table, unlike it or another node.")
        });
    }
}
