//! The thread that saves this node's site, if the plan in force has a `[backup]`.

use std::path::Path;
use std::sync::{Arc, OnceLock, mpsc};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_archive::{BackupStatus, Origin, Saver, Source};
use tidemark_base::{Placement, Plan};
use tidemark_core::{Input, Leadership, Log, LogIndex, View};
use tidemark_store::DiskLog;
use tokio::sync::{oneshot, watch};
use tracing::{info, warn};

use crate::config::Config;
use crate::mailbox::{Event, Mailbox};
use crate::process;

/// How soon a change of the settings is noticed.
const LOOK_INTERVAL: Duration = Duration::from_secs(1);

/// A backup counts as behind once a step is this much overdue.
const OVERDUE_MAX: Duration = Duration::from_secs(30);

const LAST_STEP_PATIENCE: Duration = Duration::from_secs(3);

static RUNNING: OnceLock<Arc<Backup>> = OnceLock::new();

pub struct Backup {
    config: Arc<Config>,
    mailbox: Arc<Mailbox>,
    views: watch::Receiver<Option<Arc<View>>>,
    log: Arc<DiskLog>,
    origin: Origin,
    status: Mutex<Option<BackupStatus>>,
    /// When the first step that has yet to end was due. A step saves only what was committed before it began.
    due: Mutex<Option<Instant>>,
    /// Asks for a step at once. What is sent is dropped after that.
    hurry: mpsc::Sender<oneshot::Sender<()>>,
}

/// Call it before the node stops. A site that has handed over its rows may never run again, and so saves its last writes now.
/// A node that has yet to see its site's first save looks once more, so that it can tell a bare mount point when it is back.
pub async fn save_last_writes() {
    let is_idle = |it: &Backup| it.view().is_some_and(|view| view.plan().placement.is_retired(it.config.node.site));
    let (done, outcome) = oneshot::channel();
    if RUNNING.get().is_some_and(|it| (is_idle(it) || it.awaits_first_save()) && it.hurry.send(done).is_ok()) {
        let _ = tokio::time::timeout(LAST_STEP_PATIENCE, outcome).await;
    }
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

impl Backup {
    pub fn start(
        config: Arc<Config>,
        mailbox: Arc<Mailbox>,
        views: watch::Receiver<Option<Arc<View>>>,
        log: Arc<DiskLog>,
        data_dir: &Path,
    ) -> std::io::Result<Arc<Self>> {
        let host = config.plan.addresses.get(&config.node).map_or("", |it| &it.peer.host);
        let origin = Origin::note(data_dir, host, log.state().map_or(LogIndex(0), |it| it.last.index))?;
        let (hurry, hurried) = mpsc::channel();
        let (status, due) = Default::default();
        let backup = Arc::new(Self { config, mailbox, views, log, origin, status, due, hurry });
        let _ = RUNNING.set(backup.clone());
        // Until the plan in force is known, which may have a backup although the node's file has none.
        backup.mailbox.post(Event::Input(Input::BackupNeeds(Some(LogIndex(0)))));
        let own = backup.clone();
        process::spawn_background("backup", move || own.run(&hurried))?;
        Ok(backup)
    }

    /// See [`Origin::vouch`].
    pub fn resume(&self) {
        self.origin.vouch();
    }

    pub fn status(&self) -> Option<BackupStatus> {
        let overdue = self.due.lock().as_ref()?.elapsed();
        let mut status = self.status.lock().clone().unwrap_or_default();
        if overdue > OVERDUE_MAX {
            status.error.get_or_insert_with(|| {
                format!("the store does not keep up, and saving is {} s overdue", overdue.as_secs())
            });
        }
        Some(status)
    }

    fn run(self: Arc<Self>, hurried: &mpsc::Receiver<oneshot::Sender<()>>) {
        let mut waiting = None;
        let (mut saver, mut stepped_at) = (None::<Saver>, None::<Instant>);
        let mut needed = Some(LogIndex(0));
        loop {
            let Some(settings) = self.view().map(|view| view.plan().settings.backup.clone()) else {
                std::thread::sleep(LOOK_INTERVAL / 10);
                continue;
            };
            saver.take_if(|it| Some(it.settings()) != settings.as_ref());
            let every = settings.as_ref().map_or(LOOK_INTERVAL, |it| it.every);
            let interval = if self.awaits_first_save() { every.min(LOOK_INTERVAL) } else { every };
            if saver.is_none() || waiting.is_some() || stepped_at.is_none_or(|at| at.elapsed() >= interval) {
                let began = *stepped_at.insert(Instant::now());
                let status = settings.map(|settings| {
                    self.due.lock().get_or_insert(began);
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
                let due = status.as_ref().map(|_| began + every);
                self.report(status);
                *self.due.lock() = due;
            }
            let waited = stepped_at.map_or(interval, |at| at.elapsed());
            drop(waiting);
            waiting = hurried.recv_timeout(interval.saturating_sub(waited).min(LOOK_INTERVAL)).ok();
        }
    }

    fn awaits_first_save(&self) -> bool {
        let is_new =
            |view: Arc<View>| view.plan().settings.backup.as_ref().is_some_and(|it| !self.origin.has_saved_to(&it.to));
        self.view().is_some_and(is_new)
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

    fn origin(&self) -> &Origin {
        &self.origin
    }

    fn member(&self) -> u8 {
        self.config.node.member
    }

    fn history(&self) -> &str {
        self.config.cluster_id.as_deref().unwrap_or("unnamed")
    }

    fn cluster_file(&self, plan: &Plan) -> String {
        // A file cannot say that a site is idle, and its heir has its rows by now.
        let spec = plan.placement.spec();
        let serving = Placement::new(spec.heirs.keys().fold(spec.as_in_file(), |spec, idle| spec.without(idle)));
        match serving.site_count() < plan.placement.site_count() {
            true => self.config.file.going_by(&plan.with_placement(serving, plan)).to_toml(),
            false => self.config.file.going_by(plan).to_toml(),
        }
    }
}
