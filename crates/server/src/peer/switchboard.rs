//! Dials and accepts connections, and hands each on once the other end has proved who it is.

use std::net::Shutdown;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use tidemark_base::repair::{ROUND_TRIP_MAX, patience};
use tidemark_base::{Address, NodeId};
use tidemark_core::{DiskError, Input, SnapshotEvent, SnapshotId};
use tidemark_front::{Connections, Inquiry, LogThrottle, NodeReport};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;
use tracing::{debug, warn};

use super::handshake::{Call, Handshake, Purpose, Retired, Rivalled, Stranger};
use super::inquiries::{self, Respondent};
use super::snapshot::Transfer;
use super::{Injector, Wire, timeouts};
use crate::config::Config;
use crate::disk::Disk;
use crate::limited_port;
use crate::mailbox::{Event, Mailbox};

/// How long a dial's patient try waits for the peer's kernel to answer. The whole dial takes under 3 s more.
const KNOCK_MAX: Duration = Duration::from_millis(5400);
/// TCP repeats its first packet after a second, and again after two or three. Linux lets a connection that has needed both repeats begin
/// with one segment in place of ten, which costs a long line three round trips. So a try ends before that.
const TRY_MAX: Duration = Duration::from_millis(1950);
/// So many are under way at once, evenly spaced.
const TRIES: u32 = 3;
/// For all that follows, at either end. A peer whose kernel answers is only slow or busy, and to hang up would waste its work.
const HANDSHAKE_MAX: Duration = Duration::from_secs(10);
const ASKING_PAUSE: Duration = Duration::from_secs(1);
const HANDSHAKES_MAX: usize = 128;
const SNAPSHOTS_SENT_MAX: usize = 2;
const INQUIRIES_ANSWERED_MAX: usize = 32;
/// A node ends once its site has called it a rival so often in a row, which takes seconds. Its own last run can explain only a few.
const REFUSALS_MAX: u32 = 64;

pub struct Switchboard {
    config: Arc<Config>,
    handshake: Handshake,
    runtime: Handle,
    mailbox: Arc<Mailbox>,
    disk: Arc<Disk>,
    injector: Arc<Injector>,
    snapshots_sent: Semaphore,
    respondent: Respondent,
    inquiries_answered: Semaphore,
    /// Whether [`Self::ask_admin_sites`] is at work.
    is_asking: AtomicBool,
    refusals: AtomicU32,
    /// Apart, so that calls from just anyone cannot hide that this node fails to reach a peer.
    dial_warning: LogThrottle,
    call_warning: LogThrottle,
}

impl Switchboard {
    pub fn new(
        config: Arc<Config>,
        runtime: Handle,
        mailbox: Arc<Mailbox>,
        disk: Arc<Disk>,
        injector: Arc<Injector>,
        clients: Connections,
    ) -> Arc<Self> {
        let (handshake, snapshots_sent) = (Handshake::new(&config), Semaphore::new(SNAPSHOTS_SENT_MAX));
        let (dial_warning, call_warning) = Default::default();
        Arc::new(Self {
            respondent: Respondent { config: config.clone(), mailbox: mailbox.clone(), clients, disk: disk.clone() },
            inquiries_answered: Semaphore::new(INQUIRIES_ANSWERED_MAX),
            config,
            handshake,
            runtime,
            mailbox,
            disk,
            injector,
            snapshots_sent,
            is_asking: AtomicBool::new(false),
            refusals: AtomicU32::new(0),
            dial_warning,
            call_warning,
        })
    }

