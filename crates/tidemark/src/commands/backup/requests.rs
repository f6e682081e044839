//! Carries used request ids through a backup, so that no request in it takes effect again at the restored cluster.
//!
//! An id commits with its transaction, so at the backup's position it is there exactly if that transaction's writes are.
//! Each line of a file is a [`Batch`] in JSON.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, bail};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use tidemark_harness::{Target, Writer};
use tidemark_sql::literal;
use tokio::runtime::Runtime;

use super::SCHEMA_QUERY;
use super::manifest::{Manifest, State, array};
use super::reader::Reader;
use super::restore::Cluster;
use super::schema::Rebuild;
use crate::commands::load::Progress;
use crate::output::note;

const ID_LIFETIME: Duration = Duration::from_secs(24 * 3600);
/// A batch is one transaction at a restore. It ends with the id that takes it to either of these.
const BATCH_IDS: usize = 2048;
const BATCH_BYTES: usize = 2 << 20;
/// How many batches are on their way to one site at most.
const SENDERS_MAX: u64 = 16;
/// A smaller file is not worth another login.
const BYTES_PER_SENDER: u64 = 1 << 20;

/// The ids that `site` answered for in the name of `owner`, which is itself or a retired site whose heir it is.
#[derive(Serialize, Deserialize)]
pub struct RequestIds {
    site: String,
    owner: String,
    pub file: String,
    /// The file's checksum, once the backup is sealed.
    pub sum: String,
    /// Those that have any. The founder's name is empty.
    roles: BTreeSet<String>,
    #[serde(skip)]
    is_traced: bool,
}

/// Some ids of one role, each with its record as the text of a `bytea`.
#[derive(Serialize, Deserialize)]
struct Batch {
    role: String,
    ids: Vec<(String, String)>,
}

/// Makes no file if there are no ids.
pub async fn save(reader: &mut Reader, mut saved: RequestIds, out: &Path) -> anyhow::Result<Option<RequestIds>> {
    let mut after = Some(String::new());
    while let Some(place) = after {
        let node = reader.node;
        after = saved.append(reader.rows(&saved.query(&place)).await?, out)?;
        // Each node has its own order for these, and an id may be saved twice.
        if saved.is_traced && reader.node != node {
            after = Some(String::new());
        }
    }
    Ok((!saved.roles.is_empty()).then_some(saved))
}

impl RequestIds {
    pub fn new(site: &str, owner: &str) -> Self {
        let (file, (sum, roles)) = (format!("requests-{}.txt", hex::encode(owner)), Default::default());
        Self { site: site.to_owned(), owner: owner.to_owned(), file, sum, roles, is_traced: false }
    }

    /// Those that the site with the number `asked` knows by their receipts.
    pub fn traced(site: &str, owner: &str, asked: usize) -> Self {
        let file = format!("requests-{}-{asked}.txt", hex::encode(owner));
        Self { file, is_traced: true, ..Self::new(site, owner) }
    }

    /// For the next few ids after a place.
    pub fn query(&self, after: &str) -> String {
        let function = if self.is_traced { "traced_request_ids" } else { "request_ids" };
        format!("SELECT * FROM tidemark.{function}({}, {})", literal(&self.owner), literal(after))
    }

    /// Adds that query's rows to the file, and returns the place of the last.
    pub fn append(&mut self, rows: Vec<tidemark_harness::Row>, out: &Path) -> anyhow::Result<Option<String>> {
        let (path, mut by_role, mut last) = (out.join(&self.file), BTreeMap::<_, Vec<_>>::new(), None);
        for row in rows {
            let Ok([Some(place), Some(role), Some(id), Some(record)]) = <[_; 4]>::try_from(row) else {
                bail!("the request ids came in an unknown form");
            };
            by_role.entry(role).or_default().push((id, record));
            last = Some(place);
        }
        let mut lines = String::new();
        for (role, ids) in by_role {
            self.roles.insert(role.clone());
            let mut ids = ids.into_iter().peekable();
            while ids.peek().is_some() {
                let (mut batch, mut bytes) = (Batch { role: role.clone(), ids: Vec::new() }, 0);
                while let Some((id, record)) = ids.next_if(|_| batch.ids.len() < BATCH_IDS && bytes < BATCH_BYTES) {
                    bytes += id.len() + record.len();
                    batch.ids.push((id, record));
                }
                lines += &(serde_json::to_string(&batch)? + "\n");
            }
        }
        if !lines.is_empty() {
            let written = File::options().append(true).create(true).open(&path)?.write_all(lines.as_bytes());
            written.with_context(|| format!("cannot write {}", path.display()))?;
        }
        Ok(last)
    }
}

