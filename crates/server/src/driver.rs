//! The core thread: the loop that the core's `driver` module describes.
//!
//! It decides nothing, and never waits for a disk to write. It owns the peer sockets as well as the node, so a message
//! costs one wake-up and no hand-over between threads.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidemark_base::{Moment, Plan, PlanSpec};
use tidemark_core::{Input, LogWrite, Message, Node, Outcome, Output, Replacement, SnapshotEvent, SnapshotId, Ticket};
use tidemark_store::StagedSnapshot;
use tokio::sync::{oneshot, watch};

use crate::background::BackgroundPool;
use crate::directory::Directory;
use crate::disk::{Disk, Writers};
use crate::load::LoadMeter;
use crate::mailbox::{Event, Mailbox};
use crate::peer::{Arrival, Injector, Network, Switchboard};
use crate::recorder::{self, Recorder};
use crate::{DiskStatus, clock};

/// Whatever the node says, look around this often: it keeps every timeout small enough for the kernel.
const SLEEP_MAX: Duration = Duration::from_secs(1);

/// Where the node's outputs go.
pub struct Services {
    pub mailbox: Arc<Mailbox>,
    pub directory: Arc<Directory>,
    pub injector: Arc<Injector>,
    pub network: Network,
    pub switchboard: Arc<Switchboard>,
    pub disk: Arc<Disk>,
    pub disk_status: watch::Sender<DiskStatus>,
    pub writers: Writers,
    pub background: BackgroundPool,
    pub recorder: Arc<Recorder>,
}

pub struct Driver {
    node: Node,
    services: Services,
    replies: FxHashMap<Ticket, oneshot::Sender<Outcome>>,
    /// Those that can wait for more.
    log_writes: Vec<LogWrite>,
    fetch: Option<Fetch>,
    /// Whether the node has had an input since it was last polled.
    has_news: bool,
    pulse_at: Moment,
    /// The plan that the services have last been told of.
    plan: Option<Arc<Plan>>,
    load: LoadMeter,
spare: (Vec<Event>, Vec<Output>),
}

/// The snapshot that the node last asked for.
struct Fetch {
    id: SnapshotId,
    /// Dropping this stops the transfer.
    _wanted: oneshot::Sender<()>,
    staged: Option<StagedSnapshot>,
}

impl Driver {
    pub fn new(node: Node, services: Services) -> Self {
        Self {
            node,
            services,
            replies: FxHashMap::default(),
            log_writes: Vec::new(),
            fetch: None,
            has_news: true,
            pulse_at: Moment(0),
            plan: None,
spare: Default::default(),
            load: LoadMeter::new(clock::now()),
        }
    }

    pub fn run(self, poller: &crate::poller::Poller) -> ! {
        let (mut arrivals, mut ready) = (Vec::new(), Vec::new());
        self.services.recorder.watch_this_thread();
        let mailbox = self.services.mailbox.clone();
        let mut this = mailbox.driver.get_or_init(|| parking_lot::Mutex::new(self)).lock();
        loop {
            let (now, wake_at, patience) = this.turn(&mut arrivals, true);
            let mut timeout = mailbox.fall_asleep(now, wake_at, patience);
            if this.services.network.has_arrivals() { timeout = Duration::ZERO; }
            this.end_turn(now, now + timeout);
tidemark_base::probe::phase(7); tidemark_base::probe::sleep();
            parking_lot::MutexGuard::unlocked(&mut this, || {
                let is_resting = now < patience.rest_until;
                if is_resting { std::thread::sleep(timeout); }
                poller.wait(if is_resting { Duration::ZERO } else { timeout }, &mut ready).unwrap();
            });
tidemark_base::probe::wake(clock::now().since(now + timeout).as_micros() as u64);
            let this = &mut *this;
            this.services.network.note_ready(&mut ready);
            if let Some(load) = this.load.note_sleep(now, clock::now(), || this.services.recorder.usual_client_wait()) {
                this.handle(Input::Load(load));
            }
            this.services.network.receive(&mut arrivals);
            this.services.recorder.turn.start(clock::now().min(now + timeout));
        }
    }