    /// Posts [`Event::Connected`] or [`Event::DialFailed`].
    pub fn dial(self: &Arc<Self>, peer: NodeId) {
        let own = self.clone();
        self.runtime.spawn(async move {
            let connected = own.connect(peer, Purpose::Messages, Duration::MAX).await;
            if connected.as_ref().is_err_and(|error| error.is::<Retired>()) {
                own.clone().ask_admin_sites();
            }
            if peer.site == own.config.node.site {
                own.count_refusals(&connected);
            }
            if let Err(error) =
                connected.and_then(|wire| own.hand_to_core(peer, wire, |peer, wire| Event::Connected { peer, wire }))
            {
                let address = own.address(peer).map_or_else(|_| "an unknown address".into(), |it| it.to_string());
                let context = format!("cannot reach {} at {address}", own.config.name_of(peer));
                log_failure(&own.dial_warning, &error.context(context));
                own.mailbox.post(Event::DialFailed(peer));
            }
        });
    }

    fn count_refusals(&self, connected: &anyhow::Result<Wire>) {
        match connected {
            Ok(_) => self.refusals.store(0, Ordering::Relaxed),
            Err(error) if error.is::<Rivalled>() && self.refusals.fetch_add(1, Ordering::Relaxed) >= REFUSALS_MAX => {
                self.disk.fail(&DiskError::Superseded { is_rival_running: true })
            }
            Err(_) => {}
        }
    }

    /// A site that has no say in the placement has called this one retired. The sites that have one may be no neighbours
    /// of this one, and so would never be dialed.
    fn ask_admin_sites(self: Arc<Self>) {
        if self.is_asking.swap(true, Ordering::Relaxed) {
            return;
        }
        self.runtime.clone().spawn(async move {
            let plan = self.config.directory.plan();
            let sites = plan.placement.sites().filter(|&it| it != self.config.node.site && plan.may_administer(it));
            for node in Vec::from_iter(sites.flat_map(|site| plan.placement.nodes(site))) {
                // The process ends here if it is true.
                if let Ok(wire) = self.connect(node, Purpose::Messages, self.planned_patience(node)).await {
                    drop(self.hand_to_core(node, wire, |peer, wire| Event::Connected { peer, wire }));
                }
            }
            tokio::time::sleep(ASKING_PAUSE).await;
            self.is_asking.store(false, Ordering::Relaxed);
        });
    }

    /// Posts its progress, and then [`Event::SnapshotStaged`] or its failure. Dropping the result stops it.
    pub fn fetch_snapshot(self: &Arc<Self>, id: SnapshotId, peer: NodeId) -> oneshot::Sender<()> {
        let (own, (wanted, unwanted)) = (self.clone(), oneshot::channel());
        self.runtime.spawn(async move {
            let mailbox = own.mailbox.clone();
            let report = move |event| mailbox.post(Event::Input(Input::Snapshot(id, event)));
            let fetch = async {
                let wire = own.connect(peer, Purpose::Snapshot, own.planned_patience(peer)).await?;
                let socket = wire.socket.try_clone()?;
                let report = report.clone();
                tokio::select! {
                    received = own.transfer(peer, wire, move |transfer| transfer.receive(report)) => received.map(Some),
                    // This ends the read that the transfer's thread is waiting in.
                    _ = unwanted => Ok(socket.shutdown(Shutdown::Both).map(|()| None)?),
                }
            };
            match fetch.await {
                Ok(Some((point, staged))) => own.mailbox.post(Event::SnapshotStaged(id, point, staged)),
                Ok(None) => {}
                Err(error) => {
                    warn!(from = own.config.name_of(peer), "cannot fetch a snapshot: {error:#}");
                    report(SnapshotEvent::Failed);
                }
            }
        });
        wanted
    }

    /// See [`tidemark_front::Backend::inquire`].
    pub fn inquire(self: &Arc<Self>, node: NodeId, inquiry: Inquiry) -> oneshot::Receiver<NodeReport> {
        let (own, (reply, report)) = (self.clone(), oneshot::channel());
        let ask = async move {
            if node == own.config.node {
                return Ok(tokio::task::spawn_blocking(move || own.respondent.respond(inquiry)).await?);
            }
            own.check_not_cut(node)?;
            let wire = own.connect(node, Purpose::Inquiry, own.planned_patience(node)).await?;
            tokio::task::spawn_blocking(move || inquiries::ask(wire, &inquiry)).await?
        };
        self.runtime.spawn(async move {
            match ask.await {
                Ok(report) => drop(reply.send(report)),
                Err(error) => debug!(?node, "cannot ask a node about its clients: {error:#}"),
            }
        });
        report
    }

