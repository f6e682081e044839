//! The views and outcomes that wait for their batches to be written.
//!
//! They are kept apart from the batches so that the core thread can still reach them while the apply thread is stuck
//! in a write.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_core::{Outcome, View};
use tidemark_front::WaitingReads;
use tokio::sync::{oneshot, watch};

/// Outcomes, each with the client that waits for it.
pub type Answers = Vec<(oneshot::Sender<Outcome>, Outcome)>;

pub struct Publisher {
    views: watch::Sender<Option<Arc<View>>>,
    pub reads: Arc<WaitingReads>,
    /// One for each batch that the apply thread has been given and has not finished with.
    waiting: Mutex<VecDeque<Publication>>,
}

struct Publication {
    view: Option<Arc<View>>,
    answers: Answers,
}

impl Publisher {
    pub fn new(views: watch::Sender<Option<Arc<View>>>) -> Self {
        Self { views, reads: Arc::default(), waiting: Mutex::default() }
    }

    pub fn push(&self, view: Option<Arc<View>>, answers: Answers) {
        self.waiting.lock().push_back(Publication { view, answers });
    }

    /// The oldest batch has been written.
    pub fn publish_oldest(&self) {
        let mut waiting = self.waiting.lock();
        let Publication { view, answers } = waiting.pop_front().expect("every batch has its publication");
        // Under the lock, or it could undo a withdrawal.
        let replaced = self.views.send_replace(view.clone());
        drop(waiting);
        deliver(answers);
        view.inspect(|view| self.reads.wake(view));
        drop(replaced);
    }

    /// The oldest batch will never be written. Its clients are answered, but only once no older view can be read.
    pub fn abandon_oldest(&self) {
        self.withdraw_view();
        self.waiting.lock().pop_front();
    }

    pub fn release_outcomes(&self) {
        self.waiting.lock().iter_mut().for_each(|publication| deliver(std::mem::take(&mut publication.answers)));
    }

    pub fn withdraw_view(&self) {
        let mut waiting = self.waiting.lock();
        self.views.send_replace(None);
        for publication in waiting.iter_mut() {
            publication.view = None;
            deliver(std::mem::take(&mut publication.answers));
        }
    }
}

fn deliver(answers: Answers) {
    for (reply, outcome) in answers {
        // The client may have gone.
        let _ = reply.send(outcome);
    }
}
