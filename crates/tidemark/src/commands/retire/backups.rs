//! Chooses the backup that a retirement reads. Nothing that has been saved is left out unless the operator gives it up.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use tidemark_base::{Heirs, OwnerId, SiteId};

use super::from_backup::Backup;
use super::gathered::Gathered;
use super::{job, list};
use crate::commands::apply::standing::Standing;
use crate::commands::backup::continuous::copy_ends::note_copies;
use crate::commands::backup::continuous::lost_port::extract_sites;
use crate::local::Folder;
use crate::output::note;
use crate::survey::{Member, Roster, ask_each};

pub const GIVE_UP: &str = "--give-up-saved-writes";

#[derive(clap::Args)]
pub struct Backups {
    /// A folder from `tidemark backup`, or the URL of a continuous one, for what no other site has a copy of [default: the cluster file's `[backup]`]
    #[arg(long, value_name = "DIR_OR_URL")]
    backup: Option<PathBuf>,

    /// The key that the continuous backup is encrypted with [default: the cluster file's]
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,

    /// If a lost heir made the folder under --backup before it had accepted an earlier lost site's rows: a folder from before that loss
    #[arg(long, value_name = "DIR", requires = "backup")]
    earlier_backup: Option<PathBuf>,

    /// Take that backup although it is of another cluster, such as the one that this was restored from, and match its tables by name
    #[arg(long, requires = "backup")]
    other_cluster: bool,

    /// Read no backup but those that are named, and go on without saved writes that cannot be loaded
    #[arg(long)]
    pub give_up_saved_writes: bool,
}

impl Backups {
    /// How a later run names the same ones. Each has a space before it.
    pub fn options(&self) -> String {
        let paths = [("backup", &self.backup), ("key-file", &self.key_file), ("earlier-backup", &self.earlier_backup)];
        let given = paths.iter().filter_map(|(name, path)| Some(format!(" --{name} {}", path.as_ref()?.display())));
        let flags = [("--other-cluster", self.other_cluster), (GIVE_UP, self.give_up_saved_writes)];
        given.chain(flags.iter().filter(|it| it.1).map(|(name, _)| format!(" {name}"))).collect()
    }

