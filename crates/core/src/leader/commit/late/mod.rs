//! What a transaction in the late lane waits for, and the fences that it writes behind. [`crate::leader::time::lanes`] explains the lanes.

pub(super) mod fences;
pub(super) mod lane;
mod needs;
mod terms;