    pub fn stand_in(&mut self, kind: u64) -> Option<(Moment, tidemark_core::Patience)> {
        if tidemark_base::probe::knob(12) & (if self.node.leads() { kind << 2 } else { kind }) == 0 { return None; }
        tidemark_base::probe::wake(0);
        let (_, wake_at, patience) = self.turn(&mut Vec::new(), false);
tidemark_base::probe::phase(7); tidemark_base::probe::sleep();
        Some((if self.services.network.has_arrivals() { Moment(0) } else { wake_at }, patience))
    }

    fn turn(&mut self, arrivals: &mut Vec<Arrival<Message>>, own: bool) -> (Moment, Moment, tidemark_core::Patience) {
        let (mut events, mut outputs) = std::mem::take(&mut self.spare);
tidemark_base::probe::phase(0);
            self.pass_wall_clock();
            self.services.mailbox.take(clock::now(), &mut events, own);
            events.drain(..).for_each(|event| self.handle_event(event));
            for arrival in arrivals.drain(..) {
                self.handle(match arrival {
                    Arrival::Message { message, .. }
                        if Message::detour_ends(&message)
                            .is_some_and(|it| self.services.network.faults().cuts_detour(it)) =>
                    {
                        continue;
                    }
                    Arrival::Message { from, message } => Input::Message { from, message },
                    Arrival::Closed(peer) => Input::Disconnected(peer),
                });
            }

            // A wake-up that only releases a delayed message is none of the node's business. News can wait while it rests.
            let now = clock::now();
tidemark_base::probe::phase(1);
            if now >= self.poll_at() {
                self.has_news = false;
                let polled = self.node.poll(now, &mut outputs);
                self.services.disk.expect(polled);
                self.follow_plan();
                outputs.drain(..).for_each(|output| self.carry_out(output));
                self.begin_log_writes();
            }
tidemark_base::probe::phase(6);
            let dial = |peer| self.services.switchboard.dial(peer);
            let patience = self.node.patience();
            self.services.network.flush_with(clock::now(), patience, dial);
            self.services.network.keep_in_touch(now, dial);

            let now = clock::now();
            let wake_at = self.poll_at().min(self.services.network.wake_at()).min(now + SLEEP_MAX);
self.spare = (events, outputs);
(now, wake_at, patience)
}
    fn poll_at(&self) -> Moment {
        self.node.wake_at().min(if self.has_news { self.node.patience().rest_until } else { Moment::MAX })
    }

    /// The next turn counts from `wake_at` at the latest, so that a thread that is woken late shows as well.
    fn end_turn(&mut self, now: Moment, wake_at: Moment) {
        let recorder = &self.services.recorder;
        recorder.turn.stop(now);
        recorder.turn.start(wake_at);
        if now >= self.pulse_at {
            self.pulse_at = now + recorder::INTERVAL / 2;
            recorder.note_pulse(self.node.pulse(now));
        }
    }

    fn follow_plan(&mut self) {
        let plan = self.node.plan();
        if self.plan.as_ref().is_some_and(|known| Arc::ptr_eq(known, plan)) {
            return;
        }
        self.plan = Some(plan.clone());
        self.services.directory.follow(plan, self.node.plan_aimed_at());
        self.services.network.follow(plan);
        self.services.injector.follow_directory();
    }

