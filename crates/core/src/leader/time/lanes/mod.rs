//! The late lane: a second clock at each site, which lets most writes commit without waiting for any other site.
//!
//! With one lane, a site's clock trails the sites upstream, and writers that read each other's rows take turns at tides.
//! With two, no clock trails another. The *early* lane runs ahead of the time by a [`lead`], so its writes have reached
//! every holder by the time that they take effect. The *late* lane runs at the present, and reads early rows without
//! waiting. It sees another site's late rows through their summaries. To read another site's rows in its own lane
//! exactly, a transaction of either lane takes a turn.
//!
//! | a transaction that | does this |
//! | --- | --- |
//! | writes late rows, and changes no summary | commits at once |
//! | touches only early rows | runs in the early lane, at a turn if it reads other sites' rows; its answer waits until the present has passed it |
//! | changes a summary, or writes an early row and touches a late one | announces a fence, and runs at its start (`commit/late/fences.rs`) |
//! | needs more of another site's late row than the summary | waits for its site's next turn ([`turns`]) |
//!
//! [`late_clock`] and [`early_clock`] move the clocks, and `commit/late/terms.rs` tells the holders which fragments are late. All of this is policy. The
//! rules in [`crate::rules`] hold whatever it decides.

pub(in crate::leader) mod early_clock;
pub(in crate::leader) mod late_clock;
pub(in crate::leader) mod lead;
pub(in crate::leader) mod mark_delay;
mod pace;
pub(in crate::leader) mod phases;
mod stagger;
pub(in crate::leader) mod turns;
