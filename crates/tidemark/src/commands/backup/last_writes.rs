//! A lost site's last writes, as it stored them, for the copies that end before its continuous backup does.
//!
//! They are extracted before the site is removed, when it is known only roughly where the copies end. The gathering fixes that
//! exactly. Each line of a file has a position, a key and, unless the row was deleted, a value.
//!
//! If the backup has a gap after the copies' end, or has been pruned, the writes begin with a base. That has no deletions, so the
//! file has all its other keys too, at the lowest position. A row of the copy that is not among them has been deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail};
use serde::{Deserialize, Serialize};
use tidemark_archive::Inventory;
use tidemark_base::{Fragment, LayoutId, OwnerId, Placement, Position, SiteId, encoding};
use tidemark_core::archive::Coverage;
use tidemark_harness::{Failure, Writer};
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tidemark_value::VALUE_BYTES_MAX;
use tokio::runtime::Runtime;

use super::manifest::array;
use super::restore::Cluster;
use crate::commands::load::Part;

const BATCH_BYTES: usize = 256 << 10;
const UNDEFINED_TABLE: &str = "42P01";

/// The rows of tables that one site has written between two positions.
pub struct LastWrites<'a> {
    pub placement: &'a Placement,
    pub site: SiteId,
    pub between: (Position, Position),
}

/// The base with which a site's last writes begin, if they do.
#[derive(Serialize, Deserialize)]
pub struct Gap {
    site: u16,
    end: String,
    /// By owner: how far it has the other sites' writes.
    heard: BTreeMap<u16, String>,
}

impl LastWrites<'_> {
    /// The parts that the site may have written after their copies' ends, which `ends_of` gives by lane. Each is with a position
    /// through which its copy lacks nothing.
    pub fn beyond(
        &self,
        inventory: &Inventory,
        parts: impl Iterator<Item = (LayoutId, OwnerId)>,
        ends_of: impl Fn((LayoutId, OwnerId)) -> [Position; 2],
    ) -> anyhow::Result<BTreeMap<(LayoutId, OwnerId), Position>> {
        let mut ahead = BTreeMap::new();
        let mut add =
            |part, whole: Position| _ = ahead.entry(part).and_modify(|it| *it = whole.min(*it)).or_insert(whole);
        let base = self.each(inventory, |key, at, _| {
            let part = Fragment::of(key).placed_as();
            if at > ends_of(part)[at.lane() as usize].max(self.between.0) {
                add(part, Position::end_of(at.tick - Duration::from_micros(1)));
            }
        })?;
        for (part, base) in parts.filter_map(|part| Some((part, base.as_ref()?))) {
            let end = ends_of(part).into_iter().fold(Position::MAX, Position::min).max(self.between.0);
            if base.position > end {
                add(part, end);
            }
        }
        Ok(ahead)
    }

    /// Returns the position after which the file has every write.
    pub fn save(&self, inventory: &Inventory, path: &Path) -> anyhow::Result<(Position, Option<Gap>)> {
        let (mut file, mut written) = (BufWriter::new(File::create(path)?), Ok(()));
        let base = self.each(inventory, |key, position, value| {
            let value = value.map(|it| format!(" {}", hex::encode(it))).unwrap_or_default();
            if written.is_ok() {
                written = writeln!(file, "{position} {}{value}", hex::encode(key));
            }
        })?;
        written.and_then(|()| file.flush()).with_context(|| format!("cannot write {}", path.display()))?;
        let Some(Coverage { position, owners, .. }) = base else { return Ok((self.between.0, None)) };
        let heard = owners.iter().map(|(owner, heard)| (owner.0, heard.to_string())).collect();
        Ok((position, Some(Gap { site: self.site.0, end: position.to_string(), heard })))
    }

    fn each(
        &self,
        inventory: &Inventory,
        mut found: impl FnMut(&[u8], Position, Option<&[u8]>),
    ) -> anyhow::Result<Option<Coverage>> {
        if self.between.0 >= self.between.1 {
            return Ok(None);
        }
        inventory.versions_between(self.placement.site_name(self.site), self.between, |key, position, value| {
            let table = Fragment::of(key).table;
            if table.layout < LayoutId::PRIVATE || table.is_index() || table == tidemark_base::TableId::NOTIFICATIONS {
                return;
            }
            if position > self.between.0 && self.placement.is_committer(self.site, position) {
                found(key, position, value);
            } else if value.is_some() {
                found(key, Position::MIN, None);
            }
        })
    }
}

