//! What a site keeps of its change feeds, and for whom.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedStatus {
    pub kept_bytes: u64,
    /// The most that they may come to for the sake of slots.
    pub slot_bytes_max: u64,
    pub slots: Vec<SlotStatus>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SlotStatus {
    pub name: String,
    /// How old the place is from which its consumer would go on.
    pub lag_ms: u64,
    /// Of all the site's feeds since then. It is counted in whole segments, and so is somewhat high.
    pub held_bytes: u64,
    /// Whether changes since then have been dropped for lack of room. They may all have been to tables that it does not follow.
    pub is_overrun: bool,
}
