//! The thread that saves this node's site, if the plan in force has a `[backup]`.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_archive::{BackupStatus, Saver, Source};
use tidemark_base::Plan;
use tidemark_core::{Input, Leadership, Log, LogIndex, View};
use tidemark_store::DiskLog;
use tokio::sync::{oneshot, watch};
use tracing::{info, warn};

use crate::config::Config;
use crate::mailbox::{Event, Mailbox};
use crate::process;

/// How soon a change of the settings is noticed.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// In the data folder. It describes the folder in which it was first written.
const ORIGIN: &str = "origin";

pub struct Backup {
    config: Arc<Config>,
    mailbox: Arc<Mailbox>,
    views: watch::Receiver<Option<Arc<View>>>,
    log: Arc<DiskLog>,
    is_copy: bool,
    status: Mutex<Option<BackupStatus>>,
}

/// A site that was left out of a restore would otherwise begin empty, beside others that have copies of its rows.
pub fn check_restored(config: &Config, data_dir: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        config.file.restored.is_none() || tidemark_store::DataFolder::is_made(data_dir),
        "{} has not been restored; run `tidemark restore URL --node` first. If the restored cluster is running, and this \
         machine replaces one of its nodes, remove the line `restored` from the cluster file",
        data_dir.display()
    );
    Ok(())
}

fn is_copy(data_dir: &Path) -> std::io::Result<bool> {
    let (folder, path) = (data_dir.metadata()?, data_dir.join(ORIGIN));
    let born = folder.created().ok().and_then(|it| it.duration_since(std::time::UNIX_EPOCH).ok());
    let own = format!("{} {}\n", folder.ino(), born.unwrap_or_default().as_nanos());
    let noted = std::fs::read_to_string(&path).ok().filter(|it| it.ends_with('\n'));
    if noted.is_none() {
        // A full disk must not stop the node, and the next start tries again.
        let _ = std::fs::write(path, &own);
    }
    Ok(noted.is_some_and(|it| it != own))
}

impl Backup {
    pub fn start(
        config: Arc<Config>,
        mailbox: Arc<Mailbox>,
        views: watch::Receiver<Option<Arc<View>>>,
        log: Arc<DiskLog>,
        data_dir: &Path,
    ) -> std::io::Result<Arc<Self>> {
        let is_copy = is_copy(data_dir)?;
        let backup = Arc::new(Self { config, mailbox, views, log, is_copy, status: Mutex::default() });
        if backup.config.plan.settings.backup.is_some() {
            backup.mailbox.post(Event::Input(Input::BackupNeeds(Some(LogIndex(0)))));
        }
        let own = backup.clone();
        process::spawn_background("backup", move || own.run())?;
        Ok(backup)
    }

    pub fn status(&self) -> Option<BackupStatus> {
        self.status.lock().clone()
    }

    fn run(self: Arc<Self>) {
        let (mut saver, mut stepped_at) = (None::<Saver>, None::<Instant>);
        let mut needed = self.config.plan.settings.backup.as_ref().map(|_| LogIndex(0));
        loop {
            let Some(settings) = self.view().map(|view| view.plan().settings.backup.clone()) else {
                std::thread::sleep(LOOK_INTERVAL / 10);
                continue;
            };
            saver.take_if(|it| Some(it.settings()) != settings.as_ref());
            let interval = settings.as_ref().map_or(LOOK_INTERVAL, |it| it.every);
            if saver.is_none() || stepped_at.is_none_or(|at| at.elapsed() >= interval) {
                stepped_at = Some(Instant::now());
                let status = settings.map(|settings| {
                    let site = self.config.plan.placement.site_name(self.config.node.site).to_owned();
                    match saver.take().map_or_else(|| Saver::new(self.clone(), site, settings), Ok) {
                        Ok(ready) => {
                            let saver = saver.insert(ready);
                            saver.step();
                            saver.status.clone()
                        }
                        Err(error) => BackupStatus { error: Some(format!("{error:#}")), ..Default::default() },
                    }
                });
                let needs = status.as_ref().map(|_| saver.as_ref().map_or(LogIndex(0), |it| it.needed_from));
                if std::mem::replace(&mut needed, needs) != needs {
                    self.mailbox.post(Event::Input(Input::BackupNeeds(needs)));
                }
                self.report(status);
            }
            let waited = stepped_at.map_or(interval, |at| at.elapsed());
            std::thread::sleep(interval.saturating_sub(waited).min(LOOK_INTERVAL));
        }
    }

    fn report(&self, status: Option<BackupStatus>) {
        let error = status.as_ref().and_then(|it| it.error.clone());
        match (std::mem::replace(&mut *self.status.lock(), status).and_then(|it| it.error), error) {
            (None, Some(error)) => warn!(error, "the backup fails; trying again"),
            (Some(_), None) => info!("the backup works again"),
            _ => {}
        }
    }
}

impl Source for Backup {
    fn view(&self) -> Option<Arc<View>> {
        self.views.borrow().clone()
    }

    fn log(&self) -> &dyn Log {
        &*self.log
    }

    fn is_leader(&self) -> bool {
        let (reply, answer) = oneshot::channel();
        self.mailbox.post(Event::Leadership(reply));
        answer.blocking_recv() == Ok(Leadership::Here)
    }

    fn is_copy(&self) -> bool {
        self.is_copy
    }

    fn member(&self) -> u8 {
        self.config.node.member
    }

    fn history(&self) -> &str {
        self.config.cluster_id.as_deref().unwrap_or("unnamed")
    }

    fn cluster_file(&self, plan: &Plan) -> String {
        self.config.file.going_by(plan).to_toml()
    }
}