    fn check_not_cut(&self, peer: NodeId) -> anyhow::Result<()> {
        let links = self.injector.links();
        ensure!(!links.cuts_to(peer) && !links.cuts_from(peer), "an injected cut lies between the two nodes");
        Ok(())
    }

    /// For a snapshot, which deletes its files when it is dropped.
    pub fn drop_later(&self, snapshot: impl Send + 'static) {
        self.runtime.spawn_blocking(move || drop(snapshot));
    }

    pub async fn listen(self: Arc<Self>, listener: TcpListener) {
        limited_port::serve(listener, "peer", HANDSHAKES_MAX, |socket, address| {
            let own = self.clone();
            async move {
                let call = own.identify(socket).await;
                // On a task that the limiter cannot evict, since a snapshot takes long.
                tokio::spawn(async move {
                    if let Err(error) = async { own.answer(call?).await }.await {
                        log_failure(
                            &own.call_warning,
                            &error.context(format!("a call from {address} came to nothing")),
                        );
                    }
                });
            }
        })
        .await;
    }

    /// `limit` is for a caller that has somebody else to ask.
    async fn connect(&self, peer: NodeId, purpose: Purpose, limit: Duration) -> anyhow::Result<Wire> {
        let connect = async {
            let (socket, knocked) = knock(|| self.address(peer)).await?;
            timeouts::prepare(&socket)?;
            timeouts::set_patience((&socket).into(), TRY_MAX + patience(self.round_trip(peer, knocked)))?;
            let began = Instant::now();
            let call = async {
                let delay = self.injector.links().handshake_delay(peer);
                if !delay.is_zero() {
                    tokio::time::sleep(delay).await;
                }
                self.handshake.call(socket, peer, purpose).await
            };
            let mut wire = timeout(HANDSHAKE_MAX, call).await.context("it does not say who it is")??;
            wire.line_round_trip = knocked.min(began.elapsed() / 2).min(ROUND_TRIP_MAX);
            wire.round_trip = self.round_trip(peer, wire.line_round_trip);
            Ok(wire)
        };
        let connected: anyhow::Result<Wire> = timeout(limit, connect).await.context("it does not answer")?;
        // Its clients would otherwise go on selling rows that another site writes now. Its data is left as it is.
        if let Some(retired @ Retired { is_believed: true }) = connected.as_ref().err().and_then(|it| it.downcast_ref())
            && !self.is_still_counted_on(peer).await
        {
            tracing::error!(told_by = self.config.name_of(peer), "{retired}");
            crate::backup::save_last_writes().await;
            crate::process::exit(crate::EXIT_RETIRED);
        }
        connected
    }

    /// A site that has handed over serves nobody, so it can stay for the sites that have yet to hear of its removal. They would
    /// need its word if `teller` were lost now. Each hangs up when it hears.
    async fn is_still_counted_on(&self, teller: NodeId) -> bool {
        let (plan, own) = (self.config.directory.plan(), self.config.node.site);
        let others = plan.placement.sites().filter(|&site| site != own && site != teller.site);
        let names =
            Vec::from_iter(others.flat_map(|site| plan.placement.nodes(site)).map(|it| self.config.name_of(it)));
        plan.placement.is_retired(own)
            && self.mailbox.status().await.1.iter().any(|peer| peer.connected && names.contains(&peer.node))
    }

    async fn identify(&self, socket: TcpStream) -> anyhow::Result<Call> {
        timeouts::prepare(&socket)?;
        let began = Instant::now();
        let answer = self.handshake.answer(socket, |peer, caller| self.mailbox.is_rival(peer, caller));
        let call = timeout(HANDSHAKE_MAX, answer).await.context("it does not say who it is")?;
        if let Some(&Stranger(site, keepsake)) = call.as_ref().err().and_then(|it| it.downcast_ref()) {
            self.mailbox.post(Event::Input(Input::StrangerCalled(site, keepsake)));
        }
        let mut call = call?;
        // One round trip for the greetings, and one for TLS.
        call.wire.round_trip = self.round_trip(call.peer, began.elapsed() / (1 + u32::from(self.config.tls.is_some())));
        Ok(call)
    }