    fn pass_wall_clock(&mut self) {
        let wall = clock::wall();
        let handled = self.node.handle(clock::now(), Input::WallClock(wall));
        self.services.disk.expect(handled);
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Input(input) => self.handle(input),
            Event::Submit { ticket, request, reply } => {
                self.replies.insert(ticket, reply);
                self.handle(Input::Submit { ticket, request });
            }
            Event::FreeSpace(free_bytes) => {
                self.handle(Input::FreeSpace(free_bytes));
                self.services.disk_status.send_replace(DiskStatus { free_bytes, full: self.node.is_disk_full() });
            }
            Event::SnapshotStaged(id, point, staged) => match &mut self.fetch {
                Some(fetch) if fetch.id == id => {
                    fetch.staged = Some(staged);
                    self.handle(Input::Snapshot(id, SnapshotEvent::Staged(point)));
                }
                _ => self.services.switchboard.drop_later(staged),
            },
            Event::Connected { peer, wire } => self.services.network.connected(peer, wire),
            Event::Accepted { peer, wire } => self.services.network.accepted(clock::now(), peer, wire),
            Event::DialFailed(peer) => self.services.network.dial_failed(clock::now(), peer),
            Event::CredentialsReloaded { has_new_authority } => {
                let Services { network, switchboard, .. } = &mut self.services;
                network.close_untrusted(clock::now());
                network.connected_peers().filter(|_| has_new_authority).for_each(|peer| switchboard.dial(peer));
            }
            Event::SetFaults { faults, in_force } => {
                self.services.network.set_faults(faults);
                let _ = in_force.send(());
            }
            Event::Plans(reply) => {
                let in_force = PlanSpec::of(self.node.plan_in_force());
                let _ = reply.send((in_force, self.node.plan_aimed_at().cloned()));
            }
            Event::Leadership(reply) => drop(reply.send(self.node.leadership(clock::now()))),
            Event::Waits(reply) => drop(reply.send(self.node.waits())),
            Event::Status(reply) => {
                let _ = reply.send((self.node.status(clock::now()), self.services.network.status()));
            }
        }
    }

    fn handle(&mut self, input: Input) {
        self.has_news = true;
        let handled = self.node.handle(clock::now(), input);
        self.services.disk.expect(handled);
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send { to, message } => self.services.network.send(clock::now(), to, &message),
            Output::WriteLog(write) => {
                self.log_writes.push(write);
                self.begin_log_writes();
            }
            Output::Apply(apply) => {
                let answers = apply.outcomes.into_iter().map(|(ticket, outcome)| (self.reply_to(ticket), outcome));
                let answers = answers.collect();
                // Other nodes are waiting to hear of the same commit, and should not wait for this node's store too.
                self.services.network.flush(clock::now(), |peer| self.services.switchboard.dial(peer));
                let disk = (!self.load.load().is_thread_busy).then_some(&*self.services.disk);
                self.services.writers.apply(apply.batch, apply.view, answers, disk);
            }
            // The client may have gone.
            Output::Answer { ticket, outcome } => drop(self.reply_to(ticket).send(outcome)),
            Output::ReleaseOutcomes => self.services.writers.release_outcomes(),
            Output::WithdrawView => self.services.writers.withdraw_view(),
            Output::Flush(number) => self.services.writers.flush(number),
            Output::FetchSnapshot { id, from } => {
                self.fetch =
                    Some(Fetch { id, _wanted: self.services.switchboard.fetch_snapshot(id, from), staged: None });
            }
            Output::DiscardSnapshot(id) => self.services.switchboard.drop_later(self.fetch.take_if(|it| it.id == id)),
            Output::ReplaceStore(Replacement::Snapshot(id)) => {
                let staged = self.fetch.take_if(|fetch| fetch.id == id).and_then(|fetch| fetch.staged);
                self.services.writers.install(staged.expect("only a staged snapshot is installed"));
            }
            Output::ReplaceStore(Replacement::Empty) => self.services.writers.replace_damaged_store(),
            Output::DeleteSetAside(part) => self.services.writers.delete_set_aside(part),
            Output::Digest(job) => self.services.background.digest(job),
            Output::RunInBackground(job) => self.services.background.run(job),
        }
    }

    fn begin_log_writes(&mut self) {
        if !self.log_writes.is_empty() && !self.node.patience().log_can_wait {
            self.services.writers.write_log(&mut self.log_writes);
        }
    }

    fn reply_to(&mut self, ticket: Ticket) -> oneshot::Sender<Outcome> {
        self.replies.remove(&ticket).expect("a request gets exactly one outcome")
    }
}
