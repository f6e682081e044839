//! `tidemark backup`: opens a read-only block at one node of every site, all at one position, and copies what they see.
//!
//! A block keeps its position's versions at its own node only. So if a node is lost, the backup starts again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_harness::{Connection, Failure, Target};
use tokio::task::JoinSet;

use super::manifest::Manifest;
use super::pages::Pages;
use super::{SCHEMA_QUERY, ask};
use crate::local::{Folder, FolderArgument};
use crate::out_folder;
use crate::output::{note, say};

const ATTEMPTS: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const PAGE_ROWS_MAX: usize = 4096;
/// What a page that is too large is refused with.
const PROGRAM_LIMIT_EXCEEDED: &str = "54000";
const OUT_OF_MEMORY: &str = "53200";
const COPY_TOO_STALE: &str = "55T02";

#[derive(clap::Args)]
pub struct Arguments {
    /// The folder to make. It must be new or empty
    backup: PathBuf,

    #[command(flatten)]
    folder: FolderArgument,

    /// Go on without a site that is away. The backup then lacks its rows and those of its groups, and says so. May be repeated
    #[arg(long, value_name = "SITE")]
    without: Vec<String>,
}

#[derive(Clone)]
struct Site {
    name: String,
    target: Target,
    /// Those of whose rows it is the first writer.
    owners: Vec<String>,
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (folder, out, began) = (arguments.folder.open()?, &arguments.backup, Instant::now());
    let (sites, lacking) = sites(&folder, &arguments.without)?;
    ensure!(out_folder::is_missing_or_empty(out), "{} is not empty; give a new folder", out.display());
    out_folder::make_private(out)?;

    let (mut attempt, mut page_rows_max) = (1, PAGE_ROWS_MAX);
    let mut manifest = loop {
        let error = match copy_all(&sites, out, attempt, page_rows_max).await {
            Ok(manifest) => break manifest,
            Err(error) => error,
        };
        fs::read_dir(out)?.try_for_each(|entry| fs::remove_file(entry?.path()))?;
        match error.downcast_ref().map(Failure::code).filter(|_| attempt < ATTEMPTS) {
            None => return Err(error.context("no backup was made; see `tidemark status`, and --without")),
            Some(PROGRAM_LIMIT_EXCEEDED | OUT_OF_MEMORY) => page_rows_max = page_rows_max.div_ceil(16),
            Some(_) => {}
        }
        note!("{error:#}\nStarting again.");
        attempt += 1;
        tokio::time::sleep(RETRY_PAUSE).await;
    };
    manifest.lacking = lacking;
    manifest.table_parts().context("the backup could not be restored")?;
    manifest.seal(out).with_context(|| format!("cannot finish {}", out.display()))?;
    say!("Saved {}, in {:.1} s.", manifest.summary(), began.elapsed().as_secs_f64());
    Ok(())
}

/// The sites to ask, and the owners that are left out. No copy of those is complete while one of their writers is away.
fn sites(folder: &Folder, without: &[String]) -> anyhow::Result<(Vec<Site>, BTreeSet<String>)> {
    let endpoints = folder.endpoints()?;
    let topology = folder.topology()?;
    for name in without {
        ensure!(topology.sites.contains(name), "there is no site {name}");
    }
    let is_lacking = |owner: &String| topology.writers(owner).iter().any(|writer| without.contains(writer));
    let (lacking, copied): (BTreeSet<_>, _) = topology.owners().cloned().partition(is_lacking);
    let site = |name: &String| {
        let owners = copied.iter().filter(|owner| topology.writers(owner)[0] == *name).cloned().collect();
        Ok(Site { name: name.clone(), target: endpoints.direct(name)?, owners })
    };
    let sites = topology.sites.iter().filter(|name| !without.contains(name)).map(site);
    Ok((sites.collect::<anyhow::Result<_>>()?, lacking))
}

