//! A lost site's last writes, as it stored them, for the copies that end before its continuous backup does.
//!
//! They are extracted before the site is removed, when it is known only roughly where the copies end. The gathering fixes that
//! exactly. Each line of a file has a position, a key and, unless the row was deleted, a value.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail};
use tidemark_archive::Inventory;
use tidemark_base::{Fragment, LayoutId, OwnerId, Placement, Position, SiteId};
use tidemark_harness::{Failure, Writer};
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tokio::runtime::Runtime;

use super::manifest::array;
use super::restore::Cluster;

const BATCH_BYTES: usize = 256 << 10;
const UNDEFINED_TABLE: &str = "42P01";

/// The rows of tables that one site has written between two positions.
pub struct LastWrites<'a> {
    pub placement: &'a Placement,
    pub site: SiteId,
    pub between: (Position, Position),
}

impl LastWrites<'_> {
    pub fn fragments(&self, inventory: &Inventory) -> anyhow::Result<BTreeSet<Fragment>> {
        let mut fragments = BTreeSet::new();
        self.each(inventory, |key, _, _| fragments.extend([Fragment::of(key)]))?;
        Ok(fragments)
    }

    pub fn save(&self, inventory: &Inventory, path: &Path) -> anyhow::Result<()> {
        let (mut file, mut written) = (BufWriter::new(File::create(path)?), Ok(()));
        self.each(inventory, |key, position, value| {
            let value = value.map(|it| format!(" {}", hex::encode(it))).unwrap_or_default();
            if written.is_ok() {
                written = writeln!(file, "{position} {}{value}", hex::encode(key));
            }
        })?;
        written.and_then(|()| file.flush()).with_context(|| format!("cannot write {}", path.display()))
    }

    fn each(&self, inventory: &Inventory, mut found: impl FnMut(&[u8], Position, Option<&[u8]>)) -> anyhow::Result<()> {
        if self.between.0 >= self.between.1 {
            return Ok(());
        }
        inventory.versions_between(self.placement.site_name(self.site), self.between, |key, position, value| {
            let table = Fragment::of(key).table;
            if table.layout >= LayoutId::PRIVATE
                && !table.is_index()
                && self.placement.is_committer(self.site, position)
            {
                found(key, position, value);
            }
        })
    }
}

/// What has become of the rows that the gathered copies lacked.
#[derive(Default)]
pub struct Restored {
    pub loaded: u64,
    /// Those that this run has left as an administrator had mended them.
    pub mended: u64,
    /// How many belong to a table that has been dropped or rewritten since.
    pub stranded: BTreeMap<(LayoutId, OwnerId), u64>,
}

/// Sends the last version of each row in any of the files, if the gathered copies lack it and no earlier run has sent it.
pub fn restore(paths: &[PathBuf], placement: &Placement, cluster: &Cluster) -> anyhow::Result<Restored> {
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
    let (runtime, mut batches, mut restored) = (Runtime::new()?, BTreeMap::new(), Restored::default());
    let mut send = |fragment: Fragment, rows: Vec<[String; 3]>| {
        let (part, count, mut mended) = (fragment.placed_as(), rows.len() as u64, 0);
        let site = *placement.writers(part.1).first().context("some rows have no writer")?;
        let arrays = [0, 1, 2].map(|column| array(rows.iter().map(|row| row[column].clone()), "bytea")).join(", ");
        let statement = format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT tidemark.restore_writes({arrays})");
        let id = cluster.progress.request_id(&statement);
        if !cluster.progress.is_done(&id) {
            let mut writer = Writer::new(cluster.endpoints.direct(placement.site_name(site))?, 0);
            let answer = match runtime.block_on(writer.call(&id, &statement)) {
                Err(Failure::Error { code, .. }) if code == UNDEFINED_TABLE => {
                    *restored.stranded.entry(part).or_default() += count;
                    return Ok(());
                }
                answer => answer?.rows,
            };
            mended = answer.first().and_then(|row| row.first()?.as_ref()?.parse::<u64>().ok()).unwrap_or_default();
            cluster.progress.note_done(&id)?;
        }
        restored.loaded += count - mended;
        restored.mended += mended;
        anyhow::Ok(())
    };
    read(paths, |key, position, value| {
        if last.get(&key) != Some(&position) || !is_lacking(&key, position) {
            return Ok(());
        }
        let fragment = Fragment::of(&key);
        let (rows, bytes): &mut (Vec<_>, usize) = batches.entry(fragment).or_default();
        let bytea = |digits: &str| format!("'\\x{digits}'");
        let row =
            [bytea(&hex::encode(key)), value.map_or("NULL".into(), bytea), bytea(&hex::encode(position.to_bytes()))];
        *bytes += row.iter().map(String::len).sum::<usize>();
        rows.push(row);
        if *bytes >= BATCH_BYTES {
            send(fragment, batches.remove(&fragment).unwrap_or_default().0)?;
        }
        Ok(())
    })?;
    batches.into_iter().try_for_each(|(fragment, (rows, _))| send(fragment, rows))?;
    Ok(restored)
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
