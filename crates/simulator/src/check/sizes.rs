//! No log entry is large. Every stream record is made from an entry, and every packet and reseed chunk ends up in one at
//! its holder, so this bounds those too.

use tidemark_base::{Fragment, NodeId, encoding};
use tidemark_core::{LogWrite, Sizes};
use tidemark_wire::event::Event;

use super::{Violation, ensure};
use crate::simulation::Simulation;

/// For the small events that come many at once, such as refusals, and the lifts of their fences.
const SLACK_BYTES: usize = 3000;

impl Simulation {
    pub(crate) fn check_entry_sizes(&self, node: NodeId, write: &LogWrite) -> Result<(), Violation> {
        let Sizes { entry_bytes, packet_bytes, piece_bytes, .. } = self.mix.tuning.sizes;
        // Each bound is passed by the last thing that is added: an entry by a packet, a packet by a record, and a
        // record by a transaction or a piece.
        let bytes_max = 2 * entry_bytes + packet_bytes + piece_bytes + SLACK_BYTES;
        for entry in &write.entries {
            let bytes = entry.data.len();
            ensure!(
                bytes <= bytes_max || bytes <= bytes_max + schema_change_bytes(&entry.data),
                Size,
                "{} logged {:?}, of {bytes} bytes",
                self.name(node),
                entry.id
            );
        }
        Ok(())
    }
}

/// A change of the schema is not cut into pieces, and one entry may both decide and send it.
fn schema_change_bytes(entry: &[u8]) -> usize {
    // The first byte is the entry's format.
    let events: Vec<Event> = encoding::decode(&entry[1..]).expect("the leader has just encoded it");
    let writes_catalog =
        |it: &Event| it.updates().flat_map(|it| it.writes.iter()).any(|it| Fragment::of(&it.key).is_catalog());
    let changes = events.iter().filter(|it| matches!(it, Event::Schema(_)) || writes_catalog(it));
    changes.map(|it| encoding::encode(it).len()).sum()
}
