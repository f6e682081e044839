//! Mistakes that the simulator plants, to show that its checkers can fail. A release build has no trace of them.

use std::cell::Cell;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mistake {
    /// A counter's number stands in for the true one, whichever side of its bound that is on.
    IgnoreBounds,
    /// A read of a busy column waits for no change of that number, even across its bound.
    AwaitNoSellOut,
}

thread_local!(static PLANTED: Cell<Option<Mistake>> = const { Cell::new(None) });

impl Mistake {
    /// Every statement that `run` executes on this thread makes this mistake.
    pub fn plant<T>(self, run: impl FnOnce() -> T) -> T {
        PLANTED.set(Some(self));
        let result = run();
        PLANTED.set(None);
        result
    }

    pub(crate) fn is_planted(self) -> bool {
        PLANTED.get() == Some(self)
    }
}
