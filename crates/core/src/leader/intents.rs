//! Who needs each of the intents that this leader has open. [`super::intending`] opens and closes them.

use std::collections::{BTreeMap, VecDeque};

use tidemark_base::{Moment, Tick};
use tidemark_wire::promises::FenceId;

#[derive(Default)]
pub(super) struct Intents {
    pub(super) open: BTreeMap<FenceId, Open>,
    /// Each counts as a user until then.
    pub(super) kept: VecDeque<(Moment, IntentClaim)>,
}

pub(super) struct Open {
    pub(super) users: u32,
    pub(super) shared_until: Moment,
}

/// One hold on an intent. The intent may have been closed under it.
#[derive(Default)]
pub(super) struct IntentClaim {
    pub(super) intent: Option<FenceId>,
    pub(super) wrong_guesses: u8,
    pub(super) is_kept: bool,
}

/// How far an intent has got.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Witnessed {
    NotYet(FenceId),
    From(Tick),
}
