//! A few threads for transactions that are too long for the core's own.

use std::sync::Arc;

use tidemark_core::{AsideJob, Input};

use crate::mailbox::{Event, Mailbox};
use crate::queue::Queue;
use crate::{clock, process};

/// Each job stands for an open request, and the core bounds those.
pub struct AsidePool {
    jobs: Arc<Queue<AsideJob>>,
}

impl AsidePool {
    pub fn start(threads: usize, mailbox: &Arc<Mailbox>) -> std::io::Result<Self> {
        let pool = Self { jobs: Arc::default() };
        for _ in 0..threads {
            let (jobs, mailbox) = (pool.jobs.clone(), mailbox.clone());
            process::spawn("aside", move || {
                loop {
                    let job = jobs.take_one();
                    mailbox.post(Event::Input(Input::AsideFinished(job.run(&clock::now))));
                }
            })?;
        }
        Ok(pool)
    }

    pub fn run(&self, job: AsideJob) {
        self.jobs.push(job);
    }
}
