//! `tidemark deploy`. Run again on the same folder, it keeps the authority, the secrets, the placement and the flags.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidemark_plan::Cluster;
use tidemark_server::{AUTHORITY_FILE, Authority, Secrets, private_files};

use crate::local::{Folder, Lock, Wanted, new_cluster_id, refuse_earlier_release};
use crate::out_folder;
use crate::output::say;
use crate::source::Source;
use crate::survey::{Member, Roster};

const DATA_DIR_DEFAULT: &str = "/var/lib/tidemark";
/// All that `authority` holds. None of it can be made again for a cluster that is running.
const HOME_FILES: [&str; 5] = [AUTHORITY_FILE, "authority.key", "secrets.toml", "cluster.toml", "flags.json"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file. It must list every node's addresses
    cluster: PathBuf,

    /// The folder to write. Give the same again to renew the certificates, or after a change of address
    #[arg(long, value_name = "DIR")]
    out: PathBuf,

    #[command(flatten)]
    flags: Flags,
}

/// One that is not given keeps the value that it had in the last `deploy` to the same folder.
#[derive(clap::Args, Default, Serialize, Deserialize)]
#[command(next_help_heading = "Remembered from one run to the next")]
struct Flags {
    /// Where each node keeps its data, on its own machine. The node's name is added [at first: /var/lib/tidemark]
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,

    /// Each node's memory budget [at first: 4096]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(16..1 << 30))]
    memory: Option<u64>,

    /// For trials: nodes add the cluster file's delays to their links, and obey `tidemark fault`. `=false` ends that
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    inject_faults: Option<bool>,
}

impl Flags {
    fn or_remembered(self, file: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(file)?)?);
        let earlier = if file.exists() { read().with_context(|| file.display().to_string())? } else { Self::default() };
        Ok(Self {
            data_dir: self.data_dir.or(earlier.data_dir),
            memory: self.memory.or(earlier.memory),
            inject_faults: self.inject_faults.or(earlier.inject_faults),
        })
    }

    fn injects_faults(&self) -> bool {
        self.inject_faults == Some(true)
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (out, shown) = (&arguments.out, arguments.out.display());
    let home = out.join("authority");
    let is_empty = out_folder::is_missing_or_empty(out);
    ensure!(is_empty || home.exists(), "{shown} holds other files, or has lost `authority`; give a new folder");
    let mut cluster = resolve(&Source::read(&arguments.cluster)?, &home.join("cluster.toml"))?;
    if let Some(file) = missing_file(&home).filter(|_| !is_empty) {
        bail!(
            "{} is missing, and a new one would not be the running cluster's. Nothing has been changed. Put it back, \
             or deploy the operator's resolved-cluster.toml into a new folder and restart all nodes together",
            file.display()
        );
    }
    let flags = arguments.flags.or_remembered(&home.join("flags.json"))?;
    ensure!(
        !is_empty || cluster.id.is_none() || flags.data_dir.is_some(),
        "{} is of a cluster that exists, and a new folder does not know where its nodes keep their data; give --data-dir \
         (it was {DATA_DIR_DEFAULT}, unless you chose another). For a new cluster, remove [ids] from the file",
        arguments.cluster.display()
    );
    cluster.id.get_or_insert_with(new_cluster_id);
    // Nothing is written for a file that lacks addresses.
    Roster::new(cluster.clone(), Secrets::generate(), None)?;

    out_folder::make_private(&home)?;
    private_files::replace(&home.join("flags.json"), &serde_json::to_string_pretty(&flags)?)?;
    let authority = Authority::load_or_generate(&home)?;
    let secrets = load_secrets(&home, &flags)?;
    // The only record of the order of sites, and of the ids, that a later `deploy` can find.
    private_files::replace(&home.join("cluster.toml"), &cluster.to_toml())?;
    let roster = Roster::new(cluster, secrets, None)?;
    for member in &roster.members {
        let folder = out.join("nodes").join(&member.name);
        let written = write_node(&folder, &flags, &authority, &roster, member);
        written.with_context(|| format!("cannot write {}", folder.display()))?;
    }
    let count = roster.members.len();
    write_operator(&out.join("operator"), &authority, &roster)?;

    say!("Wrote {shown}, for {count} nodes:\n");
    say!("  nodes/NAME  Copy each to its own machine alone, and run the `start` in it. docs/deploying.md has a unit.");
    say!("  operator    The --dir for `status`, `apply` and `load`. Its endpoints.json has the connection strings.");
    say!("  authority   Signs certificates. Keep it safe, and off the nodes.");
    Ok(())
}

/// Whether `out` is the folder that `deploy` wrote for the cluster of `roster`, and has lost nothing.
pub fn is_home_of(out: &Path, roster: &Roster) -> bool {
    let home = out.join("authority");
    missing_file(&home).is_none()
        && Secrets::load(&home.join("secrets.toml")).is_ok_and(|it| it.admin_token == roster.secrets.admin_token)
}

fn missing_file(home: &Path) -> Option<PathBuf> {
    HOME_FILES.iter().map(|name| home.join(name)).find(|file| !file.exists())
}

