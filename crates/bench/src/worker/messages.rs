//! What the coordinator and a worker say to each other: one line of JSON a message, over the worker's pipes.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidemark_harness::{Protocol, Target};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncWrite, AsyncWriteExt};

use crate::freight::Freight;
use crate::freight::transactions::Traffic;
use crate::options::Surge;
use crate::tally::{Second, SiteTally};

/// The first message to a worker.
#[derive(Serialize, Deserialize)]
pub struct Setup {
    pub freight: Freight,
    pub traffic: Traffic,
    pub protocol: Protocol,
    pub answer_timeout: Duration,
    /// Before each statement that follows a BEGIN.
    pub pause: Duration,
    /// Whether to ask for the receipt of every write, and not only of a sample.
    pub every_receipt: bool,
    /// Whether every write has a request id.
    pub request_ids: bool,
    pub parts: Vec<Part>,
    pub seed: u64,
}

/// A worker's part of one site.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub site: String,
    pub target: Target,
    /// The terminals' numbers within the site, which spread them over its nodes.
    pub terminals: Vec<usize>,
    /// Of the whole cluster's traffic.
    pub share: f64,
}

#[derive(Serialize, Deserialize)]
pub enum Order {
    /// Connect every terminal that is not connected.
    Connect,
    Run(Schedule),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Schedule {
    pub start: SystemTime,
    pub rate: f64,
    pub warmup: u64,
    pub seconds: u64,
    pub surges: Vec<Surge>,
}

#[derive(Serialize, Deserialize)]
pub enum Reply {
    Connected,
    /// One for each of [`Schedule::load_seconds`].
    Second(Second),
    Finished(BTreeMap<String, SiteTally>),
    Failed(String),
}

impl Schedule {
    /// The load goes on after the window, so that its last transactions do not meet an idle server.
    const DRAIN_SECONDS: u64 = 3;

    pub fn load_seconds(&self) -> u64 {
        self.warmup + self.seconds + Self::DRAIN_SECONDS
    }

    pub fn until_start(&self) -> Duration {
        self.start.duration_since(SystemTime::now()).unwrap_or_default()
    }
}

pub async fn send(pipe: &mut (impl AsyncWrite + Unpin), message: &impl Serialize) -> Result<()> {
    let mut line = serde_json::to_vec(message)?;
    line.push(b'\n');
    pipe.write_all(&line).await?;
    Ok(pipe.flush().await?)
}

pub async fn receive<T: DeserializeOwned>(pipe: &mut (impl AsyncBufRead + Unpin)) -> Result<T> {
    let mut line = String::new();
    pipe.read_line(&mut line).await?;
    serde_json::from_str(&line).context("the other process ended")
}
