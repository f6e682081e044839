//! Joins a compiled statement with every function that it may reach, and sums up what they may do.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use tidemark_base::Access;

use super::{Engine, bytes_of};
use crate::catalog::{Dependencies, Dependency};
use crate::compile::Compiled;
use crate::error::Result;
use crate::plan::{Action, Callee, Plan, Routine};
use crate::sampling::Guesses;

/// The functions that some code may reach, as a [`Plan`] has them.
pub(super) struct Reached {
    links: Vec<usize>,
    pub routines: Vec<(Arc<Routine>, Vec<usize>)>,
    callees: Vec<Callee>,
}

impl Reached {
    /// Those that may run DDL, by themselves or through a call. A trigger may not.
    pub fn that_may_define(&self) -> HashSet<Callee> {
        let mut callers = vec![Vec::new(); self.routines.len()];
        for (caller, (_, links)) in self.routines.iter().enumerate() {
            links.iter().for_each(|&at| callers[at].push(caller));
        }
        let executes = |&at: &usize| self.routines[at].0.unit.is_dynamic && self.routines[at].0.volatile;
        let (mut due, mut found) = (Vec::from_iter((0..self.routines.len()).filter(executes)), HashSet::new());
        while let Some(at) = due.pop() {
            if self.callees[at].attachment.is_none() && found.insert(self.callees[at].clone()) {
                due.append(&mut callers[at]);
            }
        }
        found
    }
}

impl Engine {
    /// Every function that these `callees` may reach. Those among the `late` are compiled so.
    pub(super) fn gather(
        &self,
        callees: &[Callee],
        given: Option<&Guesses>,
        late: &HashSet<Callee>,
        access: &mut dyn Access,
    ) -> Result<Reached> {
        let (mut reached, mut indexes) = (Vec::new(), HashMap::new());
        let mut links_of = |callees: &[Callee], path: &Option<Arc<str>>, reached: &mut Vec<Callee>| -> Vec<usize> {
            let mut index_of = |callee: &Callee| {
                let callee = Callee { inherited_path: path.clone(), ..callee.clone() };
                *indexes.entry(callee.clone()).or_insert_with(|| {
                    reached.push(callee);
                    reached.len() - 1
                })
            };
            callees.iter().map(&mut index_of).collect()
        };
        let links = links_of(callees, &None, &mut reached);
        let mut routines = Vec::new();
        while let Some(callee) = reached.get(routines.len()) {
            let callee = Callee { is_late: late.contains(callee), ..callee.clone() };
            let routine = self.routine(&callee, given.map(|given| given.of_unit(routines.len() + 1)), access)?;
            let links = links_of(&routine.unit.callees, &routine.search_path, &mut reached);
            routines.push((routine, links));
        }
        Ok(Reached { links, routines, callees: reached })
    }

    /// Adds the functions that the statement may reach. If they `may_define`, as under a `DO`, no step that may follow DDL is compiled yet.
    pub(crate) fn link(
        &self,
        Compiled { action, mut description, mut unit }: Compiled,
        given: Option<&Guesses>,
        may_define: bool,
        access: &mut dyn Access,
    ) -> Result<Plan> {
        let mut late = HashSet::new();
        if may_define {
            late = self.gather(&unit.callees, None, &late, access)?.that_may_define();
        }
        let Reached { links, routines, .. } = self.gather(&unit.callees, given, &late, access)?;
        let writes_itself = unit.writes || unit.locks_rows;
        for (routine, _) in &routines {
            unit.wear.extend_from_slice(&routine.unit.wear);
            unit.dependencies.extend_from_slice(&routine.unit.dependencies);
            unit.assumes.add(routine.unit.assumes);
            unit.writes |= routine.unit.writes;
            unit.draws |= routine.unit.draws;
            unit.hidden_version = unit.hidden_version.take().or_else(|| routine.unit.hidden_version.clone());
            unit.reads_clock |= routine.unit.reads_clock;
            unit.reads_settings |= routine.unit.reads_settings;
            unit.reads_feed_or_draw |= routine.unit.reads_feed_or_draw;
            unit.reads_sequences |= routine.unit.reads_sequences;
            unit.locks_rows |= routine.unit.locks_rows;
        }
        let dependencies = Dependencies::new(std::mem::take(&mut unit.dependencies));
        let all = [&unit.guesses].into_iter().chain(routines.iter().map(|(routine, _)| &routine.unit.guesses));
        let has_guesses = all.clone().any(|guesses| !guesses.is_empty());
        let guesses = Guesses(all.filter(|_| has_guesses).map(|guesses| guesses.clone().into()).collect());
        if !matches!(action, Action::Explain(_)) {
            (description.can_write, description.locks_rows) = (unit.writes || unit.locks_rows, unit.locks_rows);
            description.can_change_rows = unit.writes;
            (description.draws, description.reads_settings) = (unit.draws, unit.reads_settings);
            let reads = |it: &Routine| !it.unit.requirements.is_empty() || it.unit.reads_system_tables;
            description.sees_later_writes = routines.iter().any(|(it, _)| reads(it))
                && routines.iter().any(|(it, links)| it.volatile && (reads(it) || !links.is_empty()));
            description.reads_sequences = unit.reads_sequences;
            description.looks_up_names = unit.looks_up_names || !routines.is_empty();
            description.uses_own_types = dependencies.all().iter().any(Dependency::is_on_type);
            description.assumes_formats = unit.assumes.time_zone || unit.assumes.interval_style;
            let has_effects = description.can_write || unit.draws || unit.calls_advisory_locks || unit.signals;
            let reads_more = !unit.requirements.is_empty() || !routines.is_empty() || unit.reads_feed_or_draw;
            description.is_lookup = unit.reads_system_tables && !reads_more && !has_effects;
        }
        let streamed_tables = unit.take_streamed_tables(&action, &description);
        let (description, frame_slots, bytes) =
            (Arc::new(description), unit.frame_slots, unit.bytes + bytes_of(dependencies.all()));
        Ok(Plan {
            description,
            action,
            frame_slots,
            assumes: unit.assumes,
            links,
            routines,
            dependencies,
            requirements: unit.requirements,
            guarded: unit.guarded,
            chances: unit.chances,
            reads_clock: unit.reads_clock,
            writes_itself,
            uses_temporary: unit.uses_temporary,
            is_for_triggers: false,
            is_by_key: false,
            hidden_version: unit.hidden_version,
            reads_feed_or_draw: unit.reads_feed_or_draw,
            guesses,
            wear: unit.wear,
            streamed_tables,
            inferred_from: Default::default(),
            tested: Default::default(),
            is_dynamic: unit.is_dynamic,
            bytes,
        })
    }
}
