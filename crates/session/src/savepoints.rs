//! The savepoints of a block: what ROLLBACK TO takes the session back to.
//!
//! None of this reaches the leader. A call only says whether it was made under a savepoint, and how many calls a ROLLBACK TO
//! undoes after it ([`tidemark_executor::Nesting`]).

use tidemark_value::{Result, SqlError, sqlstate};

use crate::scoped_settings::SavedSettings;

/// A stack that can go back to any earlier state, since a SAVEPOINT or a RELEASE never happened if a call that was sent
/// before it turns out to fail. So nothing is removed until the block ends, and each savepoint names the one below it.
#[derive(Default)]
pub struct Savepoints {
    all: Vec<(Savepoint, Innermost)>,
    innermost: Innermost,
    /// Whether a ROLLBACK TO may have taken a sequence back, which then moves forward again only after COMMIT.
    pub may_have_undone_setval: bool,
}

/// Which savepoint is on top of the stack, if any is.
#[derive(Clone, Copy, Default)]
pub struct Innermost(Option<usize>);

pub struct Savepoint {
    pub name: String,
    /// How many calls the transaction had made, and how many portals and cursors the connection had ever had.
    pub calls: usize,
    pub portals: u64,
    pub cursors: u64,
    /// How many `LISTEN` and `UNLISTEN` the transaction had.
    pub listens: usize,
    pub settings: SavedSettings,
    pub read_only: Option<bool>,
}

impl Savepoints {
    pub fn innermost(&self) -> Option<&Savepoint> {
        self.innermost.0.map(|at| &self.all[at].0)
    }

    /// The last that was made, even if it has been released since. A failure can take the block back to no later one.
    pub fn newest(&self) -> Option<&Savepoint> {
        self.all.last().map(|(savepoint, _)| savepoint)
    }

    /// The innermost of this name.
    pub fn named(&self, name: &str) -> Result<&Savepoint> {
        self.find(name).map(|at| &self.all[at].0)
    }

    /// Whether the block has ever had one.
    pub fn are_used(&self) -> bool {
        !self.all.is_empty()
    }

    pub fn push(&mut self, savepoint: Savepoint) {
        self.all.push((savepoint, self.innermost));
        self.innermost = Innermost(Some(self.all.len() - 1));
    }

    /// Releases those above the innermost of this name.
    pub fn release_above(&mut self, name: &str) -> Result<()> {
        self.innermost = Innermost(Some(self.find(name)?));
        Ok(())
    }

    /// Releases the innermost of this name, and those above it. Returns that one.
    pub fn release(&mut self, name: &str) -> Result<&Savepoint> {
        let (savepoint, below) = &self.all[self.find(name)?];
        self.innermost = *below;
        Ok(savepoint)
    }

    pub fn state(&self) -> Innermost {
        self.innermost
    }

    pub fn go_back_to(&mut self, state: Innermost) {
        self.innermost = state;
    }

    fn find(&self, name: &str) -> Result<usize> {
        let mut stack = std::iter::successors(self.innermost.0, |&at| self.all[at].1.0);
        stack.find(|&at| self.all[at].0.name == name).ok_or_else(|| {
            SqlError::new(sqlstate::INVALID_SAVEPOINT_SPECIFICATION, format!("savepoint \"{name}\" does not exist"))
        })
    }
}
