//! How long the past is kept, and the pace of the work that no client waits for.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct Upkeep {
    /// Every version this recent is kept.
    pub window: Duration,
    /// The pace at which a site reads its rows to fill the new copies of other sites.
    pub fill_rows_per_second: u32,
    /// The pace at which a site's leader has its rows compared with their other copies. 0 compares only on demand.
    pub compare_rows_per_second: u64,
    /// From the end of one pass of that to the start of the next.
    pub compare_interval: Duration,
    /// The most rows that one digest covers.
    pub compare_step_rows: u32,
    /// These three hold unless the cluster file has [others](tidemark_base::FeedSettings).
    pub feed_age_max: Duration,
    pub feed_bytes_max: u64,
    pub slot_bytes_max: u64,
    pub request_age_max: Duration,
}

impl Upkeep {
    /// How long changes are kept, and up to how many bytes: first of those that no slot wants, and then of all.
    pub(crate) fn feed_limits(&self, settings: &tidemark_base::Settings) -> (Duration, u64, u64) {
        let chosen = settings.feeds.unwrap_or_default();
        let bytes = |mib: Option<u32>, usual| mib.map_or(usual, |mib| u64::from(mib) << 20);
        let age = chosen.keep.unwrap_or(self.feed_age_max);
        (age, bytes(chosen.mib, self.feed_bytes_max), bytes(chosen.slot_mib, self.slot_bytes_max))
    }
}

impl Default for Upkeep {
    fn default() -> Self {
        Self {
            window: Duration::from_secs(5),
            fill_rows_per_second: 30_000,
            compare_rows_per_second: 5000,
            compare_interval: Duration::from_secs(600),
            compare_step_rows: 8192,
            feed_age_max: Duration::from_secs(3600),
            feed_bytes_max: 1 << 30,
            slot_bytes_max: 4 << 30,
            request_age_max: Duration::from_secs(25 * 3600),
        }
    }
}
