//! The three threads that write: the log, the store's batches, and its flushes. None holds up another.
//!
//! The core bounds their queues: it stops taking work while too much is unsynced or unapplied.

use std::sync::Arc;

use tidemark_base::Moment;
use tidemark_core::{Batch, DiskError, Input, LogWrite, Outcome, View};
use tokio::sync::{oneshot, watch};

use super::Disk;
use crate::hot_rows::HotRows;
use crate::mailbox::{Event, Mailbox};
use crate::process;
use crate::queue::Queue;

/// An [`tidemark_core::Apply`], with its tickets turned into the clients that wait.
pub struct ApplyJob {
    pub batch: Batch,
    pub view: Option<Arc<View>>,
    pub answers: Vec<(oneshot::Sender<Outcome>, Outcome)>,
}

#[derive(Clone, Default)]
pub struct Writers {
    log_writes: Arc<Queue<LogWrite>>,
    applies: Arc<Queue<ApplyJob>>,
    flushes: Arc<Queue<()>>,
}

impl Writers {
    pub fn start(
        disk: &Arc<Disk>,
        mailbox: &Arc<Mailbox>,
        views: watch::Sender<Option<Arc<View>>>,
        hot_rows: Arc<HotRows>,
    ) -> std::io::Result<Self> {
        let writers = Self::default();
        let share = || (writers.clone(), disk.clone(), mailbox.clone());
        let (own, disk, mailbox) = share();
        process::spawn_urgent("log", move || own.run_log(&disk, &mailbox))?;
        let (own, disk, mailbox) = share();
        process::spawn_urgent("apply", move || own.run_applies(&disk, &mailbox, &views, &hot_rows))?;
        let (own, disk, mailbox) = share();
        process::spawn("flush", move || own.run_flushes(&disk, &mailbox))?;
        Ok(writers)
    }

    pub fn write_log(&self, write: LogWrite) {
        self.log_writes.push(write);
    }

    pub fn apply(&self, job: ApplyJob) {
        self.applies.push(job);
    }

    pub fn flush(&self) {
        self.flushes.push(());
    }

    fn run_log(&self, disk: &Disk, mailbox: &Mailbox) {
        let log = disk.folder.log();
        let mut writes = Vec::new();
        loop {
            self.log_writes.take_all(&mut writes);
            disk.insist(|| log.write(&writes));
            mailbox.post(Event::Input(Input::LogSynced(writes[writes.len() - 1].number)));
            writes.clear();
        }
    }

    fn run_applies(
        &self,
        disk: &Disk,
        mailbox: &Mailbox,
        views: &watch::Sender<Option<Arc<View>>>,
        hot_rows: &HotRows,
    ) {
        loop {
            let ApplyJob { mut batch, view, mut answers } = self.applies.take_one();
            // The store is replaced only while no apply is open.
            let store = disk.folder.store();
            disk.insist(|| {
                store.write(&batch).inspect_err(|error| {
                    // They have committed, and a full disk may last for hours. Reads treat the old view as stalled.
                    if matches!(error, DiskError::Full(_)) {
                        deliver(&mut answers);
                        self.applies.for_each_waiting(|job| deliver(&mut job.answers));
                    }
                })
            });
            views.send_replace(view);
            deliver(&mut answers);
            hot_rows.observe(&batch);
            if let Some(retention) = batch.retention.take() {
                store.set_retention(retention);
            }
            mailbox.post_by(Moment::MAX, Event::Applied(batch.applied));
        }
    }

    fn run_flushes(&self, disk: &Disk, mailbox: &Mailbox) {
        loop {
            self.flushes.take_all(&mut Vec::new());
            let flushed = disk.insist(|| disk.folder.store().flush());
            mailbox.post(Event::Input(Input::Flushed(flushed)));
        }
    }
}

fn deliver(answers: &mut Vec<(oneshot::Sender<Outcome>, Outcome)>) {
    for (reply, outcome) in answers.drain(..) {
        // The client may have gone.
        let _ = reply.send(outcome);
    }
}
