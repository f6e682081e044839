//! The encoding of log entries and of the core's records in the store: a version byte, and then tagged fields.

use bytes::Bytes;
use tidemark_base::encoding::{self, Decodable, Encodable};

use crate::DiskError;

/// A field that an older release may skip needs no new version. Raise this only for a change that it must not overlook.
const VERSION: u8 = 2;

pub(crate) fn encode(value: &impl Encodable) -> Bytes {
    encoding::encode_after(&[VERSION], value).into()
}

pub(crate) fn decode<T: Decodable>(bytes: &[u8]) -> Result<T, DiskError> {
    decode_with(bytes, encoding::decode)
}

/// See [`encoding::decode_sharing`].
pub(crate) fn decode_sharing<T: Decodable>(bytes: &Bytes) -> Result<T, DiskError> {
    decode_with(bytes, |rest| encoding::decode_sharing(&bytes.slice_ref(rest)))
}

/// What a newer release wrote is not called corrupt, since that would have sound data set aside.
fn decode_with<T>(bytes: &[u8], decode: impl FnOnce(&[u8]) -> Result<T, encoding::Error>) -> Result<T, DiskError> {
    let advice = "run the version of the program that wrote it";
    let (&version, rest) = bytes.split_first().ok_or_else(|| DiskError::Corrupt("a record is empty".into()))?;
    if version != VERSION {
        return Err(DiskError::Failed(format!("a record has format {version}, and not {VERSION}; {advice}")));
    }
    decode(rest).map_err(|error| {
        let problem = format!("cannot decode {}: {error}", std::any::type_name::<T>());
        if error.is_unknown_variant() {
            DiskError::Failed(format!("{problem}; {advice}"))
        } else {
            DiskError::Corrupt(problem)
        }
    })
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tidemark_base::{Fragment, Operation, Placement, PlacementSpec, Position, Rank, SiteId, Tick};

    use super::*;
    use crate::site::SiteState;
    use crate::{Batch, EntryId, LogIndex, MemoryStore, Term};
    use tidemark_consensus::Incarnation;
    use tidemark_wire::event::{Event, GarbageCollection};
    use tidemark_wire::stream::{Item, StreamId, StreamNumber, Update, Write};

    const ADVICE: &str = "the format on disk has changed: see the rule on formats in CONTRIBUTING.md";

    fn entry() -> Vec<Event> {
        let position = Position { tick: Tick(300), rank: Rank(0), counter: 1 };
        let write =
            Write { key: Fragment::SCHEMA.key(b"k"), operation: Operation::Update, number: 5, value: "v".into() };
        let seconds = Duration::from_secs;
        vec![
            Event::Found(StreamId(7), None),
            Event::Admit { member: 1, incarnation: Incarnation(9) },
            Event::Advance(Tick(300)),
            Event::Publish(Item::Update(Update::whole(position, vec![write]))),
            Event::Spread(position, None),
            Event::Receive {
                writer: SiteId(1),
                stream_id: StreamId(8),
                items: Vec::new(),
                through: StreamNumber(3),
                marks: tidemark_wire::promises::Marks::all(Tick(200)),
                tenure: None,
                stamp: None,
                sent: None,
                idle: None,
            },
            Event::CollectGarbage(GarbageCollection {
                elapsed: seconds(1),
                confirmed: vec![(SiteId(1), StreamNumber(0))],
                window: seconds(5),
                stream_bytes_max: 100,
                feed_age_max: seconds(60),
                feed_bytes_max: 101,
                request_age_max: seconds(90),
                slot_bytes_max: None,
            }),
        ]
    }

    fn hex(value: &impl Encodable) -> String {
        encode(value).iter().map(|byte| format!("{byte:02x}")).collect()
    }

    #[test]
    fn the_bytes_of_a_log_entry_are_pinned() {
        let pinned = "028782008107820182010982028119012c820781820081828319012c000181844900000000000000006b0105\
                      41768209818319012c0001820a85010880038318c818c818c8820c818782010081820100820500186482183c\
                      00186582185a00";
        assert_eq!(hex(&entry()), pinned, "{ADVICE}");
    }

    #[test]
    fn the_bytes_of_the_state_record_are_pinned() {
        let sites = vec![("A".into(), 3), ("B".into(), 3)];
        let placement = Placement::new(PlacementSpec { sites, ..Default::default() });
        let mut state = SiteState::load(&MemoryStore::default(), &placement, SiteId(0)).unwrap();
        let logged = crate::LogEntry { id: EntryId { term: Term(2), index: LogIndex(4) }, data: encode(&entry()) };
        state.apply(&placement, &logged, entry(), |_| true, &mut Batch::default());
        let pinned = "028a820204928319012c0001f6838319012b19012b19012ba0808383000000a08007a101981a0803838318c818c818c8\
                      a080828300000083000000f683000000f6f683000000f480f6f6f6f688f6f6f6f6f6f6f6f600f4f6f6f6f6f6f6f68400\
                      0080a0f6a00087a0a000f6f6f60086000080f6a0a0f6f6f6f680f483f600f4850100a10184010000f481840118288300\
                      0000f48085a0a0a080008584830019ffff1affffffff80830000008300000082010081828201008319012c0001a08282\
                      01008319012c000184a0a000a082800080f682f600";
        assert_eq!(hex(&state), pinned, "{ADVICE}");
    }

    #[test]
    fn an_entry_may_gain_fields_and_lack_optional_ones() {
        // `Event::Admit`, with a list after its two fields, and then `Event::JoinLanes`, with a first field.
        let newer = [VERSION, 0x82, 0x82, 1, 0x83, 1, 9, 0x82, 5, 6, 0x82, 5, 0x81, 7];
        let events: Vec<Event> = decode(&newer).unwrap();
        assert!(matches!(events[..], [Event::Admit { member: 1, incarnation: Incarnation(9) }, Event::JoinLanes]));
        // An update as it would be had `manifest` been added later: a position and no writes.
        let update: Update = decode(&[VERSION, 0x82, 0x83, 1, 0, 1, 0x80]).unwrap();
        assert!(update.manifest.is_none() && update.position.tick == Tick(1));
    }

    #[test]
    fn an_event_of_a_newer_release_stops_the_node_without_calling_its_data_corrupt() {
        assert!(matches!(decode::<Vec<Event>>(&[VERSION, 0x81, 0x82, 0x18, 200, 0x80]), Err(DiskError::Failed(_))));
        assert!(matches!(decode::<Vec<Event>>(&[VERSION, 0x81, 0x82, 1]), Err(DiskError::Corrupt(_))));
    }

    #[test]
    fn another_version_stops_the_node_without_calling_its_data_corrupt() {
        assert_eq!(decode(&encode(&7u8)), Ok(7u8));
        assert!(matches!(decode::<u8>(&[VERSION + 1, 7]), Err(DiskError::Failed(_))));
    }
}
