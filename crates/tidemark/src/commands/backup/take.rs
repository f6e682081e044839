//! `tidemark backup`: opens a read-only block at one node of every site, all at one position, and copies what they see.
//!
//! A block keeps its position's versions at its own node only. So if a node is lost, the backup starts again.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::Position;
use tidemark_harness::{Failure, Target, Topology};
use tokio::sync::Barrier;
use tokio::task::JoinSet;

use super::manifest::{Manifest, State, Table};
use super::owners::Owners;
use super::pages::Pages;
use super::reader::{self, Reader, too_early};
use super::requests::RequestIds;
use super::workspace::Workspace;
use super::{SCHEMA_QUERY, STATE_QUERY, ask, rehearsal, requests};
use crate::commands::load::binary::{self, ROW_BYTES_MAX};
use crate::local::FolderArgument;
use crate::output::{note, say};

const ATTEMPTS: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const IDLE_MAX: Duration = Duration::from_secs(1);
const PAGE_ROWS_MAX: usize = 4096;
/// What a page that is too large is refused with.
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
const OUT_OF_MEMORY: &str = "53200";
/// What a cluster of a later release refuses this program with.
const OBJECT_NOT_IN_PREREQUISITE_STATE: &str = "55000";
/// The kinds of record in `tidemark.schema_state` that follow from the catalog alone, and go into the manifest.
const SHARED_KINDS: [&str; 4] = ["identity", "shape", "version base", "crossing"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder to make. It must be new or empty
    #[arg(required_unless_present = "resume")]
    backup: Option<PathBuf>,

    /// Make no folder, but let the continuous backup go on although the data folders have moved or gone back, or the store has been emptied
    #[arg(long, conflicts_with_all = ["backup", "without"])]
    resume: bool,

    #[command(flatten)]
    folder: FolderArgument,

    /// Go on without a site that is away. The backup then has only what it has sent to other sites, and says so. May be repeated
    #[arg(long, value_name = "SITE")]
    without: Vec<String>,
}

#[derive(Clone)]
struct Site {
    name: String,
    target: Target,
}

/// What is read at one site.
struct Share {
    owners: Vec<String>,
    /// Other owners' rows, each after its table.
    copies: Vec<(String, String)>,
    request_ids: Vec<RequestIds>,
}

/// What the sites' readers fill.
struct Copied {
    manifest: Manifest,
    /// The numbers of the tables that may have a row too long to be restored.
    tables_to_measure: Vec<usize>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (folder, began) = (arguments.folder.open()?, Instant::now());
    let Some(out) = &arguments.backup else { return super::continuous::resume::run(&folder).await };
    let (endpoints, in_folder, without) = (folder.endpoints()?, folder.topology()?, &arguments.without);
    let site = |name: &String| Ok(Site { name: name.clone(), target: endpoints.direct(name)? });
    let sites =
        in_folder.sites.iter().filter(|name| !without.contains(name)).map(site).collect::<anyhow::Result<Vec<_>>>()?;
    let cluster = folder.cluster_id()?;
    let workspace = Workspace::claim(out)?;

