//! The change feeds: numbered without gaps, the same at every node and at all times, and equal to what committed.

use std::collections::{BTreeMap, HashMap};

use super::history::{Fate, History};
use super::replay::Replayed;
use super::{Promise, Verdict};
use crate::record::{Change, FeedRead, FragmentIndex};

/// Each numbered change of one fragment, and who showed it first.
type Feed<'a> = BTreeMap<u64, (&'a Change, &'a FeedRead)>;

pub fn check(history: &History, replayed: &Replayed, verdict: &mut Verdict) {
    let mut feeds: BTreeMap<FragmentIndex, Feed> = BTreeMap::new();
    for read in &history.record.feeds {
        let feed = feeds.entry(read.fragment).or_default();
        let gap = read.changes.iter().zip(read.after_seq + 1..).find(|(change, seq)| change.seq != *seq);
        verdict.require(Promise::Feed, gap.is_none(), read.end, || {
            let (change, seq) = gap.expect("it is broken");
            format!("{} gave change {} where {seq} was due.", source(history, read), change.seq)
        });
        let differs = read.changes.iter().find(|change| feed.entry(change.seq).or_insert((change, read)).0 != *change);
        verdict.require(Promise::Feed, differs.is_none(), read.end, || {
            let change = differs.expect("it is broken");
            let (first, other) = feed[&change.seq];
            format!("{} gave {change:?}, but {} gave {first:?}.", source(history, read), history.node(other.node))
        });
        if read.is_final {
            check_end(history, replayed, read, verdict);
        }
    }
    for (fragment, feed) in &feeds {
        check_order(history, feed, verdict);
        check_contents(history, replayed, *fragment, feed, verdict);
    }
}

fn check_order(history: &History, feed: &Feed, verdict: &mut Verdict) {
    for ((earlier, _), (later, read)) in feed.values().zip(feed.values().skip(1)) {
        verdict.require(Promise::Feed, earlier.position <= later.position, read.end, || {
            format!("{} is out of commit order: {earlier:?} comes before {later:?}.", source(history, read))
        });
    }
}

/// The changes of one transaction may come in any order.
fn check_contents(history: &History, replayed: &Replayed, fragment: FragmentIndex, feed: &Feed, verdict: &mut Verdict) {
    let sound = |change: &Change| !replayed.spoiled.contains(&(fragment, change.key));
    let committed = replayed.changes.get(&fragment).into_iter().flatten().filter(|(_, change)| sound(change));
    let mut unmatched: HashMap<_, _> =
        committed.map(|(id, change)| ((&change.position, change.key), (id, change))).collect();
    for (change, read) in feed.values().filter(|(change, _)| sound(change)) {
        let expected = unmatched.remove(&(&change.position, change.key)).map(|(_, expected)| expected);
        let same = expected.is_some_and(|expected| expected.op == change.op && expected.items == change.items);
        verdict.require(Promise::Feed, same, read.end, || {
            format!("{} gave {change:?}, but what committed there was {expected:?}.", source(history, read))
        });
    }
    let Some((last, read)) = feed.values().next_back() else { return };
    let skipped =
        unmatched.into_values().filter(|(_, change)| change.position < last.position).min_by_key(|(id, _)| *id);
    verdict.require(Promise::Feed, skipped.is_none(), read.end, || {
        let (id, change) = skipped.expect("it is broken");
        format!(
            "{} skips the {} of row {} by {}.",
            source(history, read),
            change.op,
            change.key,
            history.describe_id(*id)
        )
    });
}

fn check_end(history: &History, replayed: &Replayed, read: &FeedRead, verdict: &mut Verdict) {
    let changes = replayed.changes.get(&read.fragment).map_or(&[][..], Vec::as_slice);
    let Some(last) = changes.iter().rposition(|(id, _)| history.transactions[id].fate == Fate::Committed) else {
        return;
    };
    let length = read.after_seq as usize + read.changes.len();
    verdict.require(Promise::Feed, length > last, read.end, || {
        let (source, writer) = (source(history, read), history.describe_id(changes[last].0));
        format!("{source} ends after {length} changes, but {writer} made number {}.", last + 1)
    });
}

fn source(history: &History, read: &FeedRead) -> String {
    format!("The feed of {} at {}", history.fragment(read.fragment), history.node(read.node))
}
