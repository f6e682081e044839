//! Loads from a backup the rows of a lost site that no other site had a copy of. Writers are still kept from them meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use tidemark_base::{Fragment, LayoutId, Lineage, OwnerId, Placement, SiteId};
use tidemark_harness::Topology;
use tidemark_sql::setting::{TRUST_EXISTING_ROWS, USE_UNACCEPTED_ROWS};
use tidemark_sql::{ConstraintParts, qualified_name, written_name};

use super::backups::GIVE_UP;
use super::gathered::Gathered;
use super::lost_heirs::{LostHeirs, Round, Sieve};
use crate::commands::backup::last_writes::{self, Restored};
use crate::commands::backup::manifest::{Manifest, Table};
use crate::commands::backup::restore::Cluster;
use crate::commands::backup::schema::Destination;
use crate::commands::load::{CannotResume, Loaded, Progress, digest_of};
use crate::local::Folder;
use crate::output::{note, say};

pub struct Backup {
    pub(super) path: PathBuf,
    pub(super) manifest: Manifest,
    /// Whether the operator has said that a table which is not recognised is the one with its name.
    pub(super) trusts_names: bool,
    /// That of the continuous backup from which it was extracted.
    pub(super) url: Option<String>,
    /// What there is of the sites whose rows were gathered before a further loss, by the first of each gathering.
    pub earlier: BTreeMap<SiteId, Backup>,
}

/// The cluster that a backup is loaded into.
pub struct Target {
    pub folder: Folder,
    pub survivors: Topology,
    /// It has a loss.
    pub placement: Placement,
    /// The latest first.
    pub gathered: Vec<Gathered>,
    pub gives_up_saved_writes: bool,
    /// Of the tables that exist, and of those that have one.
    pub layouts: BTreeMap<String, LayoutId>,
    pub homes: BTreeMap<String, String>,
}

/// Tables, each with an owner.
type Wanted = Vec<(String, String)>;

impl Target {
    pub fn progress_file(&self, site: SiteId, round: Round) -> PathBuf {
        let after = round.map(|heir| format!("after-{}.", self.placement.site_name(heir))).unwrap_or_default();
        self.file(site, &format!("{after}progress"))
    }

    pub fn file(&self, site: SiteId, extension: &str) -> PathBuf {
        self.folder.endpoints_file().with_file_name(format!("retire-{}.{extension}", self.placement.site_name(site)))
    }

    pub fn cluster(&self, progress: Progress) -> anyhow::Result<Cluster> {
        Cluster::new(self.folder.endpoints()?, self.survivors.clone(), progress)
    }
}

