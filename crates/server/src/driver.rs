//! The core thread: the loop that the core's `driver` module describes.
//!
//! It owns the peer sockets as well as the node, so a message costs one wake-up and no hand-over between threads.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidemark_core::{DiskError, Input, Node, Outcome, Output, Ticket};
use tidemark_store::StagedSnapshot;
use tokio::sync::oneshot;
use tracing::{info, warn};

use crate::aside::AsidePool;
use crate::clock;
use crate::disk::{ApplyJob, Disk, Writers};
use crate::mailbox::{Event, Mailbox};
use crate::peer::{Arrival, Network, Switchboard};

/// Whatever the node says, look around this often: it keeps every timeout small enough for the kernel.
const SLEEP_MAX: Duration = Duration::from_secs(1);

/// Where the node's outputs go.
pub struct Surroundings {
    pub mailbox: Arc<Mailbox>,
    pub network: Network,
    pub switchboard: Arc<Switchboard>,
    pub disk: Arc<Disk>,
    pub writers: Writers,
    pub aside: AsidePool,
}

pub struct Driver {
    node: Node,
    around: Surroundings,
    replies: FxHashMap<Ticket, oneshot::Sender<Outcome>>,
    /// Applies that the apply thread has been given and has not reported.
    applies_open: usize,
    /// Waits here until no apply is open.
    staged: Option<StagedSnapshot>,
    /// Whether the node has had an input since it was last polled.
    has_news: bool,
}

impl Driver {
    pub fn new(node: Node, around: Surroundings) -> Self {
        Self { node, around, replies: FxHashMap::default(), applies_open: 0, staged: None, has_news: true }
    }

    pub fn run(mut self) -> ! {
        let (mut events, mut arrivals, mut outputs) = (Vec::new(), Vec::new(), Vec::new());
        loop {
            self.pass_wall_clock();
            self.around.mailbox.take(&mut events);
            events.drain(..).for_each(|event| self.handle_event(event));
            for arrival in arrivals.drain(..) {
                self.handle(match arrival {
                    Arrival::Message { from, message } => Input::Message { from, message },
                    Arrival::Closed(peer) => Input::Disconnected(peer),
                });
            }
            self.install_staged();
            self.leave_if_damaged();

            // A wake-up that only releases a delayed message is none of the node's business.
            let now = clock::now();
            if std::mem::take(&mut self.has_news) || now >= self.node.wake_at() {
                let polled = self.node.poll(now, &mut outputs);
                self.around.disk.expect(polled);
                outputs.drain(..).for_each(|output| self.carry_out(output));
            }
            let dial = |peer| self.around.switchboard.dial(peer);
            self.around.network.flush(clock::now(), dial);
            self.around.network.keep_in_touch(now, dial);

            let now = clock::now();
            let wake_at = self.node.wake_at().min(self.around.network.wake_at()).min(now + SLEEP_MAX);
            let timeout = self.around.mailbox.fall_asleep(now, wake_at);
            self.around.network.wait(timeout, &mut arrivals);
        }
    }

    fn pass_wall_clock(&mut self) {
        let wall = clock::wall();
        let handled = self.node.handle(clock::now(), Input::WallClock(wall));
        self.around.disk.expect(handled);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Input(input) => self.handle(input),
            Event::Submit { ticket, request, reply } => {
                self.replies.insert(ticket, reply);
                self.handle(Input::Submit { ticket, request });
            }
            Event::Applied(index) => {
                self.applies_open -= 1;
                self.handle(Input::Applied(index));
            }
            Event::SnapshotStaged(staged) => self.staged = Some(staged),
            Event::Connected { peer, wire } => self.around.network.connected(peer, wire),
            Event::Accepted { peer, wire } => self.around.network.accepted(clock::now(), peer, wire),
            Event::DialFailed(peer) => self.around.network.dial_failed(clock::now(), peer),
            Event::SetFaults { faults, in_force } => {
                self.around.network.set_faults(faults);
                let _ = in_force.send(());
            }
            Event::Status(reply) => {
                let _ = reply.send((self.node.status(clock::now()), self.around.network.status()));
            }
        }
    }

    fn handle(&mut self, input: Input) {
        self.has_news = true;
        let handled = self.node.handle(clock::now(), input);
        self.around.disk.expect(handled);
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send { to, message } => self.around.network.send(clock::now(), to, &message),
            Output::WriteLog(write) => self.around.writers.write_log(write),
            Output::Apply(apply) => {
                let answers = apply.outcomes.into_iter().map(|(ticket, outcome)| (self.reply_to(ticket), outcome));
                let job = ApplyJob { batch: apply.batch, view: apply.view, answers: answers.collect() };
                self.applies_open += 1;
                self.around.writers.apply(job);
            }
            // The client may have gone.
            Output::Answer { ticket, outcome } => drop(self.reply_to(ticket).send(outcome)),
            Output::Flush => self.around.writers.flush(),
            Output::FetchSnapshot { from } => self.around.switchboard.fetch_snapshot(from),
            Output::RunAside(job) => self.around.aside.run(job),
        }
    }

    fn reply_to(&mut self, ticket: Ticket) -> oneshot::Sender<Outcome> {
        self.replies.remove(&ticket).expect("a request gets exactly one outcome")
    }

    /// Damage found in a snapshot comes at a bad time, since whoever asked for that has no data either. So this node
    /// lets another lead, and goes on voting until the others are a majority without it.
    fn leave_if_damaged(&mut self) {
        let Some(damage) = self.around.disk.latent_damage.get() else { return };
        if self.node.has_stand_ins(clock::now()) {
            self.around.disk.fail(damage);
        }
        self.handle(Input::HandOver);
    }

    /// The one time that this thread waits for a disk: the node must not move between wanting the snapshot and being
    /// told that it has it. The files are synced already, and a node this far behind holds nobody up.
    fn install_staged(&mut self) {
        let Some(staged) = self.staged.take_if(|_| self.applies_open == 0) else { return };
        let applied = staged.applied();
        if !self.node.wants_snapshot(applied) {
            info!(applied = applied.0, "the snapshot is no longer wanted");
            return self.handle(Input::SnapshotFailed);
        }
        match self.around.disk.folder().install(staged) {
            Ok(store) => {
                info!(applied = applied.0, "installed a snapshot");
                self.handle(Input::SnapshotInstalled(self.around.disk.watch(store)));
            }
            Err(error @ DiskError::Full(_)) => {
                warn!(%error, "cannot install the snapshot");
                self.handle(Input::SnapshotFailed);
            }
            Err(error) => self.around.disk.fail(&error),
        }
    }
}
