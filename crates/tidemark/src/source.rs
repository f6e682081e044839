//! A file that the user gave, or one that is built in, with the name to blame for its errors.

use std::path::Path;

use anyhow::{Context, anyhow};
use tidemark_plan::Cluster;

pub struct Source {
    pub name: String,
    pub text: String,
}

impl Source {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { name: path.display().to_string(), text })
    }

    pub fn freight_cluster() -> Self {
        let text = include_str!("../../../workloads/freight/cluster.toml");
        Self { name: "the built-in freight cluster".into(), text: text.into() }
    }

    pub fn freight_schema() -> Self {
        let text = include_str!("../../../workloads/freight/schema.sql");
        Self { name: "the built-in freight schema".into(), text: text.into() }
    }

    pub fn cluster(&self) -> anyhow::Result<Cluster> {
        Cluster::parse(&self.text).map_err(|error| self.error_at(error.line, &error.message))
    }

    /// An error that quotes a line, counted from 1.
    pub fn error_at(&self, line: usize, message: &str) -> anyhow::Error {
        let quoted: String = self.text.lines().nth(line - 1).unwrap_or_default().chars().take(200).collect();
        anyhow!("{}, line {line}: {message}\n{line:5} | {quoted}", self.name)
    }
}
