//! Keeps a program from taking part in a format that it does not know.
//!
//! All that a site logs in a new format comes after that format's decree, and an older program stops at the decree. Nothing else
//! is relied on: the operator may have been wrong about which programs run, and a node may have come back with an empty disk.

use tidemark_base::Format;
use tidemark_wire::message::Body;

use super::Node;
use crate::leader::Leader;
use crate::{DiskError, Message, Output};

impl Node {
    /// The one in force as of the last entry applied. Before a driver sends what a poll has given it, it must hang up on
    /// every peer whose program does not know this.
    pub fn format(&self) -> Format {
        self.replica.state.frontier.changes.course.format.max(self.formats.oldest)
    }

    /// A leader goes by a decree from the moment that it hears of it, so it stops before it can log that.
    pub(super) fn check_format(&self) -> Result<(), DiskError> {
        let (format, newest) =
            (self.leader.iter().map(Leader::format).fold(self.format(), Ord::max), self.formats.newest);
        #[cfg(debug_assertions)]
        let format = if crate::Mistake::IgnoreFormat.is_planted() { newest } else { format };
        if format <= newest {
            return Ok(());
        }
        Err(DiskError::Failed(format!(
            "the cluster has been upgraded to {format}, and this program knows none after {newest}; run the newer release"
        )))
    }

    /// A relay that has yet to hear of the decree is still in touch with older programs.
    pub(super) fn name_format_on_detours(&self, outputs: &mut [Output]) {
        for output in outputs {
            if let Output::Send { message: Message(Body::Detoured(detoured)), .. } = output {
                detoured.format = detoured.format.max(self.format());
            }
        }
    }
}