    let (mut attempt, mut page_rows_max, mut moving) = (1, PAGE_ROWS_MAX, BTreeSet::new());
    let (Copied { mut manifest, tables_to_measure }, owners) = loop {
        let copy = copy_all(&sites, (without, &in_folder), workspace.path(), attempt, page_rows_max, &mut moving);
        let error = match copy.await {
            Ok(copied) => break copied,
            Err(error) => error,
        };
        match error.downcast_ref().map(Failure::code).filter(|_| attempt < ATTEMPTS) {
            None => return Err(error.context("no backup was made; see `tidemark status`, and --without")),
            Some(OBJECT_NOT_IN_PREREQUISITE_STATE) => return Err(error.context("no backup was made")),
            Some(PROGRAM_LIMIT_EXCEEDED | OUT_OF_MEMORY) => page_rows_max = page_rows_max.div_ceil(16),
            Some(_) => {}
        }
        workspace.clear().with_context(|| format!("cannot start again in {}", out.display()))?;
        note!("{error:#}\nStarting again.");
        attempt += 1;
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    manifest.cluster = cluster;
    manifest.flaws.extend(rehearsal::flaws(&manifest, &owners.all, &sites[0].target.login.user)?);
    for number in tables_to_measure {
        manifest.flaws.extend(overlong_rows(&manifest, &manifest.tables[number], workspace.path())?);
    }
    let finished = manifest.seal(workspace.path()).and_then(|()| workspace.publish());
    finished.with_context(|| format!("cannot finish {}", out.display()))?;
    // It is kept all the same, since it may be the only copy of all the rest.
    ensure!(
        manifest.flaws.is_empty(),
        "{} has been written, but a restore would not bring back:\n{}\nChange these in the cluster, and back up again.",
        out.display(),
        manifest.flaws.join("\n")
    );
    // For the alert on a backup's age, which one node of a site satisfies.
    if let Ok(roster) = folder.roster() {
        let saved = roster.members.iter().filter(|member| !without.contains(&member.site));
        crate::survey::ask_each(saved, |member| async move { member.admin.note_backup().await }).await;
    }
    say!("Saved {}, in {:.1} s.", manifest.summary(), began.elapsed().as_secs_f64());
    Ok(())
}

/// Each attempt begins with another node of each site. `in_folder` is what the operator's folder knows.
/// `moving` gathers the owners whose copies have spoilt an attempt. The last attempt does without those.
///
/// A site may have been taken over. So it is believed only about its own rows, and no text of its own goes to another.
async fn copy_all(
    sites: &[Site],
    (without, in_folder): (&[String], &Topology),
    out: &Path,
    attempt: usize,
    page_rows_max: usize,
    moving: &mut BTreeSet<String>,
) -> anyhow::Result<(Copied, Owners)> {
    // Logins are slow and the present is kept for a few seconds only, so they come first.
    let connect = |(site, without): (Site, Vec<String>)| async move {
        let (mut connection, node) = reader::connect(&site.target, attempt).await?;
        reader::prepare(&mut connection, &without).await?;
        Ok((connection, (site.target, node)))
    };
    let connections = at_each(sites, sites.iter().map(|it| (it.clone(), without.to_vec())).collect(), connect).await?;
    let presents = at_each(sites, connections, async |(mut connection, site)| {
        let answer = ask(&mut connection, "SET tidemark.max_lag = 0; SELECT 1; SHOW tidemark.position").await?;
        let position = answer.outcomes.last().and_then(|outcome| outcome.value()).context("it gave no position")?;
        Ok(((connection, site), position.parse::<Position>()?))
    });
    let (connections, presents): (Vec<_>, Vec<_>) = presents.await?.into_iter().unzip();
    // The latest, so that the backup has all that any site had acknowledged when it began.
    let position = presents.into_iter().max().context("the cluster has no site")?.to_string();
    let open =
        |(connection, (target, node))| Reader::open(connection, target, node, position.clone(), without.to_vec());
    let readers = at_each(sites, connections, open).await?;
    // The same text would not do: a table that has been dropped and made anew has that too.
    if let Some(other) = readers.iter().position(|reader| reader.digest != readers[0].digest) {
        let message = format!("{} and {} do not have the same schema yet", sites[0].name, sites[other].name);
        return Err(too_early(message).into());
    }
    // A site that is named as away may be running, and its copies then get to the position.
    if attempt > 1 && !without.is_empty() {
        tokio::time::sleep(RETRY_PAUSE * attempt as u32).await;
    }
    let answers = at_each(sites, readers, async |mut reader| {
        let (dump, state) = (reader.rows(SCHEMA_QUERY).await?, State(reader.rows(STATE_QUERY).await?));
        let blocks = reader.rows("SELECT * FROM tidemark.sequence_blocks").await?;
        Ok((reader, (dump, state, blocks)))
    });
    let (readers, answers): (Vec<_>, Vec<_>) = answers.await?.into_iter().unzip();
    let (first_dump, first_state, _) = &answers[0];
    let is_alike = |state: &State| SHARED_KINDS.iter().all(|kind| state.records(kind).eq(first_state.records(kind)));
    if let Some(other) = answers.iter().position(|(dump, state, _)| dump != first_dump || !is_alike(state)) {
        return Err(too_early(format!("{} and {} dump other schemas", sites[0].name, sites[other].name)).into());
    }
    let (mut manifest, mut states) = (Manifest::new(position, first_dump.clone())?, Vec::new());
    manifest.add_shared_state(first_state)?;
    if let Some((table, _)) = first_state.records("awaits restore").next() {
        anyhow::bail!("the restore that makes table {table} has not ended. Let it end, or drop the table");
    }
    for (site, (_, state, blocks)) in sites.iter().zip(answers) {
        manifest.add_site(&site.name, &state, blocks)?;
        states.push((site.name.as_str(), state));
    }
    // A site that is away may have been removed already, with its rows still sealed.
    let known = Vec::from_iter(in_folder.sites.iter().chain(in_folder.heirs.keys()).cloned());
    let mut owners = Owners::of(&states, without, &known)?;
    if attempt == ATTEMPTS {
        owners.copies.leave_out(moving);
    }
    manifest.lacking.clone_from(&owners.lacking);
    let unaccepted = manifest.incomplete.clone();
    manifest.incomplete.extend(owners.incomplete.iter().cloned());

    manifest.tables.iter().try_for_each(|table| File::create_new(out.join(&table.file)).map(drop))?;
    let copied = Arc::new(Mutex::new(Copied { manifest, tables_to_measure: Vec::new() }));
    let groups = Vec::from_iter(in_folder.groups.iter().map(|(group, _)| group.clone()));
    let shares = states.iter().map(|(site, state)| {
        let read = owners.read_at.get(*site).cloned().unwrap_or_default();
        Share { owners: read, copies: owners.copies.at(site), request_ids: owners.request_ids_at(site, state, &groups) }
    });
    // Only a block that is asked again at the end has to outlast the others' copies.
    let all_copied = (!without.is_empty()).then(|| Arc::new(Barrier::new(sites.len())));
    let copy = |(reader, share)| {
        let (copy, all_copied) =
            (copy_site(reader, share, out.to_owned(), copied.clone(), page_rows_max), all_copied.clone());
        async move { keep_open(copy.await?, all_copied).await }
    };
    let readers = at_each(sites, readers.into_iter().zip(shares).collect(), copy).await?;
    if !without.is_empty() {
        let later = at_each(sites, readers, async |mut reader| Ok(State(reader.rows(STATE_QUERY).await?))).await?;
        moving.extend(
            states.iter().zip(&later).flat_map(|((site, first), last)| owners.copies.moving(site, first, last)),
        );
        states.iter().zip(&later).try_for_each(|((site, first), last)| owners.require_silence(site, first, last))?;
    }
    let copied = Arc::into_inner(copied).expect("every copy has ended");
    let mut copied = copied.into_inner().expect("nothing panics under this lock");
    copied.manifest.untorn = &owners.untorn(&states, without, &copied.manifest.owners) - &unaccepted;
    Ok((copied, owners))
}

/// A node ends a block that sits idle.
async fn keep_open(mut reader: Reader, until: Option<Arc<Barrier>>) -> anyhow::Result<Reader> {
    if let Some(barrier) = until {
        let mut passed = std::pin::pin!(barrier.wait());
        while tokio::time::timeout(IDLE_MAX, &mut passed).await.is_err() {
            reader.rows("SELECT 1").await?;
        }
    }
    Ok(reader)
}

/// The sites' pages are mixed in each table's file, which lets a restore keep all sites busy.
async fn copy_site(
    mut reader: Reader,
    Share { owners, copies, request_ids }: Share,
    out: PathBuf,
    copied: Arc<Mutex<Copied>>,
    page_rows_max: usize,
) -> anyhow::Result<Reader> {
    let lock = || copied.lock().expect("nothing panics under this lock");
    for ids in request_ids {
        let saved = requests::save(&mut reader, ids, &out).await?;
        lock().manifest.request_ids.extend(saved);
    }
    let tables = lock().manifest.tables.clone();
    for (number, table) in tables.iter().enumerate() {
        let path = out.join(&table.file);
        let mut file = File::options().append(true).open(&path)?;
        let (name, exact) = (table.qualified_name(), super::pages::of_user_types(&lock().manifest, table));
        let all = owners.iter().chain(copies.iter().filter(|(table, _)| *table == name).map(|(_, owner)| owner));
        for owner in all.filter(|&owner| table.home.as_ref().is_none_or(|home| home == owner)) {
            let mut pages = Pages::new(table, owner, page_rows_max).with_exact(exact.clone());
            while let Some(page) = pages.next(&mut reader).await? {
                let Copied { manifest, tables_to_measure } = &mut *lock();
                file.write_all(&page.data).with_context(|| format!("cannot write {}", path.display()))?;
                manifest.tables[number].rows += page.rows;
                manifest.owners.extend((page.rows > 0).then(|| owner.clone()));
                if page.rows > 0 && manifest.lacking.contains(owner) {
                    manifest.tables[number].from_copies.insert(owner.clone());
                    manifest.incomplete.insert(owner.clone());
                }
                if page.data.len() > ROW_BYTES_MAX && !tables_to_measure.contains(&number) {
                    tables_to_measure.push(number);
                }
            }
        }
    }
    Ok(reader)
}

/// Names the rows that are too long for a transaction even in binary.
fn overlong_rows(manifest: &Manifest, table: &Table, out: &Path) -> anyhow::Result<Vec<String>> {
    let (Ok(parts), mut found) = (manifest.parts_of(table), Vec::new()) else { return Ok(Vec::new()) };
    for (line, number) in BufReader::new(File::open(out.join(&table.file))?).split(b'\n').zip(1..) {
        let line = line?;
        if line.len() > ROW_BYTES_MAX && binary::convert(&line, &parts.column_types)?.len() > ROW_BYTES_MAX {
            found.push(format!(
                "line {number} of {}: this row of {} is more than a transaction may write",
                table.file, table.name
            ));
        }
    }
    Ok(found)
}

/// Runs `work` for all sites at once, each with its own input. The first failure ends the rest.
async fn at_each<I, T: Send + 'static, F: Future<Output = anyhow::Result<T>> + Send + 'static>(
    sites: &[Site],
    inputs: Vec<I>,
    work: impl Fn(I) -> F,
) -> anyhow::Result<Vec<T>> {
    let (mut tasks, mut done) = (JoinSet::new(), Vec::new());
    for (number, work) in inputs.into_iter().map(work).enumerate() {
        tasks.spawn(async move { (number, work.await) });
    }
    while let Some(joined) = tasks.join_next().await {
        let (number, result) = joined?;
        done.push((number, result.with_context(|| format!("at {}", sites[number].name))?));
    }
    done.sort_by_key(|(number, _)| *number);
    Ok(done.into_iter().map(|(_, value)| value).collect())
}
