//! The three threads that write: the log, the store, and its flushes. None holds up another.
//!
//! Nearly every batch is only kept in the store's memory at first. The core thread does that itself, since waking the
//! store's thread would cost more.
//!
//! The core bounds their queues: it stops taking work while too much is unsynced or unapplied.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tidemark_core::{Batch, Input, LogWrite, Part, View, WriteKind};
use tidemark_store::{DiskStore, StagedSnapshot};
use tokio::sync::watch;
use tracing::{info, warn};

use super::Disk;
use super::publisher::{Answers, Publisher};
use crate::helm::Helm;
use crate::hot_rows::HotRows;
use crate::mailbox::{Event, Mailbox};
use crate::queue::Queue;
use crate::recorder::Recorder;
use crate::{core_share, process};

/// A batch with more versions than this is worth a wake-up, so that the core thread is not held up.
const INLINE_VERSIONS_MAX: usize = 400;

#[derive(Clone)]
pub struct Writers {
    log_writes: Arc<Queue<LogWrite>>,
    store_jobs: Arc<Queue<StoreJob>>,
    /// How many of those are unfinished, and one more while the store has missed a batch. At zero, the store's thread
    /// has nothing that a new batch must come after.
    store_backlog: Arc<AtomicUsize>,
    flushes: Arc<Queue<u64>>,
    publisher: Arc<Publisher>,
    hot_rows: Arc<HotRows>,
    recorder: Arc<Recorder>,
}

/// All that changes the store, or which store is the node's, is done in order by one thread.
enum StoreJob {
    Write(Batch),
    Install(StagedSnapshot),
    ReplaceDamaged,
    DeleteSetAside(Part),
}

impl Writers {
    pub fn start(
        disk: &Arc<Disk>,
        helm: &Arc<Helm>,
        views: watch::Sender<Option<Arc<View>>>,
        hot_rows: Arc<HotRows>,
        recorder: Arc<Recorder>,
    ) -> std::io::Result<Self> {
        let (log_writes, store_jobs, store_backlog, flushes) = Default::default();
        let publisher = Arc::new(Publisher::new(views));
        let writers = Self { log_writes, store_jobs, store_backlog, flushes, publisher, hot_rows, recorder };
        let share = || (writers.clone(), disk.clone(), helm.clone());
        let (own, disk, helm) = share();
        process::spawn_urgent("log", move || own.run_log(&disk, &helm))?;
        let (own, disk, helm) = share();
        process::spawn_urgent("apply", move || own.run_store(&disk, &helm.mailbox))?;
        let (own, disk, helm) = share();
        process::spawn("flush", move || own.run_flushes(&disk, &helm.mailbox))?;
        Ok(writers)
    }

    /// Takes all of `writes`, which then share a sync.
    pub fn write_log(&self, writes: &mut Vec<LogWrite>) {
        self.log_writes.extend(writes.drain(..));
    }

    /// Never waits for the disk. Without `disk`, it leaves all the work to the store's thread.
    pub fn apply(&self, batch: Batch, view: Option<Arc<View>>, answers: Answers, disk: Option<&Disk>) {
        self.publisher.push(view, answers);
        let is_quick = batch.versions.len() <= INLINE_VERSIONS_MAX && self.store_backlog.load(Ordering::SeqCst) == 0;
        if let Some(disk) = disk.filter(|_| is_quick) {
            let store = disk.folder.store();
            if store.try_write(&batch) {
                return self.finish(batch, &store, &disk.mailbox);
            }
        }
        self.push_store_job(StoreJob::Write(batch));
    }

    pub fn waiting_reads(&self) -> Arc<tidemark_front::WaitingReads> {
        self.publisher.reads.clone()
    }

    pub fn release_outcomes(&self) {
        self.publisher.release_outcomes();
    }

    pub fn withdraw_view(&self) {
        self.publisher.withdraw_view();
    }

    pub fn install(&self, snapshot: StagedSnapshot) {
        self.push_store_job(StoreJob::Install(snapshot));
    }

    pub fn replace_damaged_store(&self) {
        self.push_store_job(StoreJob::ReplaceDamaged);
    }

    pub fn delete_set_aside(&self, part: Part) {
        self.push_store_job(StoreJob::DeleteSetAside(part));
    }