    async fn answer(self: &Arc<Self>, Call { peer, purpose, wire }: Call) -> anyhow::Result<()> {
        tracing::debug!(?peer, ?purpose, "answering a call");
        match purpose {
            Purpose::Messages => self.hand_to_core(peer, wire, |peer, wire| Event::Accepted { peer, wire }),
            Purpose::Inquiry => {
                let _permit = self.inquiries_answered.try_acquire().context("too many inquiries are open")?;
                self.check_not_cut(peer)?;
                let own = self.clone();
                tokio::task::spawn_blocking(move || own.respondent.answer(wire)).await?
            }
            Purpose::Snapshot => {
                let _permit = self.snapshots_sent.try_acquire().context("other snapshots are being sent")?;
                self.transfer(peer, wire, |transfer| transfer.send()).await
            }
        }
    }

    fn hand_to_core(&self, peer: NodeId, wire: Wire, event: fn(NodeId, Wire) -> Event) -> anyhow::Result<()> {
        self.config.lost_members.note_heard(peer)?;
        self.mailbox.post(event(peer, wire));
        Ok(())
    }

    async fn transfer<T: Send + 'static>(
        self: &Arc<Self>,
        peer: NodeId,
        wire: Wire,
        side: impl FnOnce(Transfer) -> anyhow::Result<T> + Send + 'static,
    ) -> anyhow::Result<T> {
        let own = self.clone();
        let work = move || side(Transfer { wire, peer, disk: &own.disk, injector: &own.injector });
        tokio::task::spawn_blocking(work).await?
    }

    fn round_trip(&self, peer: NodeId, measured: Duration) -> Duration {
        measured.min(ROUND_TRIP_MAX).max(self.config.directory.peer(peer).map_or(Duration::ZERO, |it| it.round_trip))
    }

    fn planned_patience(&self, peer: NodeId) -> Duration {
        patience(self.round_trip(peer, Duration::ZERO))
    }

    fn address(&self, peer: NodeId) -> anyhow::Result<Address> {
        self.config.directory.peer(peer).and_then(|peer| peer.address).context("no plan has its address")
    }
}

/// Opens a socket, and says how long the try took that did. Short tries find a line that has just come back. A patient one joins them
/// later, for a line that is longer than any should be.
async fn knock(address: impl Fn() -> anyhow::Result<Address>) -> anyhow::Result<(TcpStream, Duration)> {
    let try_once = || async {
        let (address, began) = (address()?, Instant::now());
        anyhow::Ok((TcpStream::connect((address.host.as_str(), address.port)).await?, began.elapsed()))
    };
    let keep_trying = |place: u32| async move {
        if place > 0 {
            tokio::time::sleep(TRY_MAX * place / TRIES).await;
        }
        loop {
            if let Ok(answer) = timeout(TRY_MAX, try_once()).await {
                return answer;
            }
        }
    };
    let try_patiently = async {
        tokio::time::sleep(TRY_MAX).await;
        let answer = timeout(KNOCK_MAX, try_once()).await;
        // If the line has only been down, a short try is about to get through too.
        tokio::time::sleep(TRY_MAX / TRIES).await;
        answer.context("it does not answer")?
    };
    tokio::select! {
        answer = keep_trying(0) => answer,
        answer = keep_trying(1) => answer,
        answer = keep_trying(2) => answer,
        answer = try_patiently => answer,
    }
}

fn log_failure(throttle: &LogThrottle, error: &anyhow::Error) {
    if throttle.is_due() {
        warn!("{error:#}");
    } else {
        debug!("{error:#}");
    }
}
