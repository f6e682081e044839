//! A cluster's nodes as seen from outside: their names, their addresses and what they say of themselves.

use anyhow::Context;
use tidemark_core::Role;
use tidemark_plan::{Cluster, NodeAddresses};
use tidemark_server::{AdminClient, NodeStatus, Secrets};
use tokio::task::JoinSet;

/// Every node, in the order of the file.
pub struct Roster {
    pub cluster: Cluster,
    pub secrets: Secrets,
    pub members: Vec<Member>,
}

#[derive(Clone)]
pub struct Member {
    pub name: String,
    pub site: String,
    pub addresses: NodeAddresses,
    pub admin: AdminClient,
}

impl Roster {
    pub fn new(cluster: Cluster, secrets: Secrets) -> anyhow::Result<Self> {
        let mut members = Vec::new();
        for site in &cluster.sites {
            for member in 0..site.nodes.count() {
                let addresses = cluster.addresses(&site.name, member);
                let addresses =
                    addresses.with_context(|| format!("the cluster file lacks {}'s addresses", site.name))?;
                members.push(Member {
                    name: format!("{}-{}", site.name, member + 1),
                    site: site.name.clone(),
                    addresses: addresses.clone(),
                    admin: AdminClient::new(&addresses.admin, &secrets.admin_token),
                });
            }
        }
        Ok(Self { cluster, secrets, members })
    }

    pub fn members_of(&self, site: &str) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(move |member| member.site == site)
    }

    /// A node by its name, or all of a site's.
    pub fn named(&self, name: &str) -> anyhow::Result<Vec<&Member>> {
        let found: Vec<_> = self.members.iter().filter(|member| member.name == name || member.site == name).collect();
        if found.is_empty() {
            let sites: Vec<_> = self.cluster.sites.iter().map(|site| site.name.as_str()).collect();
            let (sites, example) = (sites.join(", "), &self.members[0].name);
            anyhow::bail!(
                "there is no site or node `{name}`; the sites are {sites}, and nodes are named like {example}"
            );
        }
        Ok(found)
    }

    pub fn dsn(&self, site: &str) -> String {
        let hosts: Vec<_> = self.members_of(site).map(|member| member.addresses.client.to_string()).collect();
        let Secrets { client_user, client_password, .. } = &self.secrets;
        format!("postgresql://{}:{}@{}/tidemark", escape(client_user), escape(client_password), hosts.join(","))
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

fn escape(text: &str) -> String {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
    text.bytes().map(|byte| if plain(byte) { char::from(byte).into() } else { format!("%{byte:02X}") }).collect()
}
