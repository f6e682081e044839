//! The turns of the loop that the core's `driver` module describes. [`crate::helm`] says which thread takes each.
//!
//! It decides nothing, and never waits for a disk to write. It owns the peer sockets as well as the node, so a message
//! costs one wake-up and no hand-over between threads.

use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tidemark_base::{Format, Moment, Plan, PlanSpec};
use tidemark_core::{Input, LogWrite, Message, Node, Outcome, Output, Replacement, SnapshotEvent, SnapshotId, Ticket};
use tidemark_store::StagedSnapshot;
use tokio::sync::{oneshot, watch};

use crate::background::BackgroundPool;
use crate::directory::Directory;
use crate::disk::{Disk, Writers};
use crate::load::{LoadMeter, Waits};
use crate::mailbox::{Event, Mailbox, NextTurn};
use crate::peer::{Arrival, Injector, Network, Switchboard, Urgency};
use crate::poller::Token;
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
    format: Format,
    load: LoadMeter,
    buffers: Buffers,
}

/// Empty after each turn, and kept only for their allocations.
#[derive(Default)]
struct Buffers {
    events: Vec<Event>,
    arrivals: Vec<Arrival<Message>>,
    outputs: Vec<Output>,
}

#[derive(Clone, Copy)]
pub struct Sleep {
    since: Moment,
    pub length: Duration,
    /// Whether nothing but the time ends it.
    pub is_deaf: bool,
    /// If it lasts until then, other sites are read before the turn, and not in another after it.
    round_at: Moment,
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
            format: Format::default(),
            load: LoadMeter::new(clock::now()),
            buffers: Buffers::default(),
        }
    }

    pub fn note_own_thread(&self) {
        self.services.recorder.watch_this_thread();
    }

    /// Whether the turn that `event` calls for is short enough for the thread that brings it. A leader runs the requests that have come,
    /// so a client's thread takes that turn only while clients come one at a time.
    pub fn is_quick_with(&self, event: &Event) -> bool {
        !(self.load.load().is_thread_busy || self.node.is_gathering() && matches!(event, Event::Submit { .. }))
    }

    /// Takes in all the news, and acts on it.
    pub fn take_turn(&mut self) -> NextTurn {
        let Buffers { mut events, mut arrivals, mut outputs } = std::mem::take(&mut self.buffers);
        self.pass_wall_clock();
        self.services.mailbox.take(clock::now(), &mut events);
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

        // A wake-up that only releases a delayed message is none of the node's business.
        let now = clock::now();
        if now >= self.poll_at() {
            self.has_news = false;
            self.services.disk.expect(self.node.begin_poll(now, &mut outputs));
            self.carry_out_all(&mut outputs);
            self.services.network.flush(clock::now(), |peer| {
                dial(peer, &self.node, &self.services.directory, &self.services.switchboard)
            });
            // The log's thread may take this one's core, so the messages go first.
            self.begin_log_writes();
            self.services.disk.expect(self.node.finish_poll(now, &mut outputs));
            self.carry_out_all(&mut outputs);
            self.begin_log_writes();
        }
        let dial = |peer| dial(peer, &self.node, &self.services.directory, &self.services.switchboard);
        let patience = self.node.patience();
        self.services.network.flush_with(clock::now(), patience, dial);
        self.services.network.follow_round_trips(now, |site| self.node.round_trip(site));
        self.services.network.keep_in_touch(now, dial);
        self.buffers = Buffers { events, arrivals, outputs };

        let network = &self.services.network;
        let network_at = if network.has_arrivals() { Moment(0) } else { network.wake_at() };
        NextTurn { at: self.poll_at().min(network_at).min(now + SLEEP_MAX), patience }
    }

    /// As [`Self::take_turn`], for the core thread. It must then sleep, and call [`Self::wake`].
    pub fn take_own_turn(&mut self) -> Sleep {
        let NextTurn { at, patience } = self.take_turn();
        let since = clock::now();
        let length = self.services.mailbox.fall_asleep(since, at, patience);
        self.end_turn(since, since + length);
        let round_at = patience.cycle_ends.unwrap_or(if patience.is_quiet { at } else { Moment::MAX });
        Sleep { since, length, is_deaf: patience.is_deaf, round_at }
    }

    pub fn wake(&mut self, Sleep { since, length, round_at, .. }: Sleep, woke_at: Moment, ready: &mut Vec<Token>) {
        self.services.mailbox.note_awake();
        self.services.recorder.oversleep.note(woke_at.since(since + length));
        let recorder = &self.services.recorder;
        let waits = || Waits {
            of_clients: recorder.usual_client_wait(),
            running: recorder.core_running(),
            of_core: if self.node.may_work_in_cycles() { recorder.usual_core_wait() } else { Duration::ZERO },
        };
        if let Some(load) = self.load.note_sleep(since, clock::now(), waits) {
            self.handle(Input::Load(load));
        }
        self.services.network.note_ready(ready);
        if woke_at >= round_at {
            self.services.network.begin_round(woke_at);
        }
        self.services.network.receive(&mut self.buffers.arrivals);
        self.services.recorder.turn.start(clock::now().min(since + length));
    }

    fn poll_at(&self) -> Moment {
        if self.has_news { Moment(0) } else { self.node.wake_at() }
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
        if self.format < self.node.format() {
            self.format = self.node.format();
            self.services.directory.raise_format(self.format);
            self.services.network.close_untrusted(clock::now());
        }
        let plan = self.node.plan();
        if self.plan.as_ref().is_some_and(|known| Arc::ptr_eq(known, plan)) {
            return;
        }
        self.plan = Some(plan.clone());
        self.services.directory.keep_warrants(self.node.warrants());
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
            Event::IsRival(peer, caller, reply) => {
                let is_taken = self.node.reaches_seat_holder(clock::now(), peer);
                let _ = reply.send(is_taken && self.services.network.would_displace(peer, caller));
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

    fn carry_out_all(&mut self, outputs: &mut Vec<Output>) {
        self.follow_plan();
        outputs.drain(..).for_each(|output| self.carry_out(output));
    }

    fn carry_out(&mut self, output: Output) {
        match output {
            Output::Send { to, message } => {
                let urgency = if message.may_overtake() { Urgency::MayOvertake } else { Urgency::InOrder };
                self.services.network.send(clock::now(), to, &message, urgency)
            }
            Output::WriteLog(write) => self.log_writes.push(write),
            Output::WithdrawStop => self.services.disk.clone().withdraw_stop(),
            Output::Apply(apply) => {
                let answers = apply.outcomes.into_iter().map(|(ticket, outcome)| (self.reply_to(ticket), outcome));
                let answers = answers.collect();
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

/// Every call shows what this site has of the other's stream, so that one on an old disk finds out.
fn dial(peer: tidemark_base::NodeId, node: &Node, directory: &Directory, switchboard: &Arc<Switchboard>) {
    if let Some(keepsake) = node.keepsake_of(peer.site) {
        directory.note_keepsake(peer.site, keepsake);
    }
    switchboard.dial(peer)
}