/// Each attempt begins with another node of each site.
async fn copy_all(sites: &[Site], out: &Path, attempt: usize, page_rows_max: usize) -> anyhow::Result<Manifest> {
    // Logins are slow and the present is kept for a few seconds only, so they come first.
    let connect = |site: Site| async move { Ok(site.target.connect(attempt).await?) };
    let connections = at_each(sites, sites.to_vec(), connect).await?;
    let presents = at_each(sites, connections, async |mut connection| {
        let answer = ask(&mut connection, "SET tidemark.max_lag = 0; SELECT 1; SHOW tidemark.position").await?;
        let position = answer.outcomes.last().and_then(|outcome| outcome.value()).context("it gave no position")?;
        Ok((connection, position.to_owned()))
    });
    let (connections, presents): (Vec<_>, Vec<_>) = presents.await?.into_iter().unzip();
    // The latest, so that the backup has all that any site had acknowledged when it began.
    let position = presents.into_iter().max().context("the cluster has no site")?;
    let open = |mut connection| {
        let sql = format!("SET tidemark.at = '{position}'; BEGIN READ ONLY; SELECT 1");
        async move { Ok(ask(&mut connection, &sql).await.map(|_| connection)?) }
    };
    let connections = at_each(sites, connections, open).await?;

    // A change to the schema reaches each site after its position has passed. A block that it reaches later still is refused.
    let dumps = at_each(sites, connections, async |mut connection| {
        let dump = ask(&mut connection, SCHEMA_QUERY).await?.outcomes.pop().unwrap_or_default().rows;
        Ok((connection, dump))
    });
    let (connections, mut dumps): (Vec<_>, Vec<_>) = dumps.await?.into_iter().unzip();
    if let Some(other) = dumps.iter().position(|dump| *dump != dumps[0]) {
        let message = format!("{} and {} do not have the same schema yet", sites[0].name, sites[other].name);
        return Err(Failure::Error { code: COPY_TOO_STALE.into(), message }.into());
    }
    let manifest = Manifest::new(position, dumps.swap_remove(0))?;
    manifest.tables.iter().try_for_each(|table| File::create_new(out.join(&table.file)).map(drop))?;
    let manifest = Arc::new(Mutex::new(manifest));
    let copy = |(connection, site)| copy_site(connection, site, out.to_owned(), manifest.clone(), page_rows_max);
    at_each(sites, connections.into_iter().zip(sites.to_vec()).collect(), copy).await?;
    Ok(Arc::into_inner(manifest).expect("every copy has ended").into_inner().expect("nothing panics under this lock"))
}

/// The sites' pages are mixed in each table's file, which lets a restore keep all sites busy.
async fn copy_site(
    mut connection: Connection,
    site: Site,
    out: PathBuf,
    manifest: Arc<Mutex<Manifest>>,
    page_rows_max: usize,
) -> anyhow::Result<()> {
    let lock = || manifest.lock().expect("nothing panics under this lock");
    let tables = lock().tables.clone();
    if lock().definitions("sequence").next().is_some() {
        let mut answer = ask(&mut connection, "SELECT * FROM tidemark.sequence_blocks").await?;
        lock().add_blocks(answer.outcomes.pop().unwrap_or_default().rows)?;
    }
    for (number, table) in tables.iter().enumerate() {
        let path = out.join(&table.file);
        let mut file = File::options().append(true).open(&path)?;
        for owner in site.owners.iter().filter(|&owner| table.home.as_ref().is_none_or(|home| home == owner)) {
            let mut pages = Pages::new(table, owner, page_rows_max);
            while let Some(page) = pages.next(&mut connection).await? {
                let mut manifest = lock();
                file.write_all(&page.data).with_context(|| format!("cannot write {}", path.display()))?;
                manifest.tables[number].rows += page.rows;
                manifest.owners.extend((page.rows > 0).then(|| owner.clone()));
            }
        }
    }
    Ok(())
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
