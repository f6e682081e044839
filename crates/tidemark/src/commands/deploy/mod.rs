//! `tidemark deploy`. Run again on the same folder, it keeps the authority, the secrets, the placement and the flags.

mod keys;
mod terminals;

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::json;
use tidemark_plan::Cluster;
use tidemark_server::{ADMINISTRATOR_FILES, AUTHORITY_FILE, NodeTrust, Secrets, Trust, private_files};

use self::keys::{KEY_FILES, Keys, Step};
use crate::local::{Folder, Lock, Wanted, new_cluster_id, refuse_earlier_release};
use crate::out_folder;
use crate::output::{note, say};
use crate::risks::AcceptedRisks;
use crate::source::Source;
use crate::survey::{Member, NODES_AUTHORITY_FILE, Roster};

const DATA_DIR_DEFAULT: &str = "/var/lib/tidemark";
/// What `authority` holds beside the [`KEY_FILES`]. None of it can be made again for a cluster that is running.
const HOME_FILES: [&str; 2] = ["cluster.toml", "flags.json"];

#[derive(clap::Args)]
pub struct Arguments {
    /// The cluster file. It must list every node's addresses
    cluster: PathBuf,

    /// The folder to write. Give the same again to renew the certificates, or after a change of address
    #[arg(long, value_name = "DIR")]
    out: PathBuf,

    /// Also write a client certificate for this administrator, in DIR/administrators/ROLE. May be given more than once
    #[arg(long = "administrator", value_name = "ROLE")]
    administrators: Vec<String>,

    /// Take the next step in replacing the authority, the node secret and the tokens, with no outage. See docs/secrets.md
    #[arg(long, value_name = "STEP")]
    rotate: Option<Step>,

    /// Take that step although this node or site has not loaded the last, as it is stolen or lost. May be given more than once
    #[arg(long, value_name = "NODE", requires = "rotate")]
    without: Vec<String>,

    /// Take that step without asking the nodes whether they have loaded the last
    #[arg(long, requires = "rotate", conflicts_with = "without")]
    unchecked: bool,

    #[command(flatten)]
    risks: AcceptedRisks,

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

    /// Each node's memory budget, of at least 1280 [at first: 4096]
    #[arg(long, value_name = "MIB", value_parser = clap::value_parser!(u64).range(16..1 << 30))]
    memory: Option<u64>,

    /// For trials: nodes add the cluster file's delays to their links, and obey `tidemark fault`. `=false` ends that
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    inject_faults: Option<bool>,

    /// Whether administrators need a client certificate beside their password [at first: true]
    #[arg(long, num_args = 0..=1, require_equals = true, default_missing_value = "true", value_name = "BOOL")]
    administrator_certificates: Option<bool>,

    /// The root certificate of a company's own authority, for operators and terminals to trust. An empty file ends that
    #[arg(long, value_name = "FILE", value_parser = read_authority)]
    company_authority: Option<String>,
}

fn read_authority(path: &str) -> Result<String, String> {
    let text = fs::read_to_string(path).map_err(|error| error.to_string())?;
    match Trust::of(&text) {
        _ if text.contains("PRIVATE KEY") => Err("it holds a private key, which terminals must not get".into()),
        Err(error) if !text.is_empty() => Err(error.to_string()),
        _ => Ok(text),
    }
}

impl Flags {
    fn or_remembered(self, file: &Path) -> anyhow::Result<Self> {
        let read = || anyhow::Ok(serde_json::from_slice::<Self>(&fs::read(file)?)?);
        let earlier = if file.exists() { read().with_context(|| file.display().to_string())? } else { Self::default() };
        Ok(Self {
            data_dir: self.data_dir.or(earlier.data_dir),
            memory: self.memory.or(earlier.memory),
            inject_faults: self.inject_faults.or(earlier.inject_faults),
            administrator_certificates: self.administrator_certificates.or(earlier.administrator_certificates),
            company_authority: self.company_authority.or(earlier.company_authority),
        })
    }

    fn injects_faults(&self) -> bool {
        self.inject_faults == Some(true)
    }

    /// All that a client port's certificate may come from.
    fn authorities_of_clients(&self, keys: &Keys) -> String {
        keys.authorities_of_clients() + self.company_authority.as_deref().unwrap_or_default()
    }
}

