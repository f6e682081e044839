//! Any bytes on a connection between nodes.
//!
//! Promised: they give a message, an error or a wait for more, never a panic; memory grows only with the bytes that
//! have really come; and what is accepted can be passed on.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use tidemark_base::encoding;
use tidemark_core::Message;

/// The server's own source, so that fuzzing it does not mean building RocksDB.
#[path = "../../server/src/peer/frame.rs"]
#[allow(dead_code, reason = "nodes read messages only with `parse`")]
mod frame;

/// Nothing is reserved on the word of a length, so this is only for errors and the first items of lists.
const RESERVED_BYTES_MAX: u64 = 64 << 10;
const GROWTH_MAX: u64 = 128;

pub fn feed(bytes: &[u8]) -> bool {
    // Nearly all bytes fail the checksum, so they are tried behind a right one too.
    let header = [(bytes.len() as u32).to_le_bytes(), crc32fast::hash(bytes).to_le_bytes()].concat();
    let framed = [&header, bytes].concat();
    let mut parsed = None;
    let memory = allocation_counter::measure(|| {
        drop(frame::parse::<Message>(bytes, frame::Source::OtherSite));
        parsed = frame::parse::<Message>(&framed, frame::Source::OtherSite).ok();
    });
    assert!(memory.bytes_max <= RESERVED_BYTES_MAX + GROWTH_MAX * bytes.len() as u64, "{memory:?}");
    let Some(parsed) = parsed else { return false };
    let (message, length) = parsed.expect("the whole frame is there");
    assert_eq!(length, framed.len());
    let mut again = Vec::new();
    frame::append(&message, &mut again).expect("it was small enough to come");
    let (copy, _) =
        frame::parse::<Message>(&again, frame::Source::OtherSite).expect("it was just written").expect("all of it");
    assert_eq!(format!("{copy:?}"), format!("{message:?}"));
    true
}

/// Real messages from simulated clusters: one for each way to begin and each size.
pub fn examples() -> Vec<Vec<u8>> {
    let found = Rc::new(RefCell::new(BTreeMap::new()));
    for seed in 0..12 {
        let (mut simulation, length) = crate::peer::simulation(seed);
        let found = found.clone();
        simulation.tap(move |_, _, message| {
            let bytes = encoding::encode(message);
            if bytes.len() < 2000 {
                found.borrow_mut().entry((bytes[1], bytes.len() / 4)).or_insert(bytes);
            }
        });
        simulation.run_for(length).expect("nothing has been damaged");
    }
    found.take().into_values().collect()
}
