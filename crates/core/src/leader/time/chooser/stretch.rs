//! Decides by how many steps the late lane's phases are longer than the links call for.
//!
//! A [window](crate::leader::commit::windows) is what a link leaves of a phase. A block that needs longer misses it, and mostly loses,
//! which costs two more phases and its work again. Longer phases make every turn wait longer, so they last only while they save enough blocks.

use tidemark_wire::traffic::{STRETCH_MAX, StretchesNeeded};

/// One block in this many may need more than it gets. Phases shorten only for half as many, or a need near that share would swing them.
const BLOCKS_PER_MISS: u64 = 25;
/// Fewer say nothing yet, so they are kept for the next look, unless no more come.
const BLOCKS_MIN: u64 = 100;
/// A change upsets the turns that have been given, so it shortens only after this many looks have agreed.
const LOOKS_TO_SHORTEN: u32 = 3;

#[derive(Default)]
pub(super) struct Stretch {
    /// How many blocks have needed each number of steps.
    needed: [u64; STRETCH_MAX as usize + 1],
    has_heard: bool,
    /// How many looks those have gathered for.
    looks: u32,
    looks_with_room: u32,
    /// Whether the last look chose another stretch. The misses that come next are that change's own doing.
    has_changed: bool,
}

impl Stretch {
    pub fn hear(&mut self, needed: StretchesNeeded) {
        self.needed.iter_mut().zip(needed).for_each(|(all, more)| *all += u64::from(more));
        self.has_heard |= needed.iter().any(|&count| count > 0);
    }

    /// What should replace the `current` stretch.
    pub fn look(&mut self, current: u8) -> u8 {
        if self.has_changed {
            *self = Self::default();
            return current;
        }
        self.looks += 1;
        if std::mem::take(&mut self.has_heard) && self.needed.iter().sum::<u64>() < BLOCKS_MIN {
            return current;
        }
        let (needed, looks) = (std::mem::take(&mut self.needed), std::mem::take(&mut self.looks));
        let from = |steps: u8| needed[usize::from(steps)..].iter().sum::<u64>();
        let per_miss = |steps: u8| if steps < current { 2 * BLOCKS_PER_MISS } else { BLOCKS_PER_MISS };
        let is_enough = |&steps: &u8| from(0) < BLOCKS_MIN || from(steps + 1) * per_miss(steps) <= from(0);
        let wanted = (0..STRETCH_MAX).find(is_enough).unwrap_or(STRETCH_MAX);
        self.looks_with_room = if wanted < current { self.looks_with_room.saturating_add(looks) } else { 0 };
        self.has_changed = wanted > current || self.looks_with_room >= LOOKS_TO_SHORTEN;
        if self.has_changed { wanted } else { current }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phases_grow_while_that_saves_blocks_and_shorten_once_it_has_not_for_a_while() {
        let (mut stretch, mut steps) = (Stretch::default(), 0);
        let [none, few, rare, slow, quick] = [[0; 3], [0, 0, 60], [970, 20, 10], [800, 100, 100], [1000, 0, 0]];
        let chosen = [few, none, rare, few, few, slow, quick, slow, quick, none, quick].map(|needed| {
            stretch.hear(needed);
            steps = stretch.look(steps);
            steps
        });
        assert_eq!(chosen, [0, 0, 0, 0, 2, 2, 2, 2, 2, 2, 0]);
    }
}
