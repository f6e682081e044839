//! Reads and writes `[backup]`, and the note of where a restored cluster began.

use std::fmt::{self, Formatter};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_base::BackupSettings;
use toml::Value;

const UNITS: [(&str, u64); 5] = [("d", 86_400_000), ("h", 3_600_000), ("min", 60_000), ("s", 1000), ("ms", 1)];
const TIMES: std::ops::RangeInclusive<u64> = 100..=36_500 * UNITS[0].1;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BackupSection {
    to: String,
    key_file: Option<String>,
    every: Option<String>,
    base_every: Option<String>,
    keep: Option<String>,
}

/// What the first data of every node of a cluster is made from. `tidemark restore` records it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Restored {
    /// The id of the cluster that was saved.
    pub history: String,
    pub position: String,
    /// Whether that stands for a time, after which some commits below it were made.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_time: bool,
    /// How many clusters had saved to the same place, any of which may have shown versions to clients.
    pub generation: u16,
    /// Microseconds from the backup's beginning to this restore. An earlier restore that has saved nothing there has fewer.
    #[serde(default)]
    pub age: u64,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub without: Vec<String>,
    /// The last objects that are read for what sequences gave after the position. The old cluster may have saved more since.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ends: Vec<String>,
}

impl BackupSection {
    pub(crate) fn read(&self) -> Result<BackupSettings, String> {
        let has_bucket =
            self.to.strip_prefix("s3://").is_some_and(|rest| rest.starts_with(|it: char| it.is_alphanumeric()));
        if !has_bucket && !self.to.starts_with("file:///") || has_bucket && self.to.contains(['@', '?']) {
            return Err("`to` must be like \"file:///var/backups\" or \"s3://bucket/folder\"".into());
        }
        if self.key_file.as_ref().is_some_and(|path| !path.starts_with('/')) {
            return Err("`key_file` must be a whole path, from /".into());
        }
        let time = |key: &str, given: &Option<String>, default| {
            read_time(given.as_deref().unwrap_or(default))
                .ok_or_else(|| format!("`{key}` must be a time from \"100ms\" to \"36500d\", in ms, s, min, h or d"))
        };
        Ok(BackupSettings {
            to: self.to.clone(),
            key_file: self.key_file.clone(),
            every: time("every", &self.every, "1s")?,
            base_every: time("base_every", &self.base_every, "1d")?,
            keep: time("keep", &self.keep, "7d")?,
        })
    }
}

pub(crate) fn write(out: &mut Formatter<'_>, settings: &BackupSettings) -> fmt::Result {
    let BackupSettings { to, key_file, every, base_every, keep } = settings;
    writeln!(out, "\n[backup]\nto = {}", Value::from(to.as_str()))?;
    key_file.iter().try_for_each(|path| writeln!(out, "key_file = {}", Value::from(path.as_str())))?;
    for (key, time) in [("every", every), ("base_every", base_every), ("keep", keep)] {
        let millis = time.as_millis() as u64;
        let (unit, size) = UNITS.into_iter().find(|&(_, size)| millis.is_multiple_of(size)).expect("1 divides all");
        writeln!(out, "{key} = \"{}{unit}\"", millis / size)?;
    }
    Ok(())
}

pub(crate) fn read_time(text: &str) -> Option<Duration> {
    let (number, unit) = text.split_at(text.find(|it: char| !it.is_ascii_digit())?);
    let (_, size) = UNITS.into_iter().find(|&(name, _)| name == unit.trim())?;
    number.parse::<u64>().ok()?.checked_mul(size).filter(|it| TIMES.contains(it)).map(Duration::from_millis)
}

#[cfg(test)]
mod tests {
    use crate::Cluster;

    #[test]
    fn the_section_is_written_back_and_mistakes_are_named() {
        let parse = |lines: &str| Cluster::parse(&format!("[sites]\nA = 1\n[backup]\n{lines}"));
        let cluster = parse("to = 's3://b/c'\nkeep = '90min'\nevery = '250ms'\nkey_file = '/k'").unwrap();
        assert_eq!(cluster.settings.backup.as_ref().unwrap().keep.as_secs(), 5400);
        assert_eq!(Cluster::parse(&cluster.to_toml()).unwrap(), cluster);
        for (lines, word) in [
            ("to = 'backups'", "`to`"),
            ("to = 's3://me:secret@b'", "`to`"),
            ("keep = '1d'", "`to`"),
            ("to = 'file:///b'\nkeep = '7'", "`keep`"),
            ("to = 'file:///b'\nevery = '0s'", "`every`"),
            ("to = 'file:///b'\nkey_file = 'k'", "`key_file`"),
        ] {
            assert!(parse(lines).unwrap_err().message.contains(word), "{lines}");
        }
    }
}
