//! Real nodes under load and faults in the simulator, some of whose messages are changed and still decode.
//!
//! Peers prove the cluster's secret and frames carry checksums, so only a bug can send such a message. It may be a lie
//! that nobody could detect, so answers are not judged here. What is promised is that the damage has bounds:
//!
//! - No message from **another site** stops a node, except the one that is meant to: a report that this site has lost
//!   data from all its disks.
//! - A message from the **same site** may stop a node only in one of Raft's own checks. Log entries are trusted, as
//!   they are when read from the disk, and are left alone here.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use minicbor::Decoder;
use minicbor::data::Type;
use tidemark_base::encoding;
use tidemark_core::Message;
use tidemark_simulator::{Concern, Mix, Simulation};

use crate::panics;

const SITES_MAX: usize = 4;

/// The first byte draws the cluster, and the second says whose messages to change. Each four after that are a change.
pub fn feed(bytes: &[u8]) -> bool {
    let Some((&[seed, whose], changes)) = bytes.split_first_chunk() else { return false };
    let (is_within_site, changes) = (whose % 2 == 1, changes.as_chunks::<4>().0.to_vec());
    let changed = Rc::new(Cell::new(0));
    let counter = std::panic::AssertUnwindSafe(changed.clone());
    let outcome = panics::catch(move || {
        let (mut simulation, length) = simulation(seed);
        let (mut changes, mut passed, counter) = (changes.into_iter().peekable(), 0, Rc::clone(&counter));
        simulation.tap(move |from, to, message| {
            if (from.site == to.site) != is_within_site {
                return;
            }
            passed += 1;
            if let Some([_, change @ ..]) = changes.next_if(|[wait, ..]| passed > u32::from(wait % 64)) {
                passed = 0;
                counter.set(counter.get() + usize::from(damage(message, change)));
            }
        });
        simulation.run_for(length)
    });
    match outcome {
        Ok(Err(violation)) if violation.concern == Concern::Stopped => {
            assert!(violation.words.contains("restore their disks"), "{violation}");
        }
        Ok(_) => {}
        // The simulator's own programs and checkers take it that their rows come back as they were written.
        Err(panic) if panic.file.contains("simulator/") => {}
        Err(panic) => assert!(is_within_site && panic.file.contains("/raft-0."), "{}", panic.words),
    }
    changed.get() > 0
}

pub fn examples() -> Vec<Vec<u8>> {
    (0..32).map(|seed| [seed / 2, seed].into_iter().chain((0..200).map(|step| step ^ seed)).collect()).collect()
}

/// A small cluster with its workload and faults, and how long they last.
pub fn simulation(seed: u8) -> (Simulation, Duration) {
    let seeds = u64::from(seed) << 8..;
    let mix = seeds.map(Mix::draw).find(|mix| mix.plan.placement.site_count() <= SITES_MAX).expect("most are small");
    let length = mix.length.min(Duration::from_secs(5));
    (Simulation::new(mix, seed.into()).expect("a cluster starts"), length)
}

/// Changes one number in the message, and says whether the result is a message.
fn damage(message: &mut Message, [place, manner, value]: [u8; 3]) -> bool {
    if format!("{message:?}").contains("LogEntry") {
        return false;
    }
    let mut bytes = encoding::encode(message);
    let numbers = numbers_in(&bytes);
    let Number { range, old, form } = numbers[usize::from(place) % numbers.len()].clone();
    let new = match manner % 6 {
        0 => old.wrapping_add(1),
        1 => old.wrapping_sub(1),
        2 => old ^ 1 << (value % 64),
        3 => u64::MAX >> (value % 4 * 16),
        4 => u64::from(value % 4),
        _ => value.into(),
    };
    let new = match form {
        Form::Unsigned => encoding::encode(&new),
        Form::Negative => encoding::encode(&(new as i64)),
        Form::Flag => encoding::encode(&(old == 0)),
        Form::Byte => vec![new as u8],
    };
    bytes.splice(range, new);
    encoding::decode(&bytes).map(|changed| *message = changed).is_ok()
}

/// A part of an encoded message that can be changed by itself.
#[derive(Clone)]
struct Number {
    range: Range<usize>,
    old: u64,
    form: Form,
}

#[derive(Clone, Copy)]
enum Form {
    Unsigned,
    Negative,
    Flag,
    /// One byte of a key or a value.
    Byte,
}

fn numbers_in(bytes: &[u8]) -> Vec<Number> {
    let (mut decoder, mut numbers) = (Decoder::new(bytes), Vec::new());
    while let Ok(kind) = decoder.datatype() {
        let start = decoder.position();
        let found = match kind {
            Type::Array => decoder.array().map(|_| None),
            Type::Map => decoder.map().map(|_| None),
            Type::U8 | Type::U16 | Type::U32 | Type::U64 => decoder.u64().map(|old| Some((old, Form::Unsigned))),
            Type::I8 | Type::I16 | Type::I32 | Type::I64 => decoder.i64().map(|old| Some((old as u64, Form::Negative))),
            Type::Bool => decoder.bool().map(|old| Some((old.into(), Form::Flag))),
            Type::Bytes => decoder.bytes().map(|content| {
                let places = decoder.position() - content.len()..;
                let byte = |(at, &old): (usize, &u8)| Number { range: at..at + 1, old: old.into(), form: Form::Byte };
                numbers.extend(places.zip(content).map(byte));
                None
            }),
            _ => decoder.skip().map(|()| None),
        };
        if let Some((old, form)) = found.expect("it has just been encoded") {
            numbers.push(Number { range: start..decoder.position(), old, form });
        }
    }
    numbers
}
