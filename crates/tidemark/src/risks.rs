//! The unsafe choices that a command makes only when it is told to. What a cluster has already is never refused, so that it can always
//! be started, and its certificates renewed.

use anyhow::ensure;
use clap::ValueEnum;
use tidemark_plan::Cluster;

/// Below this, the floors of a node's limits add up to more than its budget.
const MEMORY_MIB_MIN: u64 = 1280;

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
enum Risk {
    /// Deploy with neither a backup nor a standby for every site
    NoSpareCopy,
    /// Deploy with a memory budget that a large statement can pass
    SmallMemory,
    /// Save to an s3:// URL without a key_file
    UnencryptedBackup,
}

#[derive(clap::Args)]
pub struct AcceptedRisks {
    /// Go ahead with a choice that is refused as unsafe. Commas separate several
    #[arg(long = "accept-risk", value_name = "RISK", value_delimiter = ',', env = "TIDEMARK_ACCEPT_RISK")]
    risks: Vec<Risk>,
}

impl AcceptedRisks {
    pub fn check_spare_copy(&self, cluster: &Cluster) -> anyhow::Result<()> {
        let lone = || (cluster.sites.len() == 1).then(|| "The cluster has only one site.".into());
        match cluster.describe_uncopied_rows().or_else(lone).filter(|_| cluster.settings.backup.is_none()) {
            Some(uncopied) => self.demand(
                Risk::NoSpareCopy,
                &format!("rows would be lost with their site. {uncopied} Give each site a standby, or add a [backup]"),
            ),
            None => Ok(()),
        }
    }

    pub fn check_memory(&self, mib: u64) -> anyhow::Result<()> {
        if mib >= MEMORY_MIB_MIN {
            return Ok(());
        }
        let danger = format!("one large statement can take a node far past a budget of {mib} MiB");
        self.demand(Risk::SmallMemory, &format!("{danger}. Give --memory at least {MEMORY_MIB_MIN}"))
    }

    /// `earlier` is the file that the cluster has had until now.
    pub fn check_file(&self, wanted: &Cluster, earlier: Option<&Cluster>) -> anyhow::Result<()> {
        match exposed_bucket(wanted).filter(|&url| earlier.and_then(exposed_bucket) != Some(url)) {
            Some(url) => self.demand(
                Risk::UnencryptedBackup,
                &format!(
                    "whoever can read {url} would have all rows and password verifiers. Give [backup] a `key_file`"
                ),
            ),
            None => Ok(()),
        }
    }

    fn demand(&self, risk: Risk, objection: &str) -> anyhow::Result<()> {
        let name = risk.to_possible_value().expect("none is skipped");
        ensure!(self.risks.contains(&risk), "{objection}. To do without, pass --accept-risk {}", name.get_name());
        Ok(())
    }
}

fn exposed_bucket(cluster: &Cluster) -> Option<&str> {
    let backup = cluster.settings.backup.as_ref()?;
    (backup.to.starts_with("s3://") && backup.key_file.is_none()).then_some(&backup.to)
}
