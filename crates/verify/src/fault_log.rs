//! Faults that somebody else made, such as a cut cable, as they wrote them down.
//!
//! A log has one line of JSON for each [`Entry`]. What it does not cover is neither calm nor a fault, so the edges of
//! a fault, whose times are never known exactly, can be left out. It excuses no lost write and no wrong answer.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::record::{Faults, Layout, NodeIndex, Phase, SECOND, Time};

/// A time throughout which the same faults were surely in force. Its lists are those of [`Faults`], by name.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Entry {
    /// Unix times, in seconds.
    from: f64,
    to: f64,
    /// Empty when all was well.
    #[serde(default)]
    name: String,
    #[serde(default)]
    down: Vec<String>,
    #[serde(default)]
    returning: Vec<String>,
    #[serde(default)]
    cut_off: Vec<String>,
}

pub fn read(path: &Path, layout: &Layout) -> Result<Vec<Phase>> {
    let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = text.lines().enumerate().filter(|(_, line)| !line.trim().is_empty());
    lines
        .map(|(index, line)| parse(line, layout).with_context(|| format!("{}, line {}", path.display(), index + 1)))
        .collect()
}

fn parse(line: &str, layout: &Layout) -> Result<Phase> {
    let entry: Entry = serde_json::from_str(line)?;
    ensure!(entry.from < entry.to, "it does not end after it begins");
    ensure!(entry.to > layout.began, "it ends before the record begins, at {:.0}", layout.began);
    let time = |unix: f64| ((unix - layout.began) * SECOND as f64) as Time;
    let faults = Faults {
        down: nodes(&entry.down, layout)?,
        returning: nodes(&entry.returning, layout)?,
        cut_off: nodes(&entry.cut_off, layout)?,
        slow: None,
    };
    Ok(Phase { start: time(entry.from), end: time(entry.to), name: entry.name, faults })
}

/// A site's name stands for all its nodes.
fn nodes(names: &[String], layout: &Layout) -> Result<BTreeSet<NodeIndex>> {
    let mut found = BTreeSet::new();
    for name in names {
        match layout.sites.iter().position(|site| site == name) {
            Some(site) => found.extend(layout.nodes_of(site)),
            None => {
                let node = layout.nodes.iter().position(|node| node.name == *name);
                found.insert(node.with_context(|| format!("no site or node is named {name}"))?);
            }
        }
    }
    Ok(found)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Node;

    #[test]
    fn an_entry_becomes_a_phase_on_the_clock_of_the_record() {
        let nodes = [("A-1", 0), ("B-1", 1), ("B-2", 1)].map(|(name, site)| Node { name: name.into(), site });
        let layout =
            Layout { began: 1000.0, sites: vec!["A".into(), "B".into()], nodes: nodes.into(), ..Layout::default() };
        let phase = parse(r#"{"from": 990, "to": 1002.5, "down": ["A-1"], "cut_off": ["B"]}"#, &layout).unwrap();
        assert_eq!((phase.start, phase.end), (0, 2_500_000));
        assert_eq!((phase.faults.down, phase.faults.cut_off), ([0].into(), [1, 2].into()));
        for wrong in [
            r#"{"from": 1001, "to": 1002, "down": ["C"]}"#,
            r#"{"from": 1001, "to": 1002, "paused": ["A"]}"#,
            r#"{"from": 1002, "to": 1001}"#,
            r#"{"from": 1, "to": 2}"#,
        ] {
            assert!(parse(wrong, &layout).is_err(), "{wrong}");
        }
    }
}