/// Those of a backup's ids that are `sought`, unless it knows them only by their receipts.
pub fn find(manifest: &Manifest, backup: &Path, sought: impl Fn(&str) -> bool) -> anyhow::Result<BTreeSet<String>> {
    let mut found = BTreeSet::new();
    for saved in &manifest.request_ids {
        for line in BufReader::new(File::open(backup.join(&saved.file))?).lines() {
            let Batch { ids, .. } = serde_json::from_str(&line?)?;
            found.extend(ids.into_iter().filter(|(id, record)| sought(id) && record != "\\x").map(|(id, _)| id));
        }
    }
    Ok(found)
}

/// Refuses a backup, `taken` at that tick, that may have the writes of a site that was away without their ids.
pub fn require_ids_of_absent_sites(manifest: &Manifest, taken: u64) -> anyhow::Result<()> {
    let is_from_receipts = |ids: &RequestIds| ids.file != RequestIds::new(&ids.site, &ids.owner).file;
    let has_receipts = manifest.request_ids.iter().any(is_from_receipts);
    if manifest.lacking.is_empty() || manifest.incomplete.is_empty() {
        return Ok(());
    }
    let until = manifest.untraced_until.unwrap_or(if has_receipts { 0 } else { u64::MAX });
    let Some(lapse) = coming_lapse(until.min(taken))? else { return Ok(()) };
    bail!(
        "the backup may have writes of {} without their request ids, which never left a site in format 10. \
         A repeat of such a request would take effect again, so nothing was restored.\n\
         Wait until {lapse:.0}, when the ids lapse anyway. Or see to it that no application repeats \
         a request from before the upgrade, and add --give-up-request-ids.",
        Vec::from_iter(manifest.lacking.iter().map(String::as_str)).join(", ")
    )
}

/// When a site forgets the requests that it ran at `tick`, unless that has passed.
pub fn coming_lapse(tick: u64) -> anyhow::Result<Option<Timestamp>> {
    let lapse = Timestamp::from_microsecond(tick.try_into()?)?.checked_add(ID_LIFETIME)?;
    Ok(Some(lapse).filter(|&it| it > Timestamp::now()))
}

/// An id can be restored only after its role, and the role's clients must not repeat anything in between. So this has the roles
/// with ids made without LOGIN, and returns the names of those that must get it back.
pub fn postpone_logins(manifest: &mut Manifest) -> Vec<String> {
    let mut postponed = Vec::new();
    for role in manifest.schema.iter_mut().filter(|it| it.kind == "role") {
        let create = format!("CREATE ROLE {}", tidemark_sql::quoted(&role.name));
        if let Some(rest) = role.statement.strip_prefix(&format!("{create} LOGIN"))
            && manifest.request_ids.iter().any(|it| it.roles.contains(&role.name))
        {
            role.statement = create + rest;
            postponed.push(role.name.clone());
        }
    }
    postponed
}

impl Rebuild<'_, Cluster> {
    /// Comes after the roles. `postponed` is from [`postpone_logins`].
    pub(super) fn request_ids(&mut self, backup: &Path, postponed: &[String]) -> anyhow::Result<()> {
        // Any other role is listed as missing already.
        let roles = restore(self.manifest, backup, None, None, &mut self.destination)?;
        for role in postponed.iter().filter(|role| roles.contains(role.as_str())) {
            self.define_or_list(&format!("role {role}"), &format!("ALTER ROLE {} LOGIN", tidemark_sql::quoted(role)))?;
        }
        Ok(())
    }
}

/// Given the owner under whose name an id was kept, and its record: the record to send, if any.
type Amend<'a> = &'a (dyn Fn(&str, &[u8]) -> Option<Vec<u8>> + Sync);

