//! The main thread's wait for a signal, and the orderly stop that follows.
//!
//! Nothing here bears on safety: a node may be killed at any moment. It only spares clients an election and the
//! next start a long replay, and lets the node rejoin while another of its site is dead.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use tidemark_core::{Input, Role};
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};
use tracing::{error, info, warn};

use crate::disk::Disk;
use crate::keyring::Keyring;
use crate::mailbox::{Event, Mailbox};
use crate::peer::Injector;
use crate::tls::Certificates;

const HAND_OVER_TIME_MAX: Duration = Duration::from_secs(1);
/// Other sites send their writes here until they hear of the next leader, and the last of those take a link to come.
const HOSTING_QUIET_TIME: Duration = Duration::from_millis(500);
const HOSTING_TIME_MAX: Duration = Duration::from_secs(3);
const STOP_TIME_MAX: Duration = Duration::from_secs(12);

pub struct Lifetime {
    pub mailbox: Arc<Mailbox>,
    pub disk: Arc<Disk>,
    pub injector: Arc<Injector>,
    pub secrets: Arc<Keyring>,
    pub tls: Option<Arc<Certificates>>,
    pub is_replicated: bool,
    pub stopping: watch::Sender<bool>,
    pub front: JoinHandle<std::io::Result<()>>,
}

struct StopSignals {
    terminate: Signal,
    interrupt: Signal,
}

impl Lifetime {
    /// Returns when the process should end.
    pub async fn run(mut self, hangups: Signal, mut resumptions: Signal) -> anyhow::Result<()> {
        tokio::spawn(reload_at_each(hangups, self.secrets.clone(), self.tls.clone(), self.mailbox.clone()));
        let mut stop =
            StopSignals { terminate: signal(SignalKind::terminate())?, interrupt: signal(SignalKind::interrupt())? };
        let mut resumed = signal(SignalKind::from_raw(signal_hook::consts::SIGCONT))?;
        // It may have been paused and resumed while it was starting, before it listened for that.
        self.injector.reload().await;
        loop {
            tokio::select! {
                () = stop.next() => break,
                _ = resumed.recv() => self.injector.reload().await,
                _ = resumptions.recv() => {
                    info!(target: tidemark_front::AUDIT, command = "SIGUSR2", "an operator's command");
                    self.mailbox.post(Event::Input(Input::Resume));
                }
                ended = &mut self.front => return ended?.context("cannot serve clients"),
            }
        }
        info!("stopping");
        crate::backup::save_last_writes().await;
        tokio::select! {
            stopped = self.stop() => stopped?,
            () = stop.next() => warn!("told again to stop, so not waiting"),
            () = sleep(STOP_TIME_MAX) => warn!("stopping takes too long, so not waiting"),
        }
        Ok(())
    }

    async fn stop(self) -> anyhow::Result<()> {
        self.stopping.send_replace(true);
        self.mailbox.post(Event::Input(Input::HandOver));
        self.front.await??;
        // If the whole site is stopping, nobody will take over.
        let handed_over = async {
            while self.is_replicated && self.mailbox.status().await.0.role == Role::Leader {
                sleep(Duration::from_millis(10)).await;
            }
        };
        let _ = timeout(HAND_OVER_TIME_MAX, handed_over).await;
        let _ = timeout(HOSTING_TIME_MAX, finish_hosting(&self.mailbox)).await;
        self.mailbox.post(Event::Input(Input::Stop));
        let stopped = async {
            while !self.mailbox.status().await.0.has_stopped {
                sleep(Duration::from_millis(5)).await;
            }
        };
        let _ = timeout(HAND_OVER_TIME_MAX, stopped).await;
        if let Err(error) = tokio::task::spawn_blocking(move || self.disk.folder().store().flush()).await? {
            warn!(%error, "cannot flush the store; the next start will replay the log");
        }
        Ok(())
    }
}

/// Waits until other sites have the answers to the writes that they have forwarded to this node. No other node can give those.
async fn finish_hosting(mailbox: &Mailbox) {
    let (mut busy_at, mut answered) = (Instant::now(), 0);
    loop {
        let status = mailbox.status().await.0.forwarding;
        let answered_before = std::mem::replace(&mut answered, status.hosted.values().sum::<u64>());
        if status.hosted_open > 0 || answered > answered_before {
            busy_at = Instant::now();
        } else if answered == 0 || busy_at.elapsed() >= HOSTING_QUIET_TIME {
            return;
        }
        sleep(Duration::from_millis(10)).await;
    }
}

async fn reload_at_each(
    mut hangups: Signal,
    secrets: Arc<Keyring>,
    tls: Option<Arc<Certificates>>,
    mailbox: Arc<Mailbox>,
) {
    while hangups.recv().await.is_some() {
        let (keyring, tls) = (secrets.clone(), tls.clone());
        let reloaded = tokio::task::spawn_blocking(move || keyring.reload(tls.as_deref())).await;
        match reloaded.unwrap_or_else(|error| Err(error.into())) {
            Ok(has_new_authority) => {
                mailbox.post(Event::CredentialsReloaded { has_new_authority });
                let rotation = secrets.current().rotation.clone();
                info!(target: tidemark_front::AUDIT, rotation, "reloaded the certificates and secrets");
            }
            Err(error) => error!("the old certificates and secrets stay in force: {error:#}"),
        }
    }
}

impl StopSignals {
    async fn next(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}
