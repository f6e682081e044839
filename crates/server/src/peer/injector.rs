//! The faults in force at this node, and the file that carries them over a restart.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tracing::{info, warn};

use super::LinkFaults;
use crate::Faults;
use crate::config::Config;
use crate::mailbox::{Event, Mailbox};

pub struct Injector {
    config: Arc<Config>,
    mailbox: Arc<Mailbox>,
    /// `None` if faults are not to be injected.
    file: Option<PathBuf>,
    current: Mutex<InForce>,
}

/// The same faults twice: as they were asked for, and as they bear on this node.
struct InForce {
    faults: Faults,
    links: Arc<LinkFaults>,
}

impl Injector {
    pub fn new(config: Arc<Config>, mailbox: Arc<Mailbox>, file: Option<PathBuf>) -> anyhow::Result<Self> {
        let (faults, links) = match &file {
            Some(path) => {
                let faults = Faults::load(path)?;
                let links = LinkFaults::new(&faults, &config).with_context(|| path.display().to_string())?;
                (faults, links)
            }
            None => (Faults { no_link_delays: true, ..Faults::default() }, LinkFaults::default()),
        };
        Ok(Self { config, mailbox, file, current: Mutex::new(InForce { faults, links: Arc::new(links) }) })
    }

    pub fn faults(&self) -> Faults {
        self.current.lock().faults.clone()
    }

    pub fn links(&self) -> Arc<LinkFaults> {
        self.current.lock().links.clone()
    }

    /// Returns once these faults, or newer ones, are in force and in the file.
    pub async fn set(&self, faults: Faults) -> anyhow::Result<()> {
        let file = self.file.as_ref().context("this node was started without --inject-faults")?;
        self.adopt(&faults).await?;
        // Nodes on one machine share a file, and whoever asked has written it already.
        if Faults::load(file)?.revision < faults.revision {
            faults.save(file)?;
        }
        Ok(())
    }

    /// Works out again what the faults mean, since the nodes or their distances may have changed.
    pub fn follow_directory(&self) {
        if self.file.is_none() {
            return;
        }
        let mut current = self.current.lock();
        current.links = Arc::new(LinkFaults::new(&current.faults, &self.config).expect("they have been checked"));
        self.mailbox.post(Event::SetFaults { faults: current.links.clone(), in_force: oneshot::channel().0 });
    }

    /// Picks up what was set while this process was paused.
    pub async fn reload(&self) {
        let Some(file) = &self.file else { return };
        let reload = async {
            match Faults::load(file)? {
                faults if faults.revision > self.faults().revision => self.adopt(&faults).await,
                _ => Ok(()),
            }
        };
        if let Err(error) = reload.await {
            warn!("keeping the faults as they were: {error:#}");
        }
    }

    async fn adopt(&self, faults: &Faults) -> anyhow::Result<()> {
        let (in_force, done) = oneshot::channel();
        {
            // Posted under the lock, so that the core thread ends up with the same faults as everyone else.
            let mut current = self.current.lock();
            let links = Arc::new(LinkFaults::new(faults, &self.config)?);
            if faults.revision >= current.faults.revision {
                info!(faults.revision, cuts = faults.cuts.len(), slow_ms = ?faults.slow_ms, "injecting faults");
                *current = InForce { faults: faults.clone(), links };
            }
            self.mailbox.post(Event::SetFaults { faults: current.links.clone(), in_force });
        }
        Ok(done.await?)
    }
}
