//! How long open blocks may queue for rows, and keep them.

use std::time::Duration;

#[derive(Clone, Debug)]
pub struct LeaseTuning {
    /// How long a transaction may wait in the queue for rows that it selects `FOR UPDATE`...
    pub queue_max: Duration,
    /// ...how long it may then keep its place...
    pub place_max: Duration,
    /// ...and for how much of that time it has a lease, which keeps others from changing what it has read.
    pub lease_max: Duration,
    /// The lease of a block that has lost to a conflict, and has all its statements still to send. Also that of one in the
    /// late lane that has read other sites' rows.
    pub retry_lease_max: Duration,
    /// The longest lease, for a retry whose client is known to be slow. A clock that stops for much longer counts as stalled.
    pub slow_lease_max: Duration,
    /// The lease and the place of a block that has been given a window. Writes in one piece wait for it.
    pub pass_lease_max: Duration,
    /// A row that others have written within this time is not free: a block that selects it `FOR UPDATE` asks the leader.
    pub contended_for: Duration,
    /// A clock that leases have held at one tick for this long must move before another is granted.
    pub lease_hold_max: Duration,
    /// How long clients may keep a late clock from its next stop, but for a last try or a pass. Other sites' turns begin only when it gets there.
    pub overdue_hold_max: Duration,
    /// How long after that stop was due the clock may still wait for blocks that have passes and are at work.
    pub window_overrun_max: Duration,
}

impl Default for LeaseTuning {
    fn default() -> Self {
        Self {
            queue_max: Duration::from_secs(5),
            place_max: Duration::from_secs(1),
            lease_max: Duration::from_millis(20),
            retry_lease_max: Duration::from_millis(100),
            slow_lease_max: Duration::from_millis(300),
            pass_lease_max: Duration::from_millis(45),
            contended_for: Duration::from_millis(500),
            lease_hold_max: Duration::from_millis(50),
            overdue_hold_max: Duration::from_millis(10),
            window_overrun_max: Duration::from_millis(50),
        }
    }
}
