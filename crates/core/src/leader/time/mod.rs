//! Decides where the site's clocks stand: tides with one lane, phases with two, and the choice between them.
//!
//! All of this only chooses ticks, and none of it bears on the two rules. It knows nothing of the other rooms.

pub(super) mod chooser;
pub(super) mod clock;
pub(super) mod clocks;
mod following;
pub(super) mod lanes;
mod tides;
mod timetable;
