//! Gathers a follower's writes of entries that are committed already, so that they share a sync.
//!
//! A majority has synced those, and nothing waits for this disk. The node applies them at once, and acknowledges them only
//! when they are written. So to everything else this is a disk that takes a little longer.

use std::time::Duration;

use tidemark_base::Moment;

use crate::{LogWrite, Output};

/// In units of [`crate::Config::thrift`]: when the write goes if the node is awake, and when it wakes for that.
const WAITS: [u32; 2] = [4, 6];
/// A member that is catching up fills these at once, and so is not slowed.
const ENTRIES_MAX: usize = 32;
const BYTES_MAX: usize = 64 << 10;

/// The write, and since when it has been waiting. It has no entry that could be replaced, and neither a reset nor a trim.
#[derive(Default)]
pub(crate) struct LazyWrite(Option<(LogWrite, Moment)>);

impl LazyWrite {
    /// Gives out `write` together with what has been waiting, unless it `can_wait` too.
    pub fn push(&mut self, now: Moment, mut write: LogWrite, can_wait: bool, outputs: &mut Vec<Output>) {
        let mut since = now;
        if let Some((mut earlier, at)) = self.0.take_if(|_| write.reset.is_none()) {
            earlier.entries.append(&mut write.entries);
            (write.entries, write.recovery, since) = (earlier.entries, write.recovery.or(earlier.recovery), at);
        }
        self.give_out(outputs);
        let is_small = write.entries.len() < ENTRIES_MAX
            && write.entries.iter().map(|entry| entry.data.len()).sum::<usize>() < BYTES_MAX;
        if can_wait && is_small && write.reset.is_none() && write.trim.is_none() && write.hard_state.is_none() {
            self.0 = Some((write, since));
        } else {
            outputs.push(Output::WriteLog(write));
        }
    }

    pub fn give_out(&mut self, outputs: &mut Vec<Output>) {
        outputs.extend(self.0.take().map(|(write, _)| Output::WriteLog(write)));
    }

    pub fn is_due(&self, now: Moment, unit: Duration) -> bool {
        self.0.as_ref().is_some_and(|(_, since)| now >= *since + unit * WAITS[0])
    }

    pub fn wake_at(&self, unit: Duration) -> Moment {
        self.0.as_ref().map_or(Moment::MAX, |(_, since)| *since + unit * WAITS[1])
    }
}