pub async fn run(arguments: Arguments) -> anyhow::Result<()> {
    let (out, shown) = (&arguments.out, arguments.out.display());
    let home = out.join("authority");
    let is_empty = out_folder::is_missing_or_empty(out);
    ensure!(is_empty || home.exists(), "{shown} holds other files, or has lost `authority`; give a new folder");
    let source = Source::read(&arguments.cluster)?;
    let mut cluster = resolve(&source, &home.join("cluster.toml"))?;
    if let Some(file) = missing_file(&home).filter(|_| !is_empty) {
        bail!(
            "{} is missing, and a new one would not be the running cluster's. Nothing has been changed. Put it back, \
             or deploy the operator's resolved-cluster.toml into a new folder and restart all nodes together",
            file.display()
        );
    }
    let mut flags = arguments.flags.or_remembered(&home.join("flags.json"))?;
    // Only here, since `apply` gives no certificate to the operator of a cluster from an earlier release.
    flags.administrator_certificates.get_or_insert(true);
    ensure!(
        !is_empty || cluster.id.is_none() || flags.data_dir.is_some(),
        "{} is of a cluster that exists, and a new folder does not know where its nodes keep their data; give --data-dir \
         (it was {DATA_DIR_DEFAULT}, unless you chose another). For a new cluster, remove [ids] from the file",
        arguments.cluster.display()
    );
    let is_new = is_empty && cluster.id.is_none();
    cluster.id.get_or_insert_with(new_cluster_id);
    // Nothing is written for a file that lacks addresses.
    Roster::new(cluster.clone(), Secrets::generate(), None)?;
    check_admin_sites(&source, &cluster, is_new)?;
    check_risks(&arguments.risks, &home, (&cluster, &flags), is_new)?;
    let is_plain_name = |role: &&String| Path::new(role).file_name().is_some_and(|name| name == role.as_str());
    if let Some(role) = arguments.administrators.iter().find(|role| !is_plain_name(role)) {
        bail!("the role `{role}` cannot be the name of a folder");
    }
    if let Some(step) = arguments.rotate {
        ensure!(!is_empty, "{shown} has nothing to rotate; give the folder that the cluster was deployed from");
        rotate(&home, step, &cluster, (!arguments.unchecked).then_some(&arguments.without)).await?;
    }

    out_folder::make_private(&home)?;
    private_files::replace(&home.join("flags.json"), &serde_json::to_string_pretty(&flags)?)?;
    let keys = Keys::load(&home, flags.injects_faults())?;
    // The only record of the order of sites, and of the ids, that a later `deploy` can find.
    private_files::replace(&home.join("cluster.toml"), &cluster.to_toml())?;
    let mut roster = Roster::new(cluster, keys.secrets_of_operators().clone(), None)?;
    // libpq takes the first host that answers, and tries no other after a certificate that it does not trust.
    roster.members.sort_by_key(|member| arguments.without.contains(&member.name));
    for member in &roster.members {
        let folder = out.join("nodes").join(&member.name);
        let written = write_node(&folder, &flags, &keys, &roster, member);
        written.with_context(|| format!("cannot write {}", folder.display()))?;
    }
    let count = roster.members.len();
    let authorities = flags.authorities_of_clients(&keys);
    write_operator(&out.join("operator"), &keys, &authorities, &roster)?;
    terminals::write(out, &roster, &authorities)?;
    for role in &arguments.administrators {
        let folder = out.join("administrators").join(role);
        out_folder::make_private(&folder)?;
        keys.signer().issue_to_administrator(&folder, role)?;
        private_files::replace(&folder.join(AUTHORITY_FILE), &authorities)?;
    }

    say!("Wrote {shown}, for {count} nodes:\n");
    say!("  nodes/NAME  Copy each to its own machine alone, and run the `start` in it. docs/deploying.md has a unit.");
    say!(
        "  operator    The --dir for `status`, `apply` and `load`. Its endpoints.json has the first administrator's logins."
    );
    say!(
        "  terminals   A folder for each site's terminals. Their `dsn` can write rows there, and change no table or role."
    );
    say!("  roles       The SQL that makes those roles. Run it once, at an admin site.");
    say!("  authority   Signs certificates. Keep it safe, and off the nodes.");
    roster.cluster.describe_uncopied_rows().inspect(|sentence| note!("warning: {sentence}"));
    if let Some(step) = keys.step {
        let next = Step::after(keys.step).name();
        say!(
            "\nThis is the step `{}` of a rotation. Install each node's folder and reload it, and then run `--rotate {next}`.",
            step.name()
        );
        say!("Terminals need their new tls/{AUTHORITY_FILE} before `--rotate finish`.");
    }
    Ok(())
}

/// Does nothing if `step` has been taken. It first asks all nodes but the `absent` ones, or with no such list, none.
async fn rotate(home: &Path, step: Step, cluster: &Cluster, absent: Option<&Vec<String>>) -> anyhow::Result<()> {
    let keys = Keys::load(home, false)?;
    if keys.step == Some(step) {
        return Ok(());
    }
    let due = Step::after(keys.step);
    ensure!(step == due, "the next step is `--rotate {}`. Without --rotate, this writes the last again", due.name());
    if let Some(absent) = absent {
        let roster = Roster::new(cluster.clone(), keys.secrets_of_operators().clone(), None)?;
        let absent = absent.iter().map(|name| roster.named(name)).collect::<anyhow::Result<Vec<_>>>()?.concat();
        keys.check_loaded(roster.members.iter().filter(|it| absent.iter().all(|other| other.name != it.name))).await?;
    }
    Keys::advance(home, step)
}