    /// `named` are all the sites that are retired.
    pub async fn open(&self, folder: &Folder, named: &[String], lost: &Heirs) -> anyhow::Result<Option<Arc<Backup>>> {
        let open = |path: &Path| {
            let backup = Backup::open(path, named.iter(), self.other_cluster)?;
            if !self.other_cluster {
                backup.require_same_cluster(folder)?;
            }
            anyhow::Ok(backup)
        };
        let given_url = self.backup.as_ref().and_then(|it| it.to_str()).filter(|it| it.contains("://"));
        let given_folder = self.backup.as_deref().filter(|_| given_url.is_none()).map(open).transpose()?;
        if lost.is_empty() {
            return Ok(given_folder.map(Arc::new));
        }
        let ((others, standing), lost) = (job::ask_others(folder, lost).await?, Vec::from_iter(lost.keys().cloned()));
        let configured = folder.roster()?.cluster.settings.backup;
        let mut in_use = urls_in_use(&others).await;
        // Those questions may all have gone unanswered.
        if let Some(told) = &standing.in_force.settings.backup {
            in_use.entry(told.to.clone()).or_insert_with(|| "an admin site".into());
        }
        if let Some((url, node)) = in_use.iter().find(|(url, _)| configured.as_ref().is_none_or(|it| it.to != **url)) {
            ensure!(
                given_url.is_some() || self.give_up_saved_writes,
                "{node} saves to {url}, which is not the [backup] of this folder. Give --backup with the URL to which {} has \
                 saved, and --key-file if it has a key. To do without it, give {GIVE_UP}",
                list(lost.iter())
            );
        }
        let default = configured.as_ref().filter(|_| !self.give_up_saved_writes);
        if let Some(url) = given_url.or(default.map(|it| &*it.to)) {
            ensure!(
                given_folder.is_none(),
                "{url} can have later writes than that folder. Leave out --backup to use it, or add {GIVE_UP}"
            );
            ensure!(self.earlier_backup.is_none(), "--earlier-backup is only for folders from `tidemark backup`");
            let own_key = configured.as_ref().filter(|_| !self.other_cluster).and_then(|it| it.key_file.as_ref());
            let place = (url, self.key_file.clone().or(own_key.map(PathBuf::from)));
            let extracted = extract(place, (folder, &standing), &lost, open).await.with_context(|| {
                format!(
                    "cannot use the backup at {url}. If this machine finds it or its key elsewhere, give --backup or --key-file. \
                     To do without it, give {GIVE_UP} and no --backup"
                )
            });
            return Ok(extracted?.map(Arc::new));
        }
        // A later run may be given the URL.
        if configured.is_some() || !in_use.is_empty() {
            note_copies(folder, &lost, &standing).await?;
        }
        let Some(mut backup) = given_folder else { return Ok(None) };
        let (aim, gathered) = (&standing.aim.placement, Gathered::all(folder, &standing.in_force.placement));
        let is_lost = |&site: &SiteId| lost.iter().any(|it| it == aim.site_name(site));
        let is_unheld = |&owner: &OwnerId| {
            aim.writers(owner).iter().all(is_lost)
                || gathered.iter().flat_map(Gathered::uncopied).any(|it| it.1 == owner)
        };
        let mut unsure = BTreeSet::from_iter(aim.owners().filter(is_unheld).map(|it| aim.owner_name(it).to_owned()));
        unsure.retain(|owner| backup.has_unaccepted_rows_of(owner));
        for earlier in gathered.iter().filter(|it| !it.sites().iter().any(is_lost)) {
            let Some(older) = self.earlier_backup.as_deref().map(open).transpose()? else { break };
            let owners = earlier.owners().into_iter().map(|it| aim.owner_name(it));
            owners.filter(|it| older.has_accepted_rows_of(it)).for_each(|it| _ = unsure.remove(it));
            backup.earlier.insert(earlier.first(), older);
        }
        ensure!(
            unsure.is_empty() || self.give_up_saved_writes,
            "{} was made before the rows of {} were accepted, and lacks any that had yet to be loaded. If they still await \
             acceptance, add --earlier-backup with a folder from before their loss. Or give another backup, or add {GIVE_UP}",
            backup.path.display(),
            list(unsure.iter())
        );
        Ok(Some(Arc::new(backup)))
    }
}

/// Each with a node that saves to it. A node takes its `[backup]` from its own file, which may have changed at a restart.
async fn urls_in_use(others: &Roster) -> BTreeMap<String, String> {
    let ask = async |member: Member| {
        let url = member.admin.plans().await.ok()?.in_force.settings().backup.as_ref()?.to.clone();
        Some((url, member.name))
    };
    ask_each(&others.members, ask).await.into_iter().flatten().collect()
}

/// Reads every site whose rows are unaccepted, `lost` or not, together with those that it is gathered with.
async fn extract(
    place: (&str, Option<PathBuf>),
    (folder, standing): (&Folder, &Standing),
    lost: &[String],
    open: impl Fn(&Path) -> anyhow::Result<Backup>,
) -> anyhow::Result<Option<Backup>> {
    note!("Reading what {} has saved to {}.", list(lost.iter()), place.0);
    let aim = &standing.aim.placement;
    let extract = async |sites: Vec<SiteId>| {
        let sites = sites.into_iter().map(|it| aim.site_name(it).to_owned()).collect();
        let path = extract_sites(place.clone(), folder, sites, lost.to_vec(), standing).await?;
        let backup = path.as_deref().map(&open).transpose()?;
        anyhow::Ok(backup.map(|it| Backup { url: Some(place.0.to_owned()), ..it }))
    };
    let mut sites = Vec::from_iter(lost.iter().filter_map(|it| aim.site_named(it)).chain(aim.sealed_sites()));
    // A removal gives up a gathering that is under way.
    sites.extend(standing.in_force.placement.sealed_sites());
    if sites.is_empty() {
        sites.extend(aim.spec().losses().map(|loss| loss.site));
    }
    let Some(mut backup) = extract(sites.clone()).await? else { return Ok(None) };
    for earlier in Gathered::all(folder, &standing.in_force.placement) {
        if !sites.contains(&earlier.first()) {
            backup.earlier.extend(extract(earlier.sites()).await?.map(|it| (earlier.first(), it)));
        }
    }
    Ok(Some(backup))
}
