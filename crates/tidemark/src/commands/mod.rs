//! One file for each command: its arguments, and a `run`.

pub mod apply;
pub mod backup;
pub mod bundle;
pub mod check;
pub mod demo;
pub mod deploy;
pub mod down;
pub mod each;
pub mod fault;
pub mod guard;
pub mod import;
pub mod load;
pub mod page;
pub mod plan;
pub mod resume;
pub mod retire;
pub mod status;
pub mod suspend;
pub mod top;
pub mod up;
pub mod upgrade;