/// Records in `out` that the cluster is changing to `cluster`. The `renewed` nodes get whole folders, and the others the file.
pub fn follow_change(out: &Path, cluster: &Cluster, renewed: &[&Member]) -> anyhow::Result<()> {
    let home = out.join("authority");
    let (flags, authority) =
        (Flags::default().or_remembered(&home.join("flags.json"))?, Authority::load_or_generate(&home)?);
    let roster = Roster::new(cluster.clone(), load_secrets(&home, &flags)?, None)?;
    private_files::replace(&home.join("cluster.toml"), &cluster.to_toml())?;
    for member in &roster.members {
        let folder = out.join("nodes").join(&member.name);
        if renewed.iter().any(|it| it.name == member.name) {
            write_node(&folder, &flags, &authority, &roster, member)?;
        } else if folder.exists() {
            private_files::replace(&folder.join("cluster.toml"), &cluster.to_toml())?;
        }
    }
    Ok(())
}

fn load_secrets(home: &Path, flags: &Flags) -> anyhow::Result<Secrets> {
    let mut secrets = Secrets::load_or_generate(&home.join("secrets.toml"))?;
    if !flags.injects_faults() {
        secrets.fault_token.clear();
    }
    Ok(secrets)
}

/// Keeps the order and the ids of an earlier deployment, since the data depends on them.
fn resolve(source: &Source, earlier_file: &Path) -> anyhow::Result<Cluster> {
    if !earlier_file.exists() {
        return Ok(Wanted::new(source)?.into_cluster());
    }
    let (earlier, mut cluster) = (Source::read(earlier_file)?.cluster()?, source.cluster()?);
    refuse_earlier_release(&earlier, earlier_file.display())?;
    ensure!(cluster.id.is_none() || cluster.id == earlier.id, "{} is of another cluster", source.name);
    let advice = "changes the sites, their order, the groups or the copies, so the nodes would refuse their data; \
                  change a running cluster with `tidemark apply`, or give a new folder for a new one. If it has been \
                  applied, give the resolved-cluster.toml from the operator's folder";
    if cluster.placement_number > earlier.placement_number {
        // It is the file that `apply` has left in an operator's folder.
        let cluster = Wanted::new(source)?.into_cluster();
        let [old, new] = [&earlier, &cluster].map(|it| tidemark_plan::plan(it).plan.placement.spec().clone());
        ensure!(old.may_be_of_one_cluster_with(&new), "{} is of another cluster", source.name);
        return Ok(Cluster { id: earlier.id, ..cluster });
    }
    let is_known = |site: &tidemark_plan::Site| earlier.site(&site.name).is_some();
    ensure!(
        cluster.sites.len() == earlier.sites.len() && cluster.sites.iter().all(is_known),
        "{} {advice}",
        source.name
    );
    cluster.keep_ids_of(&earlier);
    cluster.order = cluster.order.or(earlier.order.clone());
    let wanted = Wanted::new(&Source { name: source.name.clone(), text: cluster.to_toml() })?;
    ensure!(wanted.has_placement_of(&earlier), "{} {advice}", source.name);
    Ok(wanted.into_cluster())
}

fn write_node(
    folder: &Path,
    flags: &Flags,
    authority: &Authority,
    roster: &Roster,
    member: &Member,
) -> anyhow::Result<()> {
    out_folder::make_private(folder)?;
    fs::write(folder.join("cluster.toml"), roster.cluster.to_toml())?;
    roster.secrets.for_node_at(&member.site).save(&folder.join("secrets.toml"))?;
    authority.issue(&folder.join("tls"), &member.name, &member.hosts())?;

    let (name, memory) = (&member.name, flags.memory.unwrap_or(4096));
    let data_dir = flags.data_dir.as_deref().unwrap_or(Path::new(DATA_DIR_DEFAULT));
    let data = format!("'{}'", data_dir.join(name).to_string_lossy().replace('\'', "'\\''"));
    let faults = if flags.injects_faults() { r#" --inject-faults "$data.faults.json""# } else { "" };
    let script = format!(
        r#"#!/bin/sh
# Runs {name}. More flags for `tidemark node` may follow. TIDEMARK names the program, if it is not on the path.
set -eu
here=$(dirname "$0")
data={data}
exec "${{TIDEMARK:-tidemark}}" node "$here/cluster.toml" --name={name} --secrets "$here/secrets.toml" \
    --tls "$here/tls" --data-dir "$data" --memory-mib {memory}{faults} "$@"
"#
    );
    fs::write(folder.join("start"), script)?;
    Ok(fs::set_permissions(folder.join("start"), Permissions::from_mode(0o755))?)
}

/// It has the form of a folder from `up`, so that the same commands work on it, and it may be moved.
fn write_operator(path: &Path, authority: &Authority, roster: &Roster) -> anyhow::Result<()> {
    out_folder::make_private(path)?;
    let folder = Folder::at(path)?;
    let lock = folder.lock()?;
    folder.change_state(&lock, |state| state.is_deployed = true)?;
    replace_secrets(&folder.secrets_file(), &Secrets { node_secret: String::new(), ..roster.secrets.clone() })?;
    authority.publish(&folder.tls())?;

    write_operator_files(&folder, &lock, roster)
}

/// Those that name the nodes.
pub fn write_operator_files(folder: &Folder, lock: &Lock, roster: &Roster) -> anyhow::Result<()> {
    folder.replace(lock, &folder.cluster_file(), &roster.cluster.to_toml())?;
    let roster = Roster { authority_file: Some(Path::new("tls").join(AUTHORITY_FILE)), ..roster.clone() };
    let endpoints = json!({ "sites": roster.endpoints(|_, _| ()) });
    folder.replace(lock, &folder.endpoints_file(), &format!("{endpoints:#}\n"))
}

/// For a copy. The original is in `authority`.
fn replace_secrets(path: &Path, secrets: &Secrets) -> anyhow::Result<()> {
    if path.exists() {
        fs::remove_file(path)?;
    }
    secrets.save(path)
}
