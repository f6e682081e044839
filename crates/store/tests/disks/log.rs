//! The log agrees with a `MemoryLog`, and keeps its files in bounds.

use proptest::prelude::*;
use tidemark_core::{HardState, Log, LogEntry, LogIndex, LogWrite, MemoryLog, Term};

use crate::support::*;

/// A write, in terms that make sense in any state.
#[derive(Clone, Debug)]
struct Recipe {
    reset: Option<u64>,
    trimmed_count: Option<u64>,
    replaced_count: u64,
    lengths: Vec<usize>,
    vote: Option<u64>,
}

fn recipe() -> impl Strategy<Value = Recipe> {
    use prop::{collection::vec, option};
    let length = prop_oneof![10 => 0..100usize, 10 => 0..10_000usize, 1 => 0..200_000usize];
    let replaced = prop_oneof![4 => Just(0), 1 => 0..10u64];
    (
        option::weighted(0.02, 0..100u64),
        option::weighted(0.15, 0..25u64),
        replaced,
        vec(length, 0..4),
        option::of(0..5u64),
    )
        .prop_map(|(reset, trimmed_count, replaced_count, lengths, vote)| Recipe {
            reset,
            trimmed_count,
            replaced_count,
            lengths,
            vote,
        })
}

/// Makes the write, and carries it out on the model.
fn cook(recipe: &Recipe, term: u64, model: &MemoryLog) -> LogWrite {
    let mut write = LogWrite { reset: recipe.reset.map(|index| id(term, index)), ..Default::default() };
    model.write(&write);
    write.trim = recipe.trimmed_count.map(|count| id(term, model.state().unwrap().trimmed.index.0 + count));
    model.write(&write);
    let state = model.state().unwrap();
    let first = state.last.index.0.saturating_sub(recipe.replaced_count).max(state.trimmed.index.0) + 1;
    let entry = |(&length, index)| LogEntry { id: id(term, index), data: vec![(term + index) as u8; length].into() };
    write.entries = recipe.lengths.iter().zip(first..).map(entry).collect();
    write.hard_state = recipe.vote.map(|vote| HardState { term: Term(term), vote });
    model.write(&write);
    write
}

fn compare(log: &dyn Log, model: &MemoryLog, bytes_max: usize) {
    let state = model.state().unwrap();
    assert_eq!(log.state().unwrap(), state);
    let (first, end) = (state.trimmed.index.0 + 1, state.last.index.0 + 1);
    for (from, to) in [(first, end), ((first + end) / 2, end), (first - 1, end), (first, end + 1)] {
        let read = |log: &dyn Log| log.entries(LogIndex(from), LogIndex(to), bytes_max);
        assert!(read(log) == read(model), "from {from} to {to}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 24, max_shrink_iters: 300, ..Default::default() })]

    #[test]
    fn the_log_agrees_with_the_one_in_memory(
        lives in prop::collection::vec(prop::collection::vec((prop::collection::vec(recipe(), 0..4), 0..20_000usize), 0..60), 1..5),
    ) {
        let (path, model, mut term) = (tempfile::tempdir().unwrap(), MemoryLog::default(), 0);
        for groups in lives {
            let folder = open(path.path());
            folder.store().write(&numbered_batch(u64::MAX)).unwrap();
            compare(&*folder.log(), &model, usize::MAX);
            for (recipes, bytes_max) in groups {
                term += 1;
                let writes: Vec<_> = recipes.iter().map(|recipe| cook(recipe, term, &model)).collect();
                folder.log().write(&writes).unwrap();
                compare(&*folder.log(), &model, bytes_max);
            }
        }
        compare(&*open(path.path()).log(), &model, usize::MAX);
    }
}

#[test]
fn a_log_that_is_trimmed_gives_up_its_old_segments() {
    let path = tempfile::tempdir().unwrap();
    let first_segment = path.path().join("raft-log/000000000001.segment");
    let log = open(path.path()).log();
    assert!(first_segment.exists());
    let mut index = 0;
    while first_segment.exists() {
        index += 1;
        assert!(index < 100_000, "the first segment is never reused");
        log.write(&[LogWrite { trim: Some(id(1, index - 1)), ..numbered_entry(index) }]).unwrap();
    }
}

#[test]
fn an_entry_of_70_megabytes_comes_back() {
    let path = tempfile::tempdir().unwrap();
    let entries = vec![LogEntry { id: id(1, 1), data: vec![7; 70_000_000].into() }];
    open(path.path()).log().write(&[LogWrite { entries: entries.clone(), ..Default::default() }]).unwrap();
    assert!(open(path.path()).log().entries(LogIndex(1), LogIndex(2), 0).unwrap() == entries);
}
