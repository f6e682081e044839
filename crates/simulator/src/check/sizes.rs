//! No log entry is large. Every stream record is made from an entry, and every packet and reseed chunk ends up in one at
//! its holder, so this bounds those too.

use tidemark_base::NodeId;
use tidemark_core::{LogWrite, Sizes};

use super::{Violation, ensure};
use crate::simulation::Simulation;

/// For the small events that come many at once, such as refusals, and the lifts of their fences.
const SLACK_BYTES: usize = 3000;
/// A change of the schema is not cut into pieces, and one entry may both decide and send it. SQL clients make none over this.
const SCHEMA_CHANGE_BYTES: usize = 3000;
/// How the key of a table's row in the catalog begins.
const TABLE_ROW: &[u8] = b"\0\0\0\0\0\0\0\0t";

impl Simulation {
    pub(crate) fn check_entry_sizes(&self, node: NodeId, write: &LogWrite) -> Result<(), Violation> {
        let Sizes { entry_bytes, packet_bytes, piece_bytes, .. } = self.mix.tuning.sizes;
        // Each bound is passed by the last thing that is added: an entry by a packet, a packet by a record, and a
        // record by a transaction or a piece.
        let bytes_max = 2 * entry_bytes + packet_bytes + piece_bytes + SLACK_BYTES;
        for entry in &write.entries {
            let bytes = entry.data.len();
            let changes_schema = || self.mix.has_sql && entry.data.windows(TABLE_ROW.len()).any(|it| it == TABLE_ROW);
            ensure!(
                bytes <= bytes_max || bytes <= bytes_max + 2 * SCHEMA_CHANGE_BYTES && changes_schema(),
                Size,
                "{} logged {:?}, of {bytes} bytes",
                self.name(node),
                entry.id
            );
        }
        Ok(())
    }
}
