//! One script for each promise, with the real timers, in simulated time. Each ends as a random run does: it is healed,
//! must get well, and has its whole history judged.
// Scripts hold steps back and plant mistakes, which only a debug build can.
#![cfg(debug_assertions)]

mod bad_lines;
mod between_sites;
mod bugs;
mod busy_site;
mod clocks;
mod cluster;
mod comparing;
mod disks;
mod dropped_copies;
mod gatherings;
mod hot_rows;
mod hot_sessions;
mod idle_sites;
mod indexes;
mod lanes;
mod large_updates;
mod leaders_links;
mod long_runs;
mod long_waits;
mod lost_changes;
mod lost_coordinators;
mod many_ports;
mod relays;
mod replaced_plans;
mod reseeds;
mod resending;
mod restart_rule;
mod restarts;
mod resuming;
mod retirements;
mod schema_changes;
mod settling;
mod several_losses;
mod slow_copies;
mod stalls;
mod standbys;
mod tides;
mod upgrades;
mod versions;
mod whole_restarts;
mod within_a_site;
