//! The encoding of log entries and of the core's records in the store: a version byte, and then postcard.

use bytes::Bytes;
use postcard::experimental::serialized_size;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::DiskError;

/// Postcard names no fields, so raise this with any change to a type that is encoded here, once there is a release.
const VERSION: u8 = 1;

/// Measures first, because a buffer that grows to hold a large transaction copies all of it again.
pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let value = &(VERSION, value);
    let write = |size| postcard::to_extend(value, Vec::with_capacity(size));
    serialized_size(value).and_then(write).expect("writing to memory does not fail").into()
}

pub(crate) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, DiskError> {
    let (&version, rest) = bytes.split_first().ok_or_else(|| DiskError::Corrupt("a record is empty".into()))?;
    if version != VERSION {
        // Not corruption, which would have sound data set aside.
        let advice = "run the version of the program that wrote it";
        return Err(DiskError::Failed(format!("a record has format {version}, and not {VERSION}; {advice}")));
    }
    postcard::from_bytes(rest)
        .map_err(|error| DiskError::Corrupt(format!("cannot decode {}: {error}", std::any::type_name::<T>())))
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidemark_base::{Fragment, Operation, Placement, PlacementSpec, Position, SiteId, Tick};

    use super::*;
    use crate::site::SiteState;
    use crate::{Batch, EntryId, LogIndex, MemoryStore, Term};
    use tidemark_consensus::Incarnation;
    use tidemark_wire::event::{Event, Tidy};
    use tidemark_wire::stream::{Item, Lineage, StreamNumber, Update, Write};

    const ADVICE: &str = "the format on disk has changed: see VERSION, and the peer protocol's";

    fn entry() -> Vec<Event> {
        let position = Position { tick: Tick(300), site: SiteId(0), counter: 1 };
        let write =
            Write { key: Fragment::SCHEMA.key(b"k"), operation: Operation::Update, number: 5, value: "v".into() };
        let seconds = Duration::from_secs;
        vec![
            Event::Found(Lineage(7)),
            Event::Admit { member: 1, incarnation: Incarnation(9) },
            Event::Advance(Tick(300)),
            Event::Publish(Item::Update(Update::whole(position, vec![write]))),
            Event::Spread(position),
            Event::Receive {
                writer: SiteId(1),
                lineage: Lineage(8),
                items: Vec::new(),
                through: StreamNumber(3),
                marks: tidemark_wire::promises::Marks::all(Tick(200)),
            },
            Event::Tidy(Tidy {
                elapsed: seconds(1),
                confirmed: vec![(SiteId(1), StreamNumber(0))],
                window: seconds(5),
                stream_bytes_max: 100,
                feed_age_max: seconds(60),
                feed_bytes_max: 101,
                request_age_max: seconds(90),
            }),
        ]
    }

    fn hex(value: &impl Serialize) -> String {
        encode(value).iter().map(|byte| format!("{byte:02x}")).collect()
    }

    #[test]
    fn the_bytes_of_a_log_entry_are_pinned() {
        let pinned = "0107000701010902ac020700ac020001010900000000000000006b010501760009ac0200010a01080003c801c8\
                      01c8010c01000101000500643c00655a00";
        assert_eq!(hex(&entry()), pinned, "{ADVICE}");
    }

    #[test]
    fn the_bytes_of_the_state_record_are_pinned() {
        let sites = vec![("A".into(), 3), ("B".into(), 3)];
        let placement = Placement::new(PlacementSpec { sites, ..Default::default() });
        let mut state = SiteState::load(&MemoryStore::default(), &placement, SiteId(0)).unwrap();
        state.apply(&placement, EntryId { term: Term(2), index: LogIndex(4) }, entry(), &mut Batch::default());
        let pinned = "010204ac02000100ab02ab02ab0200000000000000010702000000000000000000000000000000000000010803\
                      c801c801c80100000000000000000000000000000001000101010000000001011e00000000000000000000ffff\
                      03ffffffff0f000000000000000100010100ac02000100000000000000";
        assert_eq!(hex(&state), pinned, "{ADVICE}");
    }

    #[test]
    fn another_version_stops_the_node_without_calling_its_data_corrupt() {
        assert_eq!(decode(&encode(&7u8)), Ok(7u8));
        assert!(matches!(decode::<u8>(&[VERSION + 1, 7]), Err(DiskError::Failed(_))));
    }
}
