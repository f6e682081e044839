//! A whole cluster on one machine: a folder, and a process for each node.
//!
//! No daemon looks after it. Each command takes the folder's lock, finds the nodes by their command lines, acts, and
//! writes `endpoints.json` again. A recorded pid could outlive its process, or miss one; a command line cannot.

mod folder;
mod launch;
mod network;
mod nodes;
mod ports;
mod process;
mod ready;
mod resolve;

pub use folder::{Folder, FolderArgument, Lock};
pub use launch::{Interrupted, Launch, Running, until_interrupted};
pub use network::change_faults;
pub use nodes::{Child, Processes, detach_if_child, stop_all, write_endpoints};
pub use ports::{Reservation, check_free};
pub use process::{Condition, Process, wait_until_gone};
pub use resolve::{Wanted, fill_in_ports, is_on_loopback, new_cluster_id, refuse_earlier_release};