/// A cluster that exists is only warned, so that its certificates can always be renewed.
fn check_admin_sites(source: &Source, cluster: &Cluster, is_new: bool) -> anyhow::Result<()> {
    if cluster.sites.len() > 1 && cluster.settings.admin_sites.is_empty() {
        let danger = "one captured node at any site could change the schema and the roles of all";
        let file: toml::Table = source.text.parse()?;
        ensure!(
            !is_new || file.get("settings").is_some_and(|settings| settings.get("admin_sites").is_some()),
            "{} has no `admin_sites`, so {danger}. Under [settings], list the sites that may, such as admin_sites = {:?}",
            source.name,
            Vec::from_iter(cluster.sites.iter().take(2).map(|site| &site.name))
        );
        note!("warning: `admin_sites` is empty, so {danger}.");
    }
    Ok(())
}

/// Against what the last `deploy` has left in `home`.
fn check_risks(
    risks: &AcceptedRisks,
    home: &Path,
    (cluster, flags): (&Cluster, &Flags),
    is_new: bool,
) -> anyhow::Result<()> {
    if is_new {
        risks.check_spare_copy(cluster)?;
    }
    let earlier_memory = Flags::default().or_remembered(&home.join("flags.json"))?.memory;
    flags.memory.filter(|&mib| Some(mib) != earlier_memory).map_or(Ok(()), |mib| risks.check_memory(mib))?;
    let file = home.join("cluster.toml");
    risks.check_file(cluster, file.exists().then(|| Source::read(&file)?.cluster()).transpose()?.as_ref())
}

/// Whether `out` is the folder that `deploy` wrote for the cluster of `roster`, and has lost nothing.
pub fn is_home_of(out: &Path, roster: &Roster) -> bool {
    let home = out.join("authority");
    missing_file(&home).is_none()
        && Keys::load(&home, false).is_ok_and(|it| it.secrets_of_operators().admin_token == roster.secrets.admin_token)
}

fn missing_file(home: &Path) -> Option<PathBuf> {
    KEY_FILES.iter().chain(&HOME_FILES).map(|name| home.join(name)).find(|file| !file.exists())
}

/// Records in `out` that the cluster is changing to `cluster`. The `renewed` nodes get whole folders, and the others the file.
pub fn follow_change(out: &Path, cluster: &Cluster, renewed: &[&Member]) -> anyhow::Result<()> {
    let home = out.join("authority");
    let flags = Flags::default().or_remembered(&home.join("flags.json"))?;
    let keys = Keys::load(&home, flags.injects_faults())?;
    let roster = Roster::new(cluster.clone(), keys.secrets_of_operators().clone(), None)?;
    private_files::replace(&home.join("cluster.toml"), &cluster.to_toml())?;
    for member in &roster.members {
        let folder = out.join("nodes").join(&member.name);
        if renewed.iter().any(|it| it.name == member.name) {
            write_node(&folder, &flags, &keys, &roster, member)?;
        } else if folder.exists() {
            private_files::replace(&folder.join("cluster.toml"), &cluster.to_toml())?;
        }
    }
    terminals::write(out, &roster, &flags.authorities_of_clients(&keys))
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

fn write_node(folder: &Path, flags: &Flags, keys: &Keys, roster: &Roster, member: &Member) -> anyhow::Result<()> {
    out_folder::make_private(folder)?;
    fs::write(folder.join("cluster.toml"), roster.cluster.to_toml())?;
    keys.secrets_of_node_at(&member.site).save(&folder.join("secrets.toml"))?;
    let trust = NodeTrust {
        authorities: &keys.authorities_of_nodes(),
        for_clients: keys.signer_for_clients(),
        for_operators: keys.signer_for_operators(),
        checks_administrators: flags.administrator_certificates == Some(true),
    };
    keys.signer().issue_with(&folder.join("tls"), &member.name, &member.hosts(), &trust)?;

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
fn write_operator(path: &Path, keys: &Keys, authorities: &str, roster: &Roster) -> anyhow::Result<()> {
    out_folder::make_private(path)?;
    let folder = Folder::at(path)?;
    let lock = folder.lock()?;
    folder.change_state(&lock, |state| state.is_deployed = true)?;
    Secrets { node_secret: String::new(), ..roster.secrets.clone() }.replace(&folder.secrets_file())?;
    keys.signer().issue_to_administrator(&folder.tls(), &roster.secrets.client_user)?;
    private_files::replace(&folder.tls().join(AUTHORITY_FILE), authorities)?;
    private_files::replace(&folder.tls().join(NODES_AUTHORITY_FILE), &keys.authorities_of_nodes())?;

    write_operator_files(&folder, &lock, roster)
}

/// Those that name the nodes.
pub fn write_operator_files(folder: &Folder, lock: &Lock, roster: &Roster) -> anyhow::Result<()> {
    folder.replace(lock, &folder.cluster_file(), &roster.cluster.to_toml())?;
    let has_certificate = folder.tls().join(ADMINISTRATOR_FILES[0]).exists();
    let roster =
        Roster { authority_file: Some(Path::new("tls").join(AUTHORITY_FILE)), has_certificate, ..roster.clone() };
    let endpoints = json!({ "sites": roster.endpoints(|_, _| ()) });
    folder.replace(lock, &folder.endpoints_file(), &format!("{endpoints:#}\n"))
}
