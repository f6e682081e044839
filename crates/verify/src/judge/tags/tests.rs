//! Plants each kind of anomaly in a small sound record of tags.

use crate::judge::tests::{expect_anomaly, refused};
use crate::judge::{Promise, judge};
use crate::record::{Commit, Fragment, Id, Layout, Node, Outcome, Record, View};
use crate::tags::{TagAction, TagAttempt, TagChange, TagFeed, Tagged};

/// Attempt `n` has id `n`, and stands at `pn`. T1 tags row 0 of A with 7. T2 adds a column. T3 leaves tag 7 to A. T4
/// gives B tag 7 all the same, but its client never hears. T5 is refused. T6 joins. T7 releases, and T8 reads.
fn sound() -> Record {
    let fragment = |owner: &str| Fragment { owner: owner.into(), ..Fragment::default() };
    let nodes = vec![Node { name: "A-1".into(), site: 0 }];
    let layout =
        Layout { nodes, sites: vec!["A".into()], tags: vec![fragment("A"), fragment("B")], ..Layout::default() };
    let tag_attempts = vec![
        committed(1, 0, TagAction::Put { key: 0, tag: 7 }, &[&[0, 7, 1, 1]]),
        committed(2, 0, TagAction::AddColumn, &[]),
        committed(3, 1, TagAction::Claim { key: 0, tag: 7, unless_in: 0 }, &[]),
        TagAttempt {
            outcome: Outcome::Unknown { code: "lost".into() },
            ..committed(4, 1, TagAction::Put { key: 5, tag: 7 }, &[])
        },
        TagAttempt { outcome: refused("23505"), ..committed(5, 0, TagAction::Put { key: 1, tag: 7 }, &[]) },
        committed(6, 0, TagAction::Join { from: 0, to: 9, other: 1, left: true, hashed: false }, &[&[0, 1, 5, 4]]),
        committed(7, 0, TagAction::Release { tag: 7 }, &[&[0, 7, 1, 1, 2]]),
        committed(8, 1, TagAction::ByBucket { bucket: 4 }, &[&[5, 7, 4, 4, 2]]),
    ];
    let tag_feeds = vec![
        TagFeed { fragment: 0, changes: vec![change(1, 0, Some(7)), change(7, 0, None)] },
        TagFeed { fragment: 1, changes: vec![change(4, 5, Some(7))] },
    ];
    Record { layout, tag_attempts, tag_feeds, complete: true, ..Record::default() }
}

#[test]
fn a_sound_record_passes() {
    let verdict = judge(&sound());
    assert!(verdict.anomalies.is_empty(), "{:#?}", verdict.anomalies);
}

#[test]
fn an_index_that_misses_a_row_or_has_it_twice() {
    catches(Promise::Indexes, "T8", |record| record.tag_attempts[7].rows.clear());
    catches(Promise::Indexes, "as row 2", |record| record.tag_attempts[7].rows.extend_from_within(..));
}

#[test]
fn a_join_whose_sides_are_of_two_positions() {
    catches(Promise::Indexes, "T6", |record| record.tag_attempts[5].rows[0][2..].fill(None));
}

#[test]
fn a_write_that_overlooked_another_owners_entry() {
    catches(Promise::Indexes, "T3", |record| {
        record.tag_attempts[2].rows = vec![[0, 7, 3, 3, 2].map(Some).into()];
        record.tag_feeds[1].changes.insert(0, change(3, 0, Some(7)));
    });
}

#[test]
fn a_lost_write_and_a_refused_one_that_took_effect() {
    catches(Promise::Indexes, "should have changed", |record| drop(record.tag_feeds[0].changes.pop()));
    catches(Promise::NoEffect, "T5", |record| record.tag_feeds[0].changes.insert(1, change(5, 1, Some(8))));
    catches(Promise::DocumentedErrors, "T3", |record| record.tag_attempts[2].outcome = refused("23505"));
}

#[test]
fn two_rows_with_one_tag() {
    catches(Promise::Unique, "tag 7", |record| record.tag_feeds[1].changes.push(change(9, 6, Some(7))));
}

#[test]
fn a_column_that_is_early_missing_null_or_was_refused() {
    catches(Promise::Indexes, "T1", |record| record.tag_attempts[0].rows[0].push(Some(2)));
    catches(Promise::Indexes, "T8", |record| record.tag_attempts[7].rows[0].truncate(4));
    catches(Promise::Indexes, "T8", |record| record.tag_attempts[7].rows[0][4] = None);
    catches(Promise::Indexes, "T7", |record| record.tag_attempts[1].outcome = refused("55T01"));
}

#[test]
fn a_warning_excuses_no_missing_column() {
    catches(Promise::Indexes, "T8", |record| {
        let Outcome::Committed(commit) = &mut record.tag_attempts[1].outcome else { panic!("it did not commit") };
        commit.warned = true;
        record.tag_attempts[7].rows[0].truncate(4);
    });
}

#[track_caller]
fn catches(promise: Promise, words: &str, plant: impl FnOnce(&mut Record)) {
    let mut record = sound();
    plant(&mut record);
    expect_anomaly(&record, promise, words);
}

fn committed(id: Id, fragment: usize, action: TagAction, rows: &[&[i64]]) -> TagAttempt {
    let view = Some(View { position: format!("p{id}"), lag_ms: 0.0 });
    let rows = rows.iter().map(|row| row.iter().copied().map(Some).collect()).collect();
    TagAttempt {
        id,
        fragment,
        action,
        node: 0,
        start: id - 1,
        end: id,
        outcome: Outcome::Committed(Commit { view, ..Commit::default() }),
        rows,
    }
}

fn change(writer: i64, key: i64, tag: Option<i64>) -> TagChange {
    TagChange { position: format!("p{writer}"), key, row: tag.map(|tag| Tagged { tag, writer }) }
}
