//! `tidemark restore URL`: makes a new cluster from a continuous backup, as of any position that every site has saved.

pub mod copy_ends;
mod extract;
pub mod lost_port;
mod point;
mod receipts;
pub mod resume;
mod seeding;
mod table;

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_archive::{Bucket, Inventory};
use tidemark_plan::{Cluster, Nodes, Restored};

use self::point::{Point, shown};
use crate::local::{Folder, FolderArgument, Launch, fill_in_ports, new_cluster_id, until_interrupted};
use crate::output::{note, say};
use crate::source::Source;

#[derive(clap::Args, Default, PartialEq)]
#[group(id = "continuous")]
#[command(next_help_heading = "From a URL")]
pub struct Arguments {
    /// A time with its offset, such as '2030-01-31 14:05:00Z', or a position [default: the last that every site has saved]
    #[arg(long, value_name = "TIME_OR_POSITION")]
    until: Option<String>,

    /// The key that the backup is encrypted with
    #[arg(long, value_name = "FILE")]
    key_file: Option<PathBuf>,

    /// Which cluster's backup, if several have saved to the URL
    #[arg(long, value_name = "ID")]
    history: Option<String>,

    /// Go past the end of what this site has saved. Its rows are then incomplete, and must be accepted. May be repeated
    #[arg(long, value_name = "SITE")]
    without: Vec<String>,

    /// Bring back only this table, into the running cluster in DIR
    #[arg(long, requires = "new_name", conflicts_with_all = ["check", "no_start", "write_cluster", "node"])]
    table: Option<String>,

    /// The name of the new table that gets its rows
    #[arg(long = "as", value_name = "NAME", requires = "table")]
    new_name: Option<String>,

    /// Only make DIR, and leave it to `tidemark up` to start the cluster
    #[arg(long)]
    no_start: bool,

    /// Only write the cluster file to deploy, for nodes on machines of their own
    #[arg(long, value_name = "FILE", conflicts_with = "check")]
    write_cluster: Option<PathBuf>,

    /// Only fill this node's data folder, as of the position in its deployed cluster file
    #[arg(long, value_name = "NAME", requires_all = ["cluster", "data_dir"])]
    #[arg(conflicts_with_all = ["until", "history", "without", "write_cluster", "check"])]
    node: Option<String>,

    /// That node's cluster file
    #[arg(long, value_name = "FILE", requires = "node")]
    cluster: Option<PathBuf>,

    /// That node's data folder, which must be new or empty
    #[arg(long, value_name = "DIR", requires = "node")]
    data_dir: Option<PathBuf>,
}

pub fn run(url: &str, arguments: &Arguments, folder: &FolderArgument, only_checks: bool) -> anyhow::Result<()> {
    let bucket = Bucket::open(url, arguments.key_file.clone())?;
    if let (Some(node), Some(file), Some(data)) = (&arguments.node, &arguments.cluster, &arguments.data_dir) {
        return restore_node(&bucket, node, file, data);
    }
    let Arguments { history, until, without, table, .. } = arguments;
    let point = Point::find(&bucket, history.as_deref(), until.as_deref(), without, table.is_none())?;
    let at = shown(point.choice.position);
    if only_checks {
        let merged = tidemark_archive::restore_and_read_on(&bucket, &point.choice, &|_| Ok(()), &|_, _, _| {})?;
        seeding::warn_of(&merged.later_flaws);
        let behind = Vec::from_iter(point.choice.incomplete.iter().cloned());
        let advice = super::unaccepted::advice(&behind, "tidemark restore --accept");
        match behind.is_empty() {
            true => say!("{url} is whole as of {at}."),
            false => say!("{url} is undamaged, but incomplete as of {at}.{advice}"),
        }
    } else if let Some(names) = arguments.table.as_deref().zip(arguments.new_name.as_deref()) {
        table::restore(&bucket, &point, names, &folder.open()?)?;
    } else if let Some(path) = &arguments.write_cluster {
        ensure!(!path.exists(), "{} exists; name a new file", path.display());
        std::fs::write(path, new_cluster(&point)?.to_toml())
            .with_context(|| format!("cannot write {}", path.display()))?;
        say!(
            "Wrote {}, for the cluster as of {at}.\nCorrect its addresses and deploy it. Before a node first starts, run \
             `tidemark restore {url} --node NAME --cluster FILE --data-dir DIR` on its machine.",
            path.display()
        );
    } else {
        restore_here(&bucket, &point, &folder.dir, !arguments.no_start)?;
    }
    Ok(())
}

