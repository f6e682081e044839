//! The choices under `[backup]` in the cluster file.

use std::time::Duration;

use minicbor::{Decode, Encode};

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct BackupSettings {
    /// A `file://` or `s3://` URL.
    #[n(0)]
    pub to: String,
    /// Where each node finds the key to encrypt with.
    #[n(1)]
    pub key_file: Option<String>,
    /// How often a site saves its updates.
    #[n(2)]
    pub every: Duration,
    /// How often it saves all its rows.
    #[n(3)]
    pub base_every: Duration,
    /// How far back a restore can go, at least.
    #[n(4)]
    pub keep: Duration,
}
