//! How long nodes and transactions wait for others.

use std::time::Duration;

use tidemark_base::Moment;

#[derive(Clone, Debug)]
pub struct Timeouts {
    /// How often members of a site, and leaders of neighbouring sites, show that they are there.
    pub heartbeat: Duration,
    /// A follower stands for election after one to two times this without a leader.
    pub election: Duration,
    /// A peer that has answered nothing for this long is unreachable. Must be under the 500 ms that users are promised.
    pub silence: Duration,
    /// How long a transaction without a timeout of its own may wait for other nodes.
    pub wait_max: Duration,
    /// An upstream site is left behind if its mark stops for this long...
    pub stall: Duration,
    /// ...or trails the plan by this much.
    pub trail_max: Duration,
    /// How long the fetch of a snapshot may make no progress before another member is asked. It doubles at each timeout.
    pub snapshot_timeout: Duration,
}

impl Timeouts {
    /// A little longer than any site waits between two pings, unless it has said that it will.
    pub fn usual_quiet(&self) -> Duration {
        self.heartbeat * 5 / 2
    }

    /// How long a holder goes by a writer's assurance, from when it sent the ping that this answers.
    pub fn assurance(&self) -> Duration {
        self.wait_max / 2
    }

    /// How long the writer takes that to be. The holder's clock may run slower than its own.
    pub fn assurance_at_writer(&self) -> Duration {
        self.assurance() * 21 / 20
    }

    /// After this long, no holder's writers can miss a write, whether or not it has confirmed that.
    pub fn holders_wait(&self) -> Duration {
        self.wait_max * 9 / 10
    }

    /// By how much that wait is cut for a write that commits `now`, so that its client is answered within another `wait_max` of its
    /// `deadline` even if the log is slow. It cannot be shorter than an assurance. Whatever is cut, a trailing holder's writers wait instead.
    pub fn holders_haste(&self, now: Moment, deadline: Moment) -> Duration {
        let patience = self.holders_wait() - self.assurance_at_writer();
        patience.saturating_sub((deadline + patience / 3).since(now))
    }
}

impl Default for Timeouts {
    fn default() -> Self {
        Self {
            heartbeat: Duration::from_millis(50),
            election: Duration::from_millis(400),
            silence: Duration::from_millis(450),
            wait_max: Duration::from_secs(2),
            stall: Duration::from_millis(500),
            trail_max: Duration::from_secs(2),
            snapshot_timeout: Duration::from_secs(5),
        }
    }
}
