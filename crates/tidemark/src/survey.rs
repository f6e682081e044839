//! A cluster's nodes as seen from outside: their names, their addresses and what they say of themselves.

use std::path::PathBuf;

use anyhow::Context;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Value, json};
use tidemark_core::Role;
use tidemark_plan::{Cluster, NodeAddresses};
use tidemark_server::{ADMINISTRATOR_FILES, AdminClient, NodeStatus, Secrets, Trust};
use tokio::task::JoinSet;

/// Beside a deployment's `authority.pem`, which is for client ports, and so may have a company's authority or the last one as well.
pub const NODES_AUTHORITY_FILE: &str = "nodes.pem";

/// Every node, in the order of the file.
#[derive(Clone)]
pub struct Roster {
    pub cluster: Cluster,
    pub secrets: Secrets,
    pub members: Vec<Member>,
    /// The certificate of the cluster's authority, if it uses TLS.
    pub authority_file: Option<PathBuf>,
    /// Whether the first administrator has a certificate and key, beside that file.
    pub has_certificate: bool,
}

#[derive(Clone)]
pub struct Member {
    pub name: String,
    pub site: String,
    pub addresses: NodeAddresses,
    pub admin: AdminClient,
}

impl Member {
    /// By which clients and operators may reach it.
    pub fn hosts(&self) -> [&str; 2] {
        [&self.addresses.client.host, &self.addresses.admin.host]
    }
}

impl Roster {
    pub fn new(cluster: Cluster, secrets: Secrets, authority_file: Option<PathBuf>) -> anyhow::Result<Self> {
        let beside = |name: &str| authority_file.as_ref().map(|it| it.with_file_name(name)).filter(|it| it.exists());
        let trust = beside(NODES_AUTHORITY_FILE).or(authority_file.clone()).as_deref().map(Trust::load).transpose()?;
        let has_certificate = beside(ADMINISTRATOR_FILES[0]).is_some();
        let mut members = Vec::new();
        for site in &cluster.sites {
            for member in 0..site.nodes.count() {
                let addresses = cluster.addresses(&site.name, member);
                let addresses =
                    addresses.with_context(|| format!("the cluster file lacks {}'s addresses", site.name))?;
                let name = format!("{}-{}", site.name, member + 1);
                let admin = AdminClient::new(&addresses.admin, &secrets.admin_token);
                let admin = admin
                    .with_fault_token(&secrets.fault_token)
                    .with_placement_token(&secrets.placement_token)
                    .with_tls(trust.as_ref(), &name);
                members.push(Member { name, site: site.name.clone(), addresses: addresses.clone(), admin });
            }
        }
        Ok(Self { cluster, secrets, members, authority_file, has_certificate })
    }

    pub fn site_names(&self) -> Vec<String> {
        self.cluster.sites.iter().map(|site| site.name.clone()).collect()
    }

    pub fn members_of(&self, site: &str) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.site == site)
    }

    /// A node by its name, or all of a site's.
    pub fn named(&self, name: &str) -> anyhow::Result<Vec<&Member>> {
        let found: Vec<_> = self.members.iter().filter(|member| member.name == name || member.site == name).collect();
        let site = name.rsplit_once('-').filter(|_| !self.cluster.heirs.contains_key(name)).map_or(name, |it| it.0);
        if let Some(heir) = self.cluster.heirs.get(site).filter(|_| found.is_empty()) {
            anyhow::bail!("{site} has been retired, and can never rejoin; {heir} has its rows");
        }
        if found.is_empty() {
            let sites: Vec<_> = self.cluster.sites.iter().map(|site| site.name.as_str()).collect();
            let (sites, example) = (sites.join(", "), &self.members[0].name);
            anyhow::bail!(
                "there is no site or node `{name}`; the sites are {sites}, and nodes are named like {example}"
            );
        }
        Ok(found)
    }

    /// The `sites` of `endpoints.json`. `add_to_node` may say more of each node than where it listens.
    pub fn endpoints(&self, add_to_node: impl Fn(&Member, &mut Value)) -> Value {
        let node = |member: &Member| {
            let NodeAddresses { client, admin, .. } = &member.addresses;
            let mut node =
                json!({ "name": member.name, "host": client.host, "port": client.port, "admin": admin.to_string() });
            add_to_node(member, &mut node);
            node
        };
        let site =
            |name: &str| json!({ "dsn": self.dsn(name), "nodes": Vec::from_iter(self.members_of(name).map(node)) });
        self.cluster.sites.iter().map(|one| (&one.name, site(&one.name))).collect()
    }

    pub fn dsn(&self, site: &str) -> String {
        self.dsn_of(self.members_of(site))
    }

    pub fn dsn_of<'a>(&self, members: impl IntoIterator<Item = &'a Member>) -> String {
        let hosts: Vec<_> = members.into_iter().map(|member| member.addresses.client.to_string()).collect();
        let Secrets { client_user, client_password, .. } = &self.secrets;
        let tls = |file: &PathBuf| {
            let [certificate, key] = ADMINISTRATOR_FILES.map(|name| escape_path(&file.with_file_name(name)));
            let identity =
                if self.has_certificate { format!("&sslcert={certificate}&sslkey={key}") } else { String::new() };
            // Without the binding, libpq gives the password itself to a captured node that asks for it.
            format!("?sslmode=verify-full&channel_binding=require&sslrootcert={}{identity}", escape_path(file))
        };
        let tls = self.authority_file.as_ref().map(tls).unwrap_or_default();
        format!("postgresql://{}:{}@{}/tidemark{tls}", escape(client_user), escape(client_password), hosts.join(","))
    }
}

/// Asks all at once. The answers are in the order of `members`.
pub async fn ask_each<'a, T: Send + 'static, Answer: Future<Output = T> + Send + 'static>(
    members: impl IntoIterator<Item = &'a Member>,
    ask: impl Fn(Member) -> Answer,
) -> Vec<T> {
    let numbered = members.into_iter().map(|member| ask(member.clone())).enumerate();
    let asking: JoinSet<_> = numbered.map(|(index, answer)| async move { (index, answer.await) }).collect();
    let mut answers = asking.join_all().await;
    answers.sort_by_key(|(index, _)| *index);
    answers.into_iter().map(|(_, answer)| answer).collect()
}

/// Among one site's nodes. A deposed leader may not know it yet, so a later term overrules it.
pub fn leader<'a>(statuses: impl Iterator<Item = &'a NodeStatus>) -> Option<&'a NodeStatus> {
    statuses.filter(|status| status.core.role == Role::Leader).max_by_key(|status| status.core.term)
}

fn escape_path(path: &std::path::Path) -> String {
    path.to_string_lossy().split('/').map(escape).collect::<Vec<_>>().join("/")
}

fn escape(text: &str) -> String {
    const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'.').remove(b'_').remove(b'~');
    utf8_percent_encode(text, ESCAPED).to_string()
}
