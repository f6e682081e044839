//! Most runs use no sequence, advisory lock or errand, and should pay nothing for the many tables that those need.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::sync::LazyLock;

use super::Drawn;

/// The sequences' side of one run of a transaction. Most of it is made when it is first changed.
#[derive(Default)]
pub struct Draws {
    drawn: Option<Box<Drawn>>,
    pub claiming: crate::claims::Claiming,
    pub row_locks: crate::row_locks::RowLocks,
}

impl Draws {
    /// For a transaction whose draws have filled the stocks of these sequences.
    #[inline]
    pub fn new(filled_stocks: &BTreeSet<u32>) -> Self {
        let mut draws = Self::default();
        if !filled_stocks.is_empty() {
            draws.filled_stocks = filled_stocks.clone();
        }
        draws
    }

    /// If not, no statement so far has been given, has drawn or has lacked anything.
    #[inline]
    pub fn are_used(&self) -> bool {
        self.drawn.is_some()
    }
}

impl Deref for Draws {
    type Target = Drawn;

    fn deref(&self) -> &Drawn {
        static NOTHING: LazyLock<Drawn> = LazyLock::new(Drawn::default);
        self.drawn.as_deref().unwrap_or_else(|| &NOTHING)
    }
}

impl DerefMut for Draws {
    fn deref_mut(&mut self) -> &mut Drawn {
        self.drawn.get_or_insert_default()
    }
}