/// What has become of the rows that the gathered copies lacked.
#[derive(Default)]
pub struct Restored {
    pub loaded: u64,
    /// Those that are left as an administrator had mended them.
    pub mended: u64,
    /// Those of a table that has been dropped or rewritten since.
    pub stranded: u64,
    /// The transactions that wrote a row of either kind.
    pub torn: BTreeSet<Position>,
}

/// A key, a position and a value in hexadecimal.
type Version = (Vec<u8>, Position, Option<String>);

/// Sends the last version of each row in any of the files, if the gathered copies lack it and no earlier run has sent it.
/// What went to an heir that has been lost since counts only if it is among the `saved_jobs`.
pub fn restore(
    paths: &[PathBuf],
    gaps: &[Gap],
    saved_jobs: &BTreeSet<&str>,
    placement: &Placement,
    cluster: &Cluster,
) -> anyhow::Result<Restored> {
    let is_lacking = |key: &[u8], position| {
        let cut = placement.cut(placement.committer(position), Fragment::of(key).placed_as());
        cut.is_some_and(|it| !it.covers(position))
    };
    // Each row is sent only once, or its earlier version would be taken for a mend. A version that the copy has counts too, since
    // it may be one member's deletion of what another had written.
    let mut last = BTreeMap::new();
    read(paths, |key, position, _| {
        if placement.can_be_continued(Fragment::of(&key).placed_as()) {
            last.entry(key).and_modify(|it| *it = position.max(*it)).or_insert(position);
        }
        Ok(())
    })?;
    let (batches, left_out, restored) = Default::default();
    let mut sender = Sender { placement, cluster, saved_jobs, runtime: Runtime::new()?, batches, left_out, restored };
    read(paths, |key, position, value| match last.get(&key) == Some(&position) && is_lacking(&key, position) {
        true => sender.add((key, position, value.map(str::to_owned))),
        false => Ok(()),
    })?;
    sender.flush()?;
    gaps.iter().try_for_each(|gap| sender.delete_within(gap, |key| last.contains_key(key)))?;
    let Sender { left_out, mut restored, .. } = sender;
    read(if left_out.is_empty() { &[] } else { paths }, |key, position, _| {
        restored.torn.extend((left_out.contains(&key) && is_lacking(&key, position)).then_some(position));
        Ok(())
    })?;
    Ok(restored)
}

struct Sender<'a> {
    placement: &'a Placement,
    cluster: &'a Cluster,
    saved_jobs: &'a BTreeSet<&'a str>,
    runtime: Runtime,
    /// Each with its size.
    batches: BTreeMap<Fragment, (Vec<Version>, usize)>,
    left_out: BTreeSet<Vec<u8>>,
    restored: Restored,
}