/// Restores the ids that some sites answered for, or else all. Of equal ids, that of the first site is kept.
/// Returns the cluster's roles. The ids of any others are left out.
pub fn restore(
    manifest: &Manifest,
    backup: &Path,
    only_of: Option<&[String]>,
    amend: Option<Amend>,
    cluster: &mut Cluster,
) -> anyhow::Result<BTreeSet<String>> {
    let schema = State(cluster.read(SCHEMA_QUERY)?);
    let roles = BTreeSet::from_iter(schema.records("role").map(|(name, _)| name).chain([""]).map(str::to_owned));
    let place = |ids: &RequestIds| {
        only_of.map_or(Some(0), |sites| sites.iter().position(|site| [&ids.site, &ids.owner].contains(&site)))
    };
    let mut all = Vec::from_iter(manifest.request_ids.iter().filter(|it| place(it).is_some()));
    // As in the old cluster, a site's own use of an id hides an inherited one.
    all.sort_by_key(|it| (place(it), it.site != it.owner));
    let mut by_target = BTreeMap::<_, Vec<_>>::new();
    for RequestIds { site, owner, file, .. } in all {
        let topology = &cluster.topology;
        let mut targets = BTreeSet::from_iter([site, owner].into_iter().flat_map(|name| topology.writers(name)));
        targets.retain(|target| topology.sites.contains(target));
        if targets.is_empty() && (amend.is_none() || only_of.is_some()) {
            note!("warning: the request ids of {owner} are left out, since this cluster has no such site");
        }
        targets.into_iter().for_each(|target| by_target.entry(target).or_default().push((owner, backup.join(file))));
    }
    let sending = Sending { runtime: Runtime::new()?, roles: &roles, amend, progress: &cluster.progress };
    let endpoints = &cluster.endpoints;
    at_once(by_target, |(site, files)| {
        files.into_iter().try_for_each(|(owner, path)| {
            let sent = sending.send_file((&path, owner), &site, &endpoints.direct(&site)?);
            sent.with_context(|| format!("cannot restore the request ids of {owner} at {site}"))
        })
    })?;
    Ok(roles)
}

/// Does `work` for each of `inputs`, on a thread of its own.
fn at_once<I: Send>(
    inputs: impl IntoIterator<Item = I>,
    work: impl Fn(I) -> anyhow::Result<()> + Sync,
) -> anyhow::Result<()> {
    std::thread::scope(|scope| {
        let threads = Vec::from_iter(inputs.into_iter().map(|input| scope.spawn(|| work(input))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("no thread panics"))
    })
}

struct Sending<'a> {
    runtime: Runtime,
    roles: &'a BTreeSet<String>,
    amend: Option<Amend<'a>>,
    progress: &'a Progress,
}

impl Sending<'_> {
    /// A file has no id with two different records, so its batches may arrive in any order.
    fn send_file(&self, (path, owner): (&Path, &str), site: &str, target: &Target) -> anyhow::Result<()> {
        let file = File::open(path)?;
        let senders = file.metadata()?.len().div_ceil(BYTES_PER_SENDER).min(SENDERS_MAX) as usize;
        let lines = Mutex::new(Some(BufReader::new(file).lines()));
        let lock = || lines.lock().expect("nothing panics under this lock");
        at_once(0..senders, |number| {
            let (mut writer, next) = (Writer::new(target.clone(), number), || lock().as_mut()?.next());
            let sent = std::iter::from_fn(next).try_for_each(|line| self.send(&line?, (owner, site), &mut writer));
            sent.inspect_err(|_| *lock() = None)
        })
    }

    fn send(&self, line: &str, (owner, site): (&str, &str), writer: &mut Writer) -> anyhow::Result<()> {
        let Batch { role, mut ids } = serde_json::from_str(line)?;
        if let Some(amend) = self.amend {
            let amended =
                |text: &str| Some(format!("\\x{}", hex::encode(amend(owner, &hex::decode(text.get(2..)?).ok()?)?)));
            ids = ids.into_iter().filter_map(|(id, record)| Some((id, amended(&record)?))).collect();
        }
        let statement = format!(
            "SELECT tidemark.restore_request_ids({}, {}, {})",
            literal(&role),
            array(ids.iter().map(|(id, _)| literal(id)), "text"),
            array(ids.iter().map(|(_, record)| literal(record)), "bytea")
        );
        let id = self.progress.request_id(&format!("{site} {statement}"));
        if !ids.is_empty() && self.roles.contains(role.as_str()) && !self.progress.is_done(&id) {
            self.runtime.block_on(writer.write(&id, &statement, &[]))?;
            self.progress.note_done(&id)?;
        }
        Ok(())
    }
}
