//! Remembers which requests have come from each gateway, so that none runs twice however often it is sent.

use std::collections::BTreeMap;

use tidemark_consensus::Incarnation;
use tidemark_wire::message::{Forwarded, Origin};

#[derive(Default)]
pub(in crate::leader) struct Deduplicator {
    /// By member, for its current run only.
    gateways: BTreeMap<u8, Received>,
}

/// The requests of one message, without the repeats of those that are under way or over.
#[derive(Default)]
pub(in crate::leader) struct Sorted {
    pub new: Vec<Forwarded>,
    /// Given back before without running. The word of that may be lost, so every repeat is answered the same.
    pub returned: Vec<u64>,
    /// Whether any was under way or over.
    pub has_repeats: bool,
}

struct Received {
    incarnation: Incarnation,
    /// The gateway has finished with all below this, so they need no remembering.
    oldest_open: u64,
    sequences: BTreeMap<u64, Fate>,
}

enum Fate {
    Taken,
    Returned,
}

impl Deduplicator {
    pub fn sort(&mut self, member: u8, incarnation: Incarnation, oldest_open: u64, requests: Vec<Forwarded>) -> Sorted {
        let fresh = || Received { incarnation, oldest_open, sequences: BTreeMap::new() };
        let received = self.gateways.entry(member).or_insert_with(fresh);
        if received.incarnation != incarnation {
            *received = fresh();
        }
        received.oldest_open = received.oldest_open.max(oldest_open);
        while received.sequences.first_key_value().is_some_and(|(&first, _)| first < received.oldest_open) {
            received.sequences.pop_first();
        }
        let mut sorted = Sorted::default();
        for request in requests.into_iter().filter(|request| request.sequence >= received.oldest_open) {
            match received.sequences.get(&request.sequence) {
                Some(Fate::Taken) => sorted.has_repeats = true,
                Some(Fate::Returned) => sorted.returned.push(request.sequence),
                None => {
                    received.sequences.insert(request.sequence, Fate::Taken);
                    sorted.new.push(request);
                }
            }
        }
        sorted
    }

    pub fn note_returned(&mut self, origin: Origin) {
        if let Some(received) = self.gateways.get_mut(&origin.member).filter(|it| it.incarnation == origin.incarnation)
        {
            received.sequences.insert(origin.sequence, Fate::Returned);
        }
    }
}