impl Sender<'_> {
    fn add(&mut self, version: Version) -> anyhow::Result<()> {
        let fragment = Fragment::of(&version.0);
        let (rows, bytes) = self.batches.entry(fragment).or_default();
        *bytes += 2 * (version.0.len() + Position::BYTES) + version.2.as_ref().map_or(0, String::len);
        rows.push(version);
        if *bytes < BATCH_BYTES {
            return Ok(());
        }
        let rows = self.batches.remove(&fragment).unwrap_or_default().0;
        self.send(fragment, rows)
    }

    fn flush(&mut self) -> anyhow::Result<()> {
        std::mem::take(&mut self.batches).into_iter().try_for_each(|(fragment, (rows, _))| self.send(fragment, rows))
    }

    fn writer_at(&self, site: SiteId) -> anyhow::Result<Writer> {
        Ok(Writer::new(self.cluster.endpoints.direct(self.placement.site_name(site))?, 0))
    }

    /// Only the last of the `rows` can be long. That goes in binary, or it might not fit in a statement.
    fn send(&mut self, fragment: Fragment, mut rows: Vec<Version>) -> anyhow::Result<()> {
        let long = rows.last_mut().and_then(|it| it.2.as_mut()).filter(|it| it.len() >= BATCH_BYTES);
        let long = hex::decode(long.map(std::mem::take).unwrap_or_default())?;
        let column = |of: fn(&Version) -> Option<String>| {
            array(rows.iter().map(|row| of(row).map_or("NULL".into(), |digits| format!("'\\x{digits}'"))), "bytea")
        };
        let query = format!(
            "SELECT tidemark.restore_writes({}, {}, {}, $1::bytea, $2::bytea, $3::bytea)",
            column(|it| Some(hex::encode(&it.0))),
            column(|it| it.2.clone()),
            column(|it| Some(hex::encode(it.1.to_bytes())))
        );
        let site = *self.placement.writers(fragment.owner).first().context("some rows have no writer")?;
        let (progress, part) = (&self.cluster.progress, Part::whole(&query, self.placement.site_name(site)));
        let (id, mut kept) = (progress.request_id_of(&part), Vec::new());
        let has_run = |site| progress.part(&part.job, self.placement.site_name(site), &part.rows).is_some();
        if !self.placement.sites().any(has_run) && !self.saved_jobs.contains(&*part.job) {
            let (mut writer, setting) = (self.writer_at(site)?, format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on"));
            let pieces = [0, 1, 2].map(|index| long.chunks(VALUE_BYTES_MAX).nth(index).unwrap_or_default());
            kept = match self.runtime.block_on(writer.call_with(&id, (&setting, &query), &pieces)) {
                Err(Failure::Error { code, .. }) if code == UNDEFINED_TABLE => {
                    self.restored.stranded += rows.len() as u64;
                    self.left_out.extend(rows.into_iter().map(|it| it.0));
                    return Ok(());
                }
                answer => bytea(answer?.value())?,
            };
            // Otherwise a later run must hear that answer again.
            if !kept.contains(&1) {
                progress.note_part(&part)?;
            }
        }
        for (index, (key, ..)) in rows.into_iter().enumerate() {
            if kept.get(index) == Some(&1) {
                self.restored.mended += 1;
                self.left_out.insert(key);
            } else {
                self.restored.loaded += 1;
            }
        }
        Ok(())
    }

    /// Deletes the rows that the lost site had had before the end of the `gap`, unless it has saved them.
    fn delete_within(&mut self, gap: &Gap, is_saved: impl Fn(&[u8]) -> bool) -> anyhow::Result<()> {
        let (placement, end) = (self.placement, gap.end.parse()?);
        let owners = placement.owners().filter(|owner| gap.heard.contains_key(&owner.0));
        for &site in BTreeSet::from_iter(owners.filter_map(|owner| placement.writers(owner).first())) {
            let (mut writer, mut after) = (self.writer_at(site)?, Some(String::new()));
            while let Some(digits) = after {
                let query =
                    format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT tidemark.gathered_keys('\\x{digits}')");
                let keys: Vec<(Vec<u8>, Position)> =
                    encoding::decode(&bytea(self.runtime.block_on(writer.read(&query))?.value())?)?;
                after = keys.last().map(|(key, _)| hex::encode(key));
                for (key, position) in keys.into_iter().filter(|(key, _)| !is_saved(key)) {
                    let Some(heard) = gap.heard.get(&Fragment::of(&key).owner.0) else { continue };
                    let is_own = placement.is_committer(SiteId(gap.site), position);
                    if position <= if is_own { end } else { heard.parse()? } {
                        self.add((key, end, None))?;
                    }
                }
            }
        }
        self.flush()
    }
}

fn bytea(text: Option<&str>) -> anyhow::Result<Vec<u8>> {
    text.and_then(|it| hex::decode(it.strip_prefix("\\x")?).ok()).context("the answer came in an unknown form")
}

/// Shows each line's key, position and value. The value stays in hexadecimal.
fn read(
    paths: &[PathBuf],
    mut found: impl FnMut(Vec<u8>, Position, Option<&str>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    for path in paths {
        for line in BufReader::new(File::open(path)?).lines() {
            let line = line?;
            let words = Vec::from_iter(line.split(' '));
            let [position, key, value @ ..] = &words[..] else { bail!("{} is malformed", path.display()) };
            found(hex::decode(key)?, position.parse()?, value.first().copied())?;
        }
    }
    Ok(())
}