impl Backup {
    pub fn open<'a>(path: &Path, sites: impl Iterator<Item = &'a String>, trusts_names: bool) -> anyhow::Result<Self> {
        let manifest =
            Manifest::verify(path).with_context(|| format!("{} is damaged or unfinished", path.display()))?;
        for site in sites {
            ensure!(!manifest.lacking.contains(site), "{} was made without the rows of {site}", path.display());
        }
        Ok(Self { path: path.into(), manifest, trusts_names, url: None, earlier: BTreeMap::new() })
    }

    /// Sites and tables are matched by name, and a test cluster has the same names as the real one.
    pub fn require_same_cluster(&self, folder: &Folder) -> anyhow::Result<()> {
        let ids = self.manifest.cluster.clone().zip(folder.cluster_id()?);
        ensure!(
            ids.is_none_or(|(saved, own)| saved == own),
            "{} is a backup of another cluster. If this one was restored from that one, add --other-cluster",
            self.path.display()
        );
        Ok(())
    }

    /// The position as of which it has the rows of `owner` in `table`, if it has them.
    pub fn position_of(&self, table: &str, owner: &str) -> Option<&str> {
        let has_table = self.manifest.tables.iter().any(|it| is_named(&it.name, table));
        let position = self.manifest.ends.get(owner).unwrap_or(&self.manifest.position);
        (has_table && !self.manifest.lacking.contains(owner)).then_some(position)
    }

    /// A backup that an heir has made has such rows only as far as they had been loaded.
    pub fn has_unaccepted_rows_of(&self, owner: &str) -> bool {
        self.manifest.incomplete.contains(owner) && !self.manifest.lacking.contains(owner)
    }

    pub fn has_accepted_rows_of(&self, owner: &str) -> bool {
        !self.manifest.incomplete.contains(owner) && !self.manifest.lacking.contains(owner)
    }

    /// A `restore` command for each table of a continuous backup whose gathered copy is incomplete, and cannot be continued.
    pub fn uncontinued(&self, to: &Target) -> anyhow::Result<BTreeSet<String>> {
        let (placement, mut commands) = (&to.placement, BTreeSet::new());
        for gathered in &to.gathered {
            let Self { url: Some(url), manifest, .. } = self.of(gathered.first()) else { continue };
            for (owner, (table, &layout)) in
                gathered.owners().into_iter().flat_map(|it| to.layouts.iter().map(move |t| (it, t)))
            {
                let (part, name) = ((layout, owner), placement.owner_name(owner));
                let key = placement.key_of(Fragment::any_of(part));
                let is_behind = |&site: &SiteId| {
                    placement.cut(site, key).is_some_and(|it| it.has_copy && !it.covers(tidemark_base::Position::MAX))
                };
                if gathered.sites().iter().any(is_behind)
                    && !placement.can_be_continued(key)
                    && to.homes.get(table).is_none_or(|home| home == name)
                    && let Some(saved) = manifest.tables.iter().find(|it| is_named(&it.name, table))
                {
                    let until = manifest.ends.get(name).unwrap_or(&manifest.position);
                    let (old, new) =
                        (saved.name.replace('\'', "'\\''"), format!("saved_{}_{}", owner.0, commands.len() + 1));
                    commands.insert(format!("restore {url} --until {until} --table '{old}' --as {new}"));
                }
            }
        }
        Ok(commands)
    }

    /// The one with the rows of the gathering whose first site that is.
    pub fn of(&self, site: SiteId) -> &Self {
        self.earlier.get(&site).unwrap_or(self)
    }

    /// The owners whose copies must stay closed until they have its [last writes](last_writes).
    pub fn ahead_of_copies(&self, placement: &Placement) -> BTreeSet<OwnerId> {
        self.manifest.ahead_of_copies.iter().filter_map(|name| placement.owner_named(name)).collect()
    }

    /// Whether it brings the gathered copy of `part` as far as the lost site has saved.
    pub fn continues(&self, placement: &Placement, lost: SiteId, part: (LayoutId, OwnerId)) -> bool {
        self.manifest.last_writes.contains_key(placement.site_name(lost)) && placement.can_be_continued(part)
    }

    /// Loads all that the lost sites have left unaccepted. Each gathering keeps its own progress, so that nothing is loaded twice.
    ///
    /// Returns how many last writes cannot be loaded, because their table has been dropped or rewritten.
    pub fn load_all(&self, to: &Target) -> anyhow::Result<u64> {
        self.begin_loading(to)?;
        let mut stranded = 0;
        for (place, gathered) in to.gathered.iter().enumerate() {
            let (first, heirs) = (gathered.first(), LostHeirs::new(to, self, place)?);
            match self.of(first).resume(to, first, None)? {
                Ok(progress) => stranded += self.of(first).load_sites((to, place), &heirs, progress)?,
                Err(advice) if place == 0 || !to.gives_up_saved_writes => bail!(advice),
                Err(_) => note!(
                    "warning: nothing more is loaded of what {} itself had saved, since an earlier run read another backup.",
                    to.placement.site_name(first)
                ),
            }
        }
        ensure!(
            to.gathered.len() > 1 || to.placement.spec().losses().all(|loss| loss.earlier.is_empty()),
            "all the other rows are loaded, but this folder does not know what an earlier loss has left. Use the folder from which \
             the last site was removed, or give {GIVE_UP} and no --backup to go on without those rows"
        );
        Ok(stranded)
    }

    /// Does that for the gathering at `place`.
    fn load_sites(&self, (to, place): (&Target, usize), heirs: &LostHeirs, progress: Progress) -> anyhow::Result<u64> {
        let (mut cluster, placement, first) = (to.cluster(progress)?, &to.placement, to.gathered[place].first());
        let lost = super::list(self.manifest.last_writes.keys());
        let files = Vec::from_iter(self.manifest.last_writes.values().map(|(file, _)| self.path.join(file)));
        let Restored { loaded, mended, stranded, torn } =
            last_writes::restore(&files, &self.manifest.gaps, &heirs.saved_jobs(), placement, &cluster)
                .with_context(|| format!("cannot load the last writes of {lost}"))?;
        if mended > 0 {
            say!(
                "Kept {mended} rows as an administrator has mended them, in place of the last writes of {lost}. \
                 `tidemark restore URL --table` shows those."
            );
        }
        if loaded > 0 {
            say!("Loaded {loaded} writes of {lost} that its copies lacked from the backup.");
        }
        let rise = placement.highest_version_floor().max(Lineage::VERSION_STEP);
        let is_unsure = |owner: &str| place > 0 && self.has_unaccepted_rows_of(owner);
        let outcome = heirs.wanted().into_iter().try_for_each(|(round, mut wanted)| {
            wanted.retain(|(_, owner)| !is_unsure(owner));
            let own = round.map(|_| to.cluster(self.resume(to, first, round)?.map_err(|advice| anyhow!(advice))?));
            let mut own = own.transpose()?;
            self.load(own.as_mut().unwrap_or(&mut cluster), &to.file(first, "rows"), &wanted, (heirs, round), rise)
        });
        let is_loaded = |owner: &str| outcome.is_ok() && !self.manifest.lacking.contains(owner) && !is_unsure(owner);
        let settled = self.settle_request_ids((to, place), &torn, is_loaded, &mut cluster);
        outcome.and(settled).map(|()| stranded)
    }

    /// Gives advice instead if the progress is that of another backup.
    fn resume(&self, to: &Target, site: SiteId, round: Round) -> anyhow::Result<Result<Progress, String>> {
        let (path, end) = (to.progress_file(site, round), self.manifest.ends.get(to.placement.site_name(site)));
        match Progress::open(&path, end.unwrap_or(&self.manifest.position), &to.folder) {
            // Rows that another gathering has brought would be deleted too, and never be loaded again.
            Err(error) if error.is::<CannotResume>() && to.gathered.len() > 1 => Ok(Err(format!(
                "rows of {} may have been loaded from another backup. Name the one that the earlier runs read, with \
                 --earlier-backup if it is an older folder, or give {GIVE_UP} and no --backup to go on without the rest",
                to.placement.site_name(site)
            ))),
            Err(error) if error.is::<CannotResume>() => Ok(Err(format!(
                "rows may have been loaded from another backup. To use this one, delete them at the heir after \
                 `SET {USE_UNACCEPTED_ROWS} = on`, and then remove {}",
                path.display()
            ))),
            progress => progress.map(Ok),
        }
    }

    /// Loads each of `wanted`, a table with an owner, unless an earlier run has. The progress file is kept for that reason.
    ///
    /// The constraints stay in force, as the other sites are using them. So parents come first, and rows that are rejected are
    /// tried again for as long as any is taken: a row's parent may be further down its own table.
    ///
    /// Every version in those tables first rises by `version_step`, which must take it past all that the lost site can have given.
    fn load(
        &self,
        cluster: &mut Cluster,
        scratch: &Path,
        wanted: &Wanted,
        (heirs, round): (&LostHeirs, Round),
        version_step: u64,
    ) -> anyhow::Result<()> {
        let present = cluster.schema()?;
        let owners_in = |table: &Table| {
            let names = present.tables.iter().filter(|now| is_same(table, now)).chain([table]).map(|it| &it.name);
            let is_wanted = |(name, owner): &&(String, String)| {
                names.clone().any(|it| is_named(it, name)) && !self.manifest.lacking.contains(owner)
            };
            Vec::from_iter(wanted.iter().filter(is_wanted).map(|(_, owner)| owner.as_bytes()))
        };
        let rows_of = |table: &Table| {
            let name = &present.tables.iter().find(|now| is_same(table, now)).unwrap_or(table).name;
            let sieve = round.map(|_| heirs.sieve(table, name, round)).transpose()?;
            self.rows_of(table, &owners_in(table), sieve, scratch)
        };
        let mut waiting = Vec::new();
        for table in self.parents_first().into_iter().filter(|table| !owners_in(table).is_empty()) {
            if round.is_none() || rows_of(table)?.metadata()?.len() > 0 {
                waiting.push(table);
            }
        }
        let misfit = |table: &&Table| {
            Some(format!(
                "  {}, in {}: {}",
                table.name,
                table.file,
                self.misfit(table, &present.tables).or_else(|| self.relabelled(table, &present))?
            ))
        };
        let misfits = Vec::from_iter(waiting.iter().filter_map(misfit));
        ensure!(
            misfits.is_empty(),
            "nothing is loaded, since these tables may have changed after the backup:\n{}\nAfter `SET {USE_UNACCEPTED_ROWS} = on`, \
             give them their earlier names, columns and labels, or else COPY their rows at the heir, and give {GIVE_UP} and no --backup",
            misfits.join("\n")
        );
        for table in &waiting {
            let raised = cluster.raise_versions(&table.qualified_name(), version_step);
            raised.with_context(|| format!("cannot load {}", table.name))?;
        }
        loop {
            let (mut unfinished, mut rejections, mut has_loaded) = (Vec::new(), Vec::new(), false);
            for table in waiting {
                let (name, rows) = (&table.name, rows_of(table)?);
                let loaded =
                    self.load_table(table, &present, rows, cluster).with_context(|| format!("cannot load {name}"))?;
                say!("Loaded {} rows of {name} from the backup.", loaded.rows);
                has_loaded |= loaded.rows > 0;
                if let Some(rejected) = loaded.rejections() {
                    unfinished.push(table);
                    rejections.push(format!("rows of {name}: {rejected}"));
                }
            }
            if unfinished.is_empty() {
                return self.require_none_renamed(&present.tables, wanted, scratch);
            }
            let advice = format!("Mend what they need, or give {GIVE_UP} and no --backup to go on without them");
            ensure!(has_loaded, "all the other rows are loaded, but not these. {advice}.\n{}", rejections.join("\n"));
            waiting = unfinished;
        }
    }

    /// Fails if the backup has rows for one of the `wanted` tables that are not recognised, should that have had another name.
    fn require_none_renamed(
        &self,
        present: &[Table],
        wanted: &[(String, String)],
        scratch: &Path,
    ) -> anyhow::Result<()> {
        let is_known = |name: &str| {
            present
                .iter()
                .any(|now| is_named(&now.name, name) && self.manifest.tables.iter().any(|it| is_same(it, now)))
        };
        let unknown = wanted.iter().filter(|(name, _)| !is_known(name));
        let owners = Vec::from_iter(BTreeSet::from_iter(unknown.map(|(_, owner)| owner.as_bytes())));
        let is_there = |saved: &Table| {
            present.iter().any(|now| is_same(saved, now) || now.qualified_name() == saved.qualified_name())
        };
        let mut left = Vec::new();
        for table in self.manifest.tables.iter().filter(|saved| !owners.is_empty() && !is_there(saved)) {
            if self.rows_of(table, &owners, None, scratch)?.metadata()?.len() > 0 {
                left.push(format!("  {}, in {}", table.name, table.file));
            }
        }
        ensure!(
            left.is_empty(),
            "all the other rows are loaded, but these tables have been dropped or renamed:\n{}\nAfter `SET {USE_UNACCEPTED_ROWS} = \
             on`, give them their earlier names. Or give {GIVE_UP} and no --backup to go on without their rows",
            left.join("\n")
        );
        Ok(())
    }

    /// Why the values of `saved` might not mean the same in the table that has its name among the `present` ones.
    fn misfit(&self, saved: &Table, present: &[Table]) -> Option<String> {
        if let Some(renamed) = present.iter().find(|it| is_same(saved, it) && it.name != saved.name) {
            return Some(format!("it is now called {}", renamed.name));
        }
        let Some(now) = present.iter().find(|it| it.qualified_name() == saved.qualified_name()) else {
            return Some("there is no such table".into());
        };
        if is_same(saved, now) {
            if !now.shape.as_ref().zip(saved.shape.as_ref()).is_some_and(|(now, saved)| now.starts_with(saved)) {
                return Some("a column has been dropped, or the rows have been rewritten".into());
            }
        } else if let Some(other) = self.manifest.tables.iter().find(|it| is_same(it, now)) {
            return Some(format!("the table with that name was called {}", other.name));
        } else if !self.trusts_names {
            let doubt = "it has been made anew or rewritten, or the backup is of an earlier release";
            return Some(format!("{doubt}. If its columns still mean the same, add --other-cluster"));
        }
        let owner_column = |table: &Table| table.key.first().and_then(|&at| table.columns.get(at).cloned());
        if (&saved.home, owner_column(saved)) != (&now.home, owner_column(now)) {
            return Some("it had another home or owner column".into());
        }
        // Only the same table knows with which values its columns were added.
        if !is_same(saved, now) && saved.columns.len() < now.columns.len() {
            return Some(format!("its columns were only {}", saved.columns.join(", ")));
        }
        // Added columns come after the others, but before the internal ones of the key.
        let alike = saved.columns.iter().zip(&now.columns).take_while(|(saved, now)| saved == now).count();
        let are_internal = (alike..saved.columns.len()).all(|place| saved.key.contains(&place));
        let fits = are_internal && now.columns.ends_with(&saved.columns[alike..]);
        (!fits).then(|| format!("its columns were {}", saved.columns.join(", ")))
    }

    /// Why its labels might not name the same values in the `present` schema.
    fn relabelled(&self, saved: &Table, present: &Manifest) -> Option<String> {
        let same = present.tables.iter().find(|it| is_same(saved, it));
        let now = same.or(present.tables.iter().find(|it| it.qualified_name() == saved.qualified_name()))?;
        let has_ranks = [&self.manifest, present].iter().all(|it| it.schema.iter().any(|it| !it.ranks.is_empty()));
        let find = || {
            let later = (&present.types(), present.statement_of(now)?);
            let (types, statement) = (self.manifest.types(), self.manifest.statement_of(saved)?);
            anyhow::Ok(match same {
                Some(_) => types.relabelled_column(statement, later)?,
                None => types.unlike_column(statement, later)?,
            })
        };
        match find().transpose()? {
            Ok(column) if has_ranks && same.is_none() => {
                Some(format!("the labels or the fields of its column {column} are not those that were saved"))
            }
            Ok(column) if has_ranks => Some(format!("a label of its column {column} has been renamed")),
            Ok(_) if self.trusts_names => None,
            Ok(column) => Some(format!(
                "the labels of its column {column} have changed. If none has been renamed, add --other-cluster"
            )),
            Err(error) => Some(format!("{error:#}")),
        }
    }

    fn load_table(
        &self,
        table: &Table,
        present: &Manifest,
        rows: File,
        cluster: &mut Cluster,
    ) -> anyhow::Result<Loaded> {
        let now = present.tables.iter().find(|it| it.qualified_name() == table.qualified_name());
        let now = now.context("there is no such table")?;
        // A type may have been widened since, and a long row is sent in binary.
        let mut parts = present.parts_of(now)?;
        let types = now.columns.iter().zip(&parts.column_types).filter(|(name, _)| table.columns.contains(name));
        parts.column_types = types.map(|(_, &of)| of).collect();
        // A run that was stopped may have left the table accepting them. Only this mark tells that from an administrator's choice.
        let subject = digest_of(table.qualified_name().as_bytes());
        let mark = cluster.progress.path().with_file_name(format!("retire-{subject}.ids"));
        parts.refuses_ids |= mark.exists();
        if parts.refuses_ids {
            let made = File::create(&mark).and_then(|it| it.sync_all());
            made.with_context(|| format!("cannot write {}", mark.display()))?;
        }
        // Each time needs request ids of its own.
        let (name, time) = (table.qualified_name(), rand::random::<u64>());
        let accept_ids = |cluster: &mut Cluster, value: &str| match parts.refuses_ids {
            true => Ok(cluster.define(&format!(
                "SET LOCAL tidemark.restoring = on; ALTER TABLE {name} SET (tidemark.accepts_ids = {value}) -- {time}"
            ))??),
            false => anyhow::Ok(()),
        };
        accept_ids(cluster, "on")?;
        let statement =
            format!("SET {USE_UNACCEPTED_ROWS} = on; SET {TRUST_EXISTING_ROWS} = on; {}", table.copy_statement());
        let loaded = cluster.load(table, &parts, statement, rows, true);
        accept_ids(cluster, "off")?;
        if parts.refuses_ids {
            std::fs::remove_file(&mark).with_context(|| format!("cannot remove {}", mark.display()))?;
        }
        loaded
    }

    /// Tables that refer to each other in a circle come last.
    fn parents_first(&self) -> Vec<&Table> {
        let keys = self.manifest.definitions("foreign key").filter_map(|key| ConstraintParts::of(&key.statement));
        let mut keys =
            Vec::from_iter(keys.filter_map(|key| Some((key.table, key.parent?))).filter(|(one, other)| one != other));
        let (mut ordered, mut waiting) = (Vec::new(), Vec::from_iter(&self.manifest.tables));
        loop {
            let children = BTreeSet::from_iter(keys.iter().map(|(child, _)| child.clone()));
            let ready = Vec::from_iter(waiting.extract_if(.., |table| !children.contains(&table.qualified_name())));
            if ready.is_empty() {
                return [ordered, waiting].concat();
            }
            let names = BTreeSet::from_iter(ready.iter().map(|table| table.qualified_name()));
            keys.retain(|(_, parent)| !names.contains(parent));
            ordered.extend(ready);
        }
    }

    /// A file with only these owners' rows. It has the name `scratch` while it is written.
    fn rows_of(
        &self,
        table: &Table,
        owners: &[&[u8]],
        mut sieve: Option<Sieve>,
        scratch: &Path,
    ) -> anyhow::Result<File> {
        let owner_field = *table.key.first().context("a table has no key")?;
        // COPY's text format escapes every tab and line break within a field, and no owner's name needs an escape.
        let mut rows = BufWriter::new(File::create(scratch)?);
        for line in BufReader::new(File::open(self.path.join(&table.file))?).split(b'\n') {
            let line = line?;
            if sieve.as_mut().is_none_or(|it| it.passes(&line))
                && line.split(|&byte| byte == b'\t').nth(owner_field).is_some_and(|owner| owners.contains(&owner))
            {
                rows.write_all(&line)?;
                rows.write_all(b"\n")?;
            }
        }
        rows.flush()?;
        let file = File::open(scratch)?;
        std::fs::remove_file(scratch)?;
        Ok(file)
    }
}

pub fn is_same(one: &Table, other: &Table) -> bool {
    one.identity.is_some() && one.identity == other.identity
}

/// A backup has names as SQL quotes them, and the catalog has them bare.
pub fn is_named(quoted: &str, bare: &str) -> bool {
    qualified_name(quoted).is_ok_and(|it| it == written_name(bare))
}

pub fn load_statement(table: &Table) -> String {
    format!("SET {USE_UNACCEPTED_ROWS} = on; SET {TRUST_EXISTING_ROWS} = on; {}", table.copy_statement())
}
