//! `endpoints.json`: where a running cluster's nodes listen, and how to log in.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::{Deserialize, Serialize};
use tokio_postgres::config::{Config, Host};

use crate::{Connection, Failure};

/// A paused node accepts connections and then says nothing.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Deserialize)]
pub struct Endpoints {
    pub sites: BTreeMap<String, Site>,
    /// Processes to charge for CPU, beside the nodes.
    #[serde(default)]
    pub pids: Vec<u32>,
    #[serde(default)]
    pub protocol: Protocol,
    /// Where the file is.
    #[serde(skip)]
    folder: PathBuf,
}

#[derive(Deserialize)]
pub struct Site {
    pub dsn: String,
    pub nodes: Vec<Node>,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    #[serde(flatten)]
    pub address: Address,
    pub pid: Option<u32>,
    pub data_dir: Option<PathBuf>,
}

/// How terminals send statements, in pgbench's words. A pooler may be unable to keep prepared ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    #[default]
    Prepared,
    Extended,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Login {
    pub user: String,
    pub password: String,
    pub database: String,
    /// The certificates in the file that `sslrootcert` names. With them, TLS is used and the host is checked.
    pub authority: Option<String>,
    /// What the files that `sslcert` and `sslkey` name hold, one after the other.
    pub identity: Option<String>,
    /// Settings to ask for, as in libpq's `options`.
    pub options: Option<String>,
}

/// Servers of which any will do. There is at least one.
#[derive(Clone, Serialize, Deserialize)]
pub struct Target {
    pub addresses: Vec<Address>,
    pub login: Login,
}

impl Endpoints {
    pub fn read(path: &Path) -> Result<Self> {
        let read =
            || anyhow::Ok(Self { folder: path.with_file_name(""), ..serde_json::from_slice(&std::fs::read(path)?)? });
        read().with_context(|| format!("cannot read {}; `tidemark up` writes such a file", path.display()))
    }

    /// The servers in a site's connection string, for loading and checking.
    pub fn direct(&self, site: &str) -> Result<Target> {
        Target::parse(&self.site(site)?.dsn, &self.folder).with_context(|| format!("the dsn of {site} is not usable"))
    }

    /// The site's nodes, for terminals. They may lead through a pooler or a delayed link.
    pub fn nodes(&self, site: &str) -> Result<Target> {
        let addresses: Vec<_> = self.site(site)?.nodes.iter().map(|node| node.address.clone()).collect();
        ensure!(!addresses.is_empty(), "the endpoints list no node of {site}");
        Ok(Target { addresses, login: self.direct(site)?.login })
    }

    pub fn site(&self, site: &str) -> Result<&Site> {
        self.sites.get(site).ok_or_else(|| anyhow!("the endpoints have no site {site}; name their cluster file"))
    }
}

impl Target {
    /// Tries each server once, starting with number `first`, counted round.
    pub async fn connect(&self, first: usize) -> Result<Connection, Failure> {
        let mut result = self.connect_to(first).await;
        for next in 1..self.addresses.len() {
            if result.is_err() {
                result = self.connect_to(first + next).await;
            }
        }
        result
    }

    /// Tries only the server with this number, counted round.
    pub async fn connect_to(&self, number: usize) -> Result<Connection, Failure> {
        let opening = Connection::open(&self.addresses[number % self.addresses.len()], &self.login);
        tokio::time::timeout(CONNECT_TIMEOUT, opening).await.map_err(std::io::Error::from)?
    }

    /// A relative `sslrootcert`, `sslcert` or `sslkey` is looked for in `folder`. The other options concern libpq alone.
    pub fn parse(dsn: &str, folder: &Path) -> Result<Self> {
        let (start, options) = dsn.split_once('?').unwrap_or((dsn, ""));
        let config: Config = start.parse()?;
        let read = |escaped| {
            let path = folder.join(&*percent_encoding::percent_decode_str(escaped).decode_utf8()?);
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {}", path.display()))
        };
        let file = |name: &str| options.split('&').find_map(|option| option.strip_prefix(name)).map(read).transpose();
        let (authority, identity) = (file("sslrootcert=")?, file("sslcert=")?.zip(file("sslkey=")?));
        let identity = identity.map(|(certificate, key)| format!("{certificate}\n{key}"));
        let hosts = config.get_hosts().iter().zip(config.get_ports());
        let addresses: Vec<_> = hosts
            .filter_map(|(host, &port)| match host {
                Host::Tcp(host) => Some(Address { host: host.clone(), port }),
                Host::Unix(_) => None,
            })
            .collect();
        ensure!(!addresses.is_empty(), "it names no host");
        let user = config.get_user().context("it names no user")?.to_owned();
        let password = String::from_utf8(config.get_password().unwrap_or_default().to_vec())?;
        let database = config.get_dbname().unwrap_or(&user).to_owned();
        Ok(Self { addresses, login: Login { user, password, database, authority, identity, options: None } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_a_connection_string_with_several_hosts() {
        let target =
            Target::parse("postgresql://ann:a%40b@127.0.0.1:1,port.example:2/db?gssencmode=disable", Path::new(""))
                .unwrap();
        assert_eq!(target.addresses[1], Address { host: "port.example".into(), port: 2 });
        assert_eq!((target.login.password.as_str(), target.login.database.as_str()), ("a@b", "db"));
        assert!(Target::parse("postgresql:///db", Path::new("")).is_err());
    }
}
