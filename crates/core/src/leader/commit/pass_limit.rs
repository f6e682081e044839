//! How many blocks of one node may have [passes](super::windows) at once.
//!
//! On a machine that is full, more would each only take longer, and all would miss the window together. But a block spends most of
//! its pass waiting: for a commit, for marks, and for its client. Where those are slow, a pass is used once in a phase, and a fixed limit
//! refuses work while the cores are idle. So it grows while windows close on blocks that it has kept out, and those that it lets in end in time.
//! `journal/what-refuses-a-block.md` has the figures.

/// Fewer cure nothing, since most of a block's time is then not its own node's queue.
const LEAST: usize = 16;
const MOST: usize = 512;
/// The limit falls if more than one block in this many misses its window. Far partners and stalls cause some misses at any limit.
const BLOCKS_PER_MISS: usize = 8;

pub(super) struct PassLimit {
    limit: usize,
    /// These two count from when the clock last moved.
    ended: usize,
    has_kept_out: bool,
}

impl PassLimit {
    pub fn new() -> Self {
        Self { limit: LEAST, ended: 0, has_kept_out: false }
    }

    /// How many more a node may have that has so many `inside`.
    pub fn room(&self, inside: usize) -> usize {
        self.limit.saturating_sub(inside)
    }

    pub fn note_kept_out(&mut self) {
        self.has_kept_out = true;
    }

    pub fn note_end_in_time(&mut self) {
        self.ended += 1;
    }

    /// The window has closed on so many blocks whose marks had come.
    pub fn close(&mut self, missed: usize) {
        let (ended, has_kept_out) = (std::mem::take(&mut self.ended), std::mem::take(&mut self.has_kept_out));
        if missed * BLOCKS_PER_MISS > missed + ended {
            self.limit = LEAST.max(self.limit - self.limit / 8);
        // If few have ended, the places were taken by stragglers, which are a sign of too many.
        } else if has_kept_out && 2 * ended >= self.limit {
            self.limit = MOST.min(self.limit + self.limit / 4);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after some windows, in each of which `wanted` blocks ask, and no more than `capacity` end in time.
    fn limit_after(limit: &mut PassLimit, wanted: usize, capacity: usize) -> usize {
        for _ in 0..30 {
            let given = limit.room(0).min(wanted);
            (given..wanted).for_each(|_| limit.note_kept_out());
            (0..given.min(capacity)).for_each(|_| limit.note_end_in_time());
            limit.close(given.saturating_sub(capacity));
        }
        limit.room(0)
    }

    #[test]
    fn it_follows_the_demand_while_blocks_end_in_time_and_the_capacity_when_they_do_not() {
        let limit = &mut PassLimit::new();
        assert_eq!(limit_after(limit, 10, 1000), LEAST);
        assert!((100..125).contains(&limit_after(limit, 100, 1000)));
        assert!((60..100).contains(&limit_after(limit, 1000, 60)));
        assert_eq!(limit_after(limit, 1000, 5), LEAST);
    }

    #[test]
    fn windows_that_stragglers_have_filled_do_not_raise_it() {
        let mut limit = PassLimit::new();
        limit.note_kept_out();
        limit.close(0);
        assert_eq!(limit.room(0), LEAST);
    }
}
