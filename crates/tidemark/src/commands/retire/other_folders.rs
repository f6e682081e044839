//! Keeps a second operator's folder from loading a lost site's rows again, which would undo an administrator's deletions.
//!
//! Only the first one's progress says what has been loaded. But a load leaves two traces in the cluster: it raises the table's versions,
//! and it writes rows that began empty.

use std::fs::File;

use anyhow::{Context, ensure};
use tidemark_base::Position;
use tidemark_harness::Writer;
use tidemark_sql::literal;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tokio::runtime::Runtime;

use super::backups::GIVE_UP;
use super::from_backup::{Backup, Target, is_named, is_same};
use super::lost_heirs::LostHeirs;
use crate::commands::backup::manifest::{Manifest, State};
use crate::commands::backup::{SCHEMA_QUERY, STATE_QUERY};

const CHANGES_ARE_GONE: &str = "55T04";

impl Backup {
    /// Fails if some rows seem to have been loaded from another folder. Otherwise it notes that this one loads them.
    pub(super) fn begin_loading(&self, to: &Target) -> anyhow::Result<()> {
        for (place, gathered) in to.gathered.iter().enumerate() {
            let (first, mark) = (gathered.first(), to.file(gathered.first(), "loading"));
            if !mark.exists() && !to.progress_file(first, None).exists() {
                ensure!(
                    !Runtime::new()?.block_on(self.seems_loaded(to, place))?,
                    "nothing is loaded, since rows of {} may have been loaded from another folder, and mended since. Use that folder, \
                     or copy its files retire-* to this one. If that run had loaded all, you can give {GIVE_UP} and no --backup instead. To load \
                     them afresh, delete them at the heir after `SET {USE_UNACCEPTED_ROWS} = on`, and make the empty file {}",
                    to.placement.site_name(first),
                    mark.display()
                );
            }
            File::create(&mark).with_context(|| format!("cannot write {}", mark.display()))?;
        }
        Ok(())
    }

    async fn seems_loaded(&self, to: &Target, place: usize) -> anyhow::Result<bool> {
        let (endpoints, first) = (to.folder.endpoints()?, to.gathered[place].first());
        let mut admin = Writer::new(endpoints.direct(&to.survivors.admin_sites[0])?, 0);
        let mut present = Manifest::new(String::new(), admin.read(SCHEMA_QUERY).await?.rows)?;
        present.add_shared_state(&State(admin.read(STATE_QUERY).await?.rows))?;
        for (round, wanted) in LostHeirs::new(to, self, place)?.wanted() {
            for (name, owner) in wanted {
                let Some(now) = present.tables.iter().find(|it| is_named(&it.name, &name)) else { continue };
                let mut saved = self.of(first).manifest.tables.iter();
                let saved = saved.find(|it| is_same(it, now) || self.trusts_names && it.name == now.name);
                if saved.is_none_or(|it| it.version_base == now.version_base) {
                    continue;
                }
                // What a lost heir had written comes only with its continuous backup.
                if round.is_some() && self.url.is_some() && self.earlier.contains_key(&first) {
                    return Ok(true);
                }
                let mut heir = Writer::new(endpoints.direct(&to.survivors.writers(&owner)[0])?, 0);
                let query = format!("SELECT tidemark.feed_cursor({}, {})", literal(&name), literal(&owner));
                let is_unwritten = match heir.read(&query).await {
                    Err(failure) if failure.code() == CHANGES_ARE_GONE => false,
                    cursor => cursor?.value().is_some_and(|it| it.contains(&Position::MIN.to_string())),
                };
                if !is_unwritten {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}