    pub fn flush(&self, number: u64) {
        self.flushes.push(number);
    }

    fn push_store_job(&self, job: StoreJob) {
        self.store_backlog.fetch_add(1, Ordering::SeqCst);
        self.store_jobs.push(job);
    }

    fn run_log(&self, disk: &Disk, helm: &Helm) {
        core_share::join();
        let log = disk.folder.log();
        let mut writes = Vec::new();
        loop {
            self.log_writes.take_all(&mut writes);
            // Only a folder in format 12 can withdraw a graceful stop, and by then it may have no room for the mark.
            if writes.iter().any(|write: &LogWrite| write.recovery.is_some_and(|it| it.keeper.is_some())) {
                disk.mark_format();
            }
            disk.expect(disk.insist(WriteKind::Log, || self.recorder.log_sync.time(|| log.write(&writes))));
            helm.deliver(Event::Input(Input::LogSynced(writes[writes.len() - 1].number)));
            writes.clear();
        }
    }

    fn run_store(&self, disk: &Arc<Disk>, mailbox: &Mailbox) {
        // A store must hold a prefix of the batches, so it gets no more once it has missed one.
        let mut has_missed_batch = false;
        loop {
            let had_missed_batch = has_missed_batch;
            match self.store_jobs.take_one() {
                StoreJob::Write(_) if has_missed_batch => self.publisher.abandon_oldest(),
                StoreJob::Write(batch) => has_missed_batch = !self.write(batch, disk, mailbox),
                StoreJob::Install(snapshot) => {
                    disk.hand_to_core(disk.expect(disk.folder.install(snapshot)));
                    has_missed_batch = false;
                }
                StoreJob::ReplaceDamaged => {
                    let replaced = disk.insist(WriteKind::Store, || disk.folder.replace_damaged_store());
                    disk.hand_to_core(disk.expect(replaced));
                    has_missed_batch = false;
                }
                StoreJob::DeleteSetAside(part) => delete_set_aside(disk, part),
            }
            let finished = 1 + usize::from(had_missed_batch) - usize::from(has_missed_batch);
            self.store_backlog.fetch_sub(finished, Ordering::SeqCst);
        }
    }

    /// Says whether the batch was written.
    fn write(&self, mut batch: Batch, disk: &Disk, mailbox: &Mailbox) -> bool {
        batch.join_long_values();
        let store = disk.folder.store();
        if let Err(error) = disk.insist(WriteKind::Store, || self.recorder.store_write.time(|| store.write(&batch))) {
            disk.store_failed(&store, &error);
            self.publisher.abandon_oldest();
            return false;
        }
        self.finish(batch, &store, mailbox);
        true
    }

    /// `store` has taken the oldest batch.
    fn finish(&self, mut batch: Batch, store: &DiskStore, mailbox: &Mailbox) {
        self.publisher.publish_oldest();
        self.hot_rows.observe(&batch);
        if let Some(retention) = batch.retention.take() {
            store.set_retention(retention);
        }
        mailbox.post(Event::Input(Input::Applied(batch.applied)));
    }

    fn run_flushes(&self, disk: &Disk, mailbox: &Mailbox) {
        let mut numbers = Vec::new();
        loop {
            self.flushes.take_all(&mut numbers);
            let mut store = disk.folder.store();
            // A store that has been replaced meanwhile may never find room, and no longer needs to.
            let flushed = disk.insist(WriteKind::Flush, || {
                store = disk.folder.store();
                store.flush()
            });
            match flushed {
                Ok(_) => mailbox.post(Event::Input(Input::Flushed(numbers[numbers.len() - 1]))),
                Err(error) => disk.store_failed(&store, &error),
            }
            numbers.clear();
        }
    }
}

fn delete_set_aside(disk: &Disk, part: Part) {
    let deleting = disk.folder.discard_set_aside(part).map_err(anyhow::Error::from).and_then(|discarded| {
        Ok(process::spawn("delete", move || {
            drop(discarded);
            info!("caught up, so the damaged data has been deleted");
        })?)
    });
    if let Err(error) = deleting {
        warn!(%error, "cannot delete the damaged data");
    }
}
