//! Looks for a cycle of dependencies, from the lists alone (Adya 1999; the list idea is Kingsbury and Alvaro's, 2020).
//!
//! A list gives the order of a row's writers. Whoever saw a list comes after its last writer, and before the next
//! one. If these constraints form a cycle there is no serial order, whatever positions the store reports.

use std::collections::BTreeSet;

use petgraph::algo::{astar, kosaraju_scc};
use petgraph::graphmap::DiGraphMap;

use super::history::{History, Key};
use super::lists::Lists;
use super::{Promise, Verdict};
use crate::record::{Action, Attempt, Id, is_deletable};

/// How many of a tangle's transactions are tried as the start of its shortest cycle.
const STARTS_MAX: usize = 50;

/// Why one transaction comes before another.
#[derive(Clone, Copy)]
enum Reason {
    Overwritten(Key),
    Seen(Key),
    Missed(Key),
}

type Graph = DiGraphMap<Id, Reason>;

pub fn check(history: &History, lists: &Lists, verdict: &mut Verdict) {
    let mut graph = Graph::new();
    for ((key, _), writers) in lists {
        writers.windows(2).for_each(|pair| order(&mut graph, pair[0], pair[1], Reason::Overwritten(*key)));
    }
    for reader in history.transactions.values().filter_map(|transaction| transaction.answered) {
        add_reads(&mut graph, lists, reader);
    }
    for tangle in kosaraju_scc(&graph) {
        let cycle = shortest_cycle(&graph, &tangle).unwrap_or_default();
        let ends = cycle.iter().filter_map(|id| history.transactions.get(id)).map(|known| known.decisive().end);
        verdict.require(Promise::Serializable, cycle.is_empty(), ends.max().unwrap_or(0), || {
            explain(history, &graph, &cycle)
        });
    }
}

fn add_reads(graph: &mut Graph, lists: &Lists, reader: &Attempt) {
    let id = reader.request.id;
    for (step, rows) in reader.answers() {
        let Action::Read { from, to, .. } = step.action else { continue };
        for row in rows {
            let key = (step.fragment, row.key);
            order(graph, *row.items.last().expect("a row has a writer"), id, Reason::Seen(key));
            let writers = lists.get(&(key, row.items[0])).filter(|writers| writers.starts_with(&row.items));
            if let Some(next) = writers.and_then(|writers| writers.get(row.items.len())) {
                order(graph, id, *next, Reason::Missed(key));
            }
        }
        // The absence of a row that can be deleted does not say which of its gaps was seen.
        for &(key, creator) in
            lists.range(((step.fragment, from), 0)..=((step.fragment, to), Id::MAX)).map(|(life, _)| life)
        {
            if !is_deletable(key.1) && rows.binary_search_by_key(&key.1, |row| row.key).is_err() {
                order(graph, id, creator, Reason::Missed(key));
            }
        }
    }
}

fn order(graph: &mut Graph, before: Id, after: Id, reason: Reason) {
    if before != after {
        graph.add_edge(before, after, reason);
    }
}

fn shortest_cycle(graph: &Graph, tangle: &[Id]) -> Option<Vec<Id>> {
    if tangle.len() < 2 {
        return None;
    }
    let members: BTreeSet<_> = tangle.iter().copied().collect();
    let inside =
        Graph::from_edges(members.iter().flat_map(|id| graph.edges(*id)).filter(|(_, to, _)| members.contains(to)));
    let from = |start: &Id| astar(&inside, *start, |id| inside.contains_edge(id, *start), |_| 1, |_| 0);
    members.iter().take(STARTS_MAX).filter_map(from).min().map(|(_, path)| path)
}

fn explain(history: &History, graph: &Graph, cycle: &[Id]) -> String {
    let mut lines = vec!["Each of these must come before the next, and the last before the first.".to_owned()];
    for (&one, &next) in cycle.iter().zip(cycle.iter().cycle().skip(1)) {
        let because = match graph[(one, next)] {
            Reason::Overwritten(key) => format!("T{next} wrote {} after it", history.key(key)),
            Reason::Seen(key) => format!("T{next} saw its write to {}", history.key(key)),
            Reason::Missed(key) => format!("it did not see T{next}'s write to {}", history.key(key)),
        };
        lines.push(format!("{} comes before T{next}, because {because}.", history.describe_id(one)));
    }
    lines.join("\n")
}
