//! A lost site's last writes, as it stored them, for the copies that end before its continuous backup does.
//!
//! They are extracted before the site is removed, when it is known only roughly where the copies end. The gathering fixes that
//! exactly. Each line of a file has a position, a key and, unless the row was deleted, a value.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, bail};
use tidemark_archive::Inventory;
use tidemark_base::{Fragment, LayoutId, Placement, Position, SiteId};
use tidemark_harness::Writer;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tokio::runtime::Runtime;

use super::manifest::array;
use super::restore::Cluster;

const BATCH_BYTES: usize = 256 << 10;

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

/// Sends those in the file that the gathered copies lack, unless an earlier run has. Returns how many those are.
pub fn restore(path: &Path, placement: &Placement, cluster: &Cluster) -> anyhow::Result<u64> {
    let (runtime, mut batches, mut count) = (Runtime::new()?, BTreeMap::new(), 0);
    let send = |site: SiteId, rows: BTreeMap<String, String>, count: u64| {
        let (keys, values) = (array(rows.keys().cloned(), "bytea"), array(rows.into_values(), "bytea"));
        let statement =
            format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT tidemark.restore_writes({keys}, {values})");
        let id = cluster.progress.request_id(&format!("{count} {statement}"));
        if !cluster.progress.is_done(&id) {
            let mut writer = Writer::new(cluster.endpoints.direct(placement.site_name(site))?, 0);
            runtime.block_on(writer.write(&id, &statement, &[]))?;
            cluster.progress.note_done(&id)?;
        }
        anyhow::Ok(())
    };
    for line in BufReader::new(File::open(path)?).lines() {
        let line = line?;
        let words = Vec::from_iter(line.split(' '));
        let [position, key, value @ ..] = &words[..] else { bail!("{} is malformed", path.display()) };
        let (position, part) = (position.parse()?, Fragment::of(&hex::decode(key)?).placed_as());
        let cut = placement.cut(placement.committer(position), part);
        if cut.is_none_or(|it| it.covers(position)) || !placement.can_be_continued(part) {
            continue;
        }
        let site = *placement.writers(part.1).first().context("some rows have no writer")?;
        let (rows, bytes): &mut (BTreeMap<_, _>, usize) = batches.entry(site).or_default();
        let bytea = |digits: &&str| format!("'\\x{digits}'");
        rows.insert(bytea(key), value.first().map_or("NULL".into(), bytea));
        (*bytes, count) = (*bytes + line.len(), count + 1);
        if *bytes >= BATCH_BYTES {
            send(site, batches.remove(&site).unwrap_or_default().0, count)?;
        }
    }
    batches.into_iter().try_for_each(|(site, (rows, _))| send(site, rows, count))?;
    Ok(count)
}
