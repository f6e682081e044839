//! Runs `tidemark page` until it is dropped.

use std::io::{BufRead, BufReader};
use std::process::{Child, Stdio};

use super::Cluster;

pub struct Page {
    process: Child,
    pub address: String,
    pub key: String,
}

impl Page {
    pub fn start(cluster: &Cluster, options: &str) -> Self {
        let mut process = cluster.command(&format!("page {options}")).stdout(Stdio::piped()).spawn().unwrap();
        let line = BufReader::new(process.stdout.take().unwrap()).lines().next().unwrap().unwrap();
        let (address, key) = line.strip_prefix("http://").unwrap().split_once("/#key=").unwrap();
        Self { process, address: address.into(), key: key.into() }
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
