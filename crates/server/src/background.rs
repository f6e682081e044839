//! A few threads for the runs that would hold up the core's own.

use std::sync::Arc;

use tidemark_base::Moment;
use tidemark_core::{BackgroundJob, DigestJob, Input};
use tidemark_front::SpareCore;

use crate::mailbox::{Event, Mailbox};
use crate::queue::Queue;
use crate::{clock, process};

/// How many reads may wait for the disk at once.
const PREFETCH_THREADS: usize = 8;

/// Each job stands for an open request, and the core bounds those.
pub struct BackgroundPool {
    long: Arc<Queue<BackgroundJob>>,
    brief: Arc<Queue<BackgroundJob>>,
    digests: Arc<Queue<DigestJob>>,
    spare_core: Arc<SpareCore>,
    mailbox: Arc<Mailbox>,
}

impl BackgroundPool {
    pub fn start(threads: usize, mailbox: &Arc<Mailbox>) -> std::io::Result<Self> {
        Ok(Self {
            long: spawn("background", threads, mailbox)?,
            brief: spawn("warming", PREFETCH_THREADS, mailbox)?,
            digests: spawn_digests(mailbox.clone())?,
            spare_core: Arc::default(),
            mailbox: mailbox.clone(),
        })
    }

    pub fn run(&self, job: BackgroundJob) {
        if job.is_spare() {
            return self.run_on_new_thread(job);
        }
        if job.is_brief() { &self.brief } else { &self.long }.push(job);
    }

    pub fn digest(&self, job: DigestJob) {
        self.digests.push(job);
    }

    fn run_on_new_thread(&self, job: BackgroundJob) {
        // Handed over like this so that it is not lost if no thread can be had.
        let waiting = Arc::<Queue<BackgroundJob>>::default();
        waiting.push(job);
        let (handed, core, mailbox) = (waiting.clone(), self.spare_core.clone(), self.mailbox.clone());
        let spawned = process::spawn("background", move || {
            let job = handed.take_one();
            let run = (!job.has_site()).then(|| core.enter());
            let clock = || {
                run.iter().for_each(|run| run.pace());
                clock::now()
            };
            run_and_post(job, &clock, &mailbox);
        });
        if spawned.is_err() {
            self.long.push(waiting.take_one());
        }
    }
}

fn run_and_post(job: BackgroundJob, clock: &dyn Fn() -> Moment, mailbox: &Mailbox) {
    let before = clock::processor_time();
    let mut result = job.run(clock);
    result.note_processor_time(clock::processor_time().saturating_sub(before));
    mailbox.post(Event::Input(Input::BackgroundFinished(result)));
}

/// One thread, so that comparing copies never takes more than one core, or one read of the disk at a time.
fn spawn_digests(mailbox: Arc<Mailbox>) -> std::io::Result<Arc<Queue<DigestJob>>> {
    let jobs = Arc::<Queue<DigestJob>>::default();
    let queue = jobs.clone();
    process::spawn_background("compare", move || {
        loop {
            mailbox.post(Event::Input(Input::Digested(queue.take_one().run())));
        }
    })?;
    Ok(jobs)
}

fn spawn(name: &'static str, threads: usize, mailbox: &Arc<Mailbox>) -> std::io::Result<Arc<Queue<BackgroundJob>>> {
    let jobs = Arc::<Queue<BackgroundJob>>::default();
    for _ in 0..threads {
        let (jobs, mailbox) = (jobs.clone(), mailbox.clone());
        process::spawn(name, move || {
            loop {
                run_and_post(jobs.take_one(), &clock::now, &mailbox);
            }
        })?;
    }
    Ok(jobs)
}
