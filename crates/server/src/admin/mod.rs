//! The admin HTTP interface, and a client for it.
//!
//! | request | needs the token | answer |
//! | --- | --- | --- |
//! | `GET /health` | no | 200 while the process runs |
//! | `GET /ready` | no | 200 once the node answers clients, else 503 |
//! | `GET /metrics` | no | counts and gauges for Prometheus |
//! | `GET /activity` | yes | [`Activity`], for the live page |
//! | `GET /status` | yes | [`NodeStatus`] |
//! | `GET /log` | yes | the end of the log, for a support bundle |
//! | `POST /backup` | yes | 200; the metrics then say that the site has just been saved |
//! | `POST /resume-backup` | yes | 200; the node then saves although its folder is a copy, or the store is empty |
//! | `GET /plan` | yes | [`Plans`], in CBOR |
//! | `POST /plan` | the placement token | 202; a leader begins a change to the plan, and `/status` follows it |
//! | `GET /faults` | yes | [`crate::Faults`] |
//! | `PUT /faults` | the fault token | returns once they are in force |

mod client;
mod metrics;
mod monitor;
mod plans;
mod recent_writes;
mod routes;
mod status;

pub use client::{AdminClient, AdminRefusal};
pub use monitor::{Activity, HotRow, Monitor};
pub use plans::Plans;
pub use recent_writes::RecentWrites;
pub use routes::Admin;
pub use status::{DiskStatus, Expiries, NodeStatus, PeerStatus, ScrubStatus};