fn new_cluster(Point { history, generation, age, choice, ends }: &Point) -> anyhow::Result<Cluster> {
    let restored = Restored {
        history: history.clone(),
        position: choice.position.to_string(),
        is_time: !choice.belated.is_empty(),
        generation: *generation,
        age: *age,
        without: choice.incomplete.iter().cloned().collect(),
        ends: ends.clone(),
    };
    let saved = Cluster::parse(&choice.file).context("cannot read the backup's cluster file")?;
    Ok(Cluster { id: None, restored: Some(restored), ..saved })
}

/// Returns the owners whose rows start closed to writers.
fn make_folder(bucket: &Bucket, point: &Point, folder: &Folder) -> anyhow::Result<Vec<String>> {
    let lock = folder.lock()?;
    ensure!(
        !folder.has_cluster() && !folder.nodes().exists(),
        "{folder} has a cluster, and a restore from a URL makes a new one; give another --dir"
    );
    let mut cluster = Cluster { id: Some(new_cluster_id()), ..new_cluster(point)? };
    cluster.sites.iter_mut().for_each(|site| site.nodes = Nodes::Count(site.nodes.count()));
    // A rehearsal must not write to the real cluster's backups.
    cluster.settings.backup = None;
    note!("Restoring to {}.", shown(point.choice.position));
    let draft = folder.path.join("nodes.unfinished");
    let _ = std::fs::remove_dir_all(&draft);
    let names = cluster.sites.iter().flat_map(|it| (1..=it.nodes.count()).map(move |n| format!("{}-{n}", it.name)));
    let nodes = Vec::from_iter(names.map(|name| (draft.join(&name), name)));
    let closed = seeding::fill(bucket, &point.choice, &cluster, &nodes);
    let closed = closed.inspect_err(|_| drop(std::fs::remove_dir_all(&draft))).context("nothing was restored")?;
    cluster.restored = None;
    // The claim on the ports counts only once the cluster file is there.
    let _reservation = fill_in_ports(&mut cluster, folder)?;
    std::fs::rename(&draft, folder.nodes())?;
    folder.replace(&lock, &folder.cluster_file(), &cluster.to_toml())?;
    Ok(closed)
}

fn launch(dir: &Path) -> Launch {
    Launch {
        dir: dir.into(),
        cluster: None,
        schema: None,
        memory_mib: None,
        owner_pid: None,
        keeps_ports: false,
        tls: false,
        patience: Duration::from_secs(300),
    }
}

fn restore_here(bucket: &Bucket, point: &Point, dir: &Path, starts: bool) -> anyhow::Result<()> {
    let (began, folder) = (Instant::now(), Folder::create(dir)?);
    let closed = make_folder(bucket, point, &folder)?;
    let next = if starts {
        tokio::runtime::Runtime::new()?.block_on(until_interrupted(async { launch(dir).start().await?.let_go() }))?;
        format!("All sites serve, as {folder}/endpoints.json says, until `{}`", folder.command("down"))
    } else {
        format!("Start it with `{}`", folder.command("up"))
    };
    say!("Restored to {} in {:.1} s. {next}.", shown(point.choice.position), began.elapsed().as_secs_f64());
    note!("note: the new cluster saves no backups until you apply a cluster file that has [backup].");
    ensure!(
        closed.is_empty(),
        "some rows must be accepted.{}",
        super::unaccepted::advice(&closed, &folder.command("restore --accept"))
    );
    Ok(())
}

fn restore_node(bucket: &Bucket, node: &str, file: &Path, data: &Path) -> anyhow::Result<()> {
    let (cluster, file) = (Source::read(file)?.cluster()?, file.display());
    let restored = cluster.restored.as_ref().filter(|_| cluster.id.is_some());
    let restored =
        restored.with_context(|| format!("{file} was not deployed from `tidemark restore --write-cluster`"))?;
    let mut inventory = Inventory::take(bucket, &restored.history)?;
    let mut choice = inventory.choose_sound(restored.position.parse()?, &restored.without)?;
    if restored.is_time {
        choice = inventory.choose_as_time(choice, &restored.without)?;
    }
    inventory.extend(&mut choice, &restored.ends);
    let closed = seeding::fill(bucket, &choice, &cluster, &[(data.into(), node.into())])?;
    say!("{node} has its rows as of {}, and can be started.", shown(choice.position));
    if !closed.is_empty() {
        note!("warning:{}", super::unaccepted::advice(&closed, "tidemark restore --accept"));
    }
    Ok(())
}
