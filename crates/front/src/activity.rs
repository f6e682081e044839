//! Puts together what all the nodes of a site say of their connections, and takes signals to them.
//!
//! Any role may ask, and each question costs every other node a call. So sessions that ask at the same time share one round of
//! calls, and calls are paced.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use minicbor::{Decode, Encode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tidemark_base::{Moment, NodeId, Placement, SiteId, TableId};
use tidemark_core::{Trace, Wait, Waits};
use tidemark_session::{Glimpse, Location};
use tidemark_sql::activity::{Client, Listing, Signal, Topic, WaitEvent, cannot_signal, member_of, stored_ids};
use tidemark_sql::statistics::Statistics;
use tidemark_value::{SqlError, Timestamp};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::connection::wall_clock;
use crate::{Backend, Connections};

const CALL_INTERVAL: Duration = Duration::from_millis(10);

/// What one node of a site asks of another, or of itself.
#[derive(Encode, Decode)]
pub enum Inquiry {
    #[n(0)]
    List,
    /// The report is empty.
    #[n(1)]
    Deliver(#[n(0)] Vec<Signal>),
    #[n(2)]
    Statements,
    /// The report is empty.
    #[n(3)]
    Reset,
    #[n(4)]
    Sizes(#[n(0)] Vec<TableId>),
}

#[derive(Default, Encode, Decode)]
pub struct NodeReport {
    /// With the trace of any request that the leader knows more about.
    #[n(0)]
    clients: Vec<(Client, Option<Trace>)>,
    #[n(1)]
    led: BTreeMap<Trace, WaitEvent>,
    #[cbor(n(2), default)]
    statements: Vec<Statistics>,
    #[cbor(n(3), default)]
    sizes: BTreeMap<TableId, u64>,
}

impl NodeReport {
    pub fn of_sizes(sizes: BTreeMap<TableId, u64>) -> Self {
        Self { sizes, ..Self::default() }
    }
}

#[derive(Default)]
pub struct Inquirer {
    /// Which of its site's nodes this is.
    member: u8,
    /// Those that wait for a round that has not begun.
    waiting: Mutex<BTreeMap<Topic, Vec<oneshot::Sender<Arc<Listing>>>>>,
    /// Locked throughout a round.
    rounds: tokio::sync::Mutex<Pace>,
    signals: tokio::sync::Mutex<Pace>,
}

/// When the next calls may begin.
#[derive(Default)]
struct Pace(Option<Instant>);

impl Connections {
    /// `now` is on the clock that drives the `node`.
    pub fn report(&self, waits: Waits, placement: &Placement, node: NodeId, now: Moment) -> NodeReport {
        let (node_name, wall) = (placement.node_name(node), wall_clock());
        let event = |wait: Wait, sites: &[SiteId]| {
            let sites = sites.iter().filter(|&&site| placement.has_site(site)).map(|&site| placement.site_name(site));
            let ((kind, name), sites) = (wait.names(), BTreeSet::from_iter(sites));
            WaitEvent {
                kind: kind.into(),
                name: name.into(),
                sites: sites.into_iter().map(Into::into).collect(),
                read: None,
            }
        };
        let requests = FxHashMap::from_iter(waits.own.into_iter().map(|(ticket, wait, trace)| (ticket, (wait, trace))));
        let forwarded = FxHashMap::from_iter(waits.forwarded);
        let offset = self.0.wall_offset(wall.0 - now.0.cast_signed());
        let time = |moment: Moment| Timestamp(moment.0.cast_signed() + offset);
        let clients = self.0.all().into_iter().map(|(process_id, entry)| {
            let (Glimpse { progress, application, query, locks, awaited_lock }, caller) =
                (entry.caller.watch.look(), &entry.caller);
            let request = entry.ticket().map(|ticket| requests.get(&ticket).copied().unwrap_or((Wait::Commit, None)));
            let (wait, trace) = match (progress.wait(), request) {
                _ if let Some(&site) = entry.ticket().and_then(|it| forwarded.get(&it)) => {
                    (Some(event(Wait::Owner, &[site])), None)
                }
                (Some((wait, site)), _) => (Some(event(wait, site.as_slice())), None),
                (None, Some((wait, trace))) => (Some(event(wait, &[])), trace),
                (None, None) => (None, None),
            };
            let client = Client {
                process_id,
                node: node_name.clone(),
                user: caller.user.clone(),
                role: entry.role,
                application,
                address: caller.address.ip().to_canonical().to_string().parse().expect("it is an address"),
                port: caller.address.port(),
                logged_in: time(caller.logged_in),
                transaction_began: progress.transaction_began.map(time),
                query_began: progress.query_began.map(time),
                state_changed: time(progress.state_changed.unwrap_or(caller.logged_in)),
                state: progress.state().into(),
                wait,
                query,
                locks,
                awaited_lock,
            };
            (client, trace)
        });
        let led = waits.led.into_iter().map(|it| (it.trace, WaitEvent { read: it.read, ..event(it.wait, &it.sites) }));
        NodeReport { clients: clients.collect(), led: led.collect(), ..NodeReport::default() }
    }

    pub fn report_statements(&self) -> NodeReport {
        NodeReport { statements: self.0.statements.list(), ..NodeReport::default() }
    }

    pub fn reset_statements(&self) -> NodeReport {
        self.0.statements.reset();
        NodeReport::default()
    }
}

impl Inquirer {
    pub fn new(member: u8) -> Self {
        Self { member, ..Self::default() }
    }

    /// The round is a task of its own, so that it outlasts a session that is cancelled.
    pub fn list(
        self: &Arc<Self>,
        backend: &Arc<dyn Backend>,
        at: &Location,
        topic: Topic,
    ) -> oneshot::Receiver<Arc<Listing>> {
        let ((reply, listing), mut waiting) = (oneshot::channel(), self.waiting.lock());
        let waiting = waiting.entry(topic).or_default();
        waiting.push(reply);
        if waiting.len() == 1 {
            let (own, backend, at) = (self.clone(), backend.clone(), at.clone());
            tokio::spawn(async move {
                let mut pace = own.rounds.lock().await;
                pace.wait().await;
                let replies = own.waiting.lock().remove(&topic).unwrap_or_default();
                let listing = Arc::new(gather(&*backend, &at, own.member, topic).await);
                replies.into_iter().for_each(|reply| drop(reply.send(listing.clone())));
            });
        }
        listing
    }

    /// A node that does not answer keeps no other from getting its signals.
    pub async fn signal(
        &self,
        backend: &dyn Backend,
        at: &Location,
        signals: &BTreeSet<Signal>,
    ) -> Result<(), SqlError> {
        self.signals.lock().await.wait().await;
        let inquiries = at.plan.placement.nodes(at.site).filter_map(|node| {
            let own =
                Vec::from_iter(signals.iter().copied().filter(|it| member_of(it.process_id) == Some(node.member)));
            (!own.is_empty()).then_some((node, Inquiry::Deliver(own)))
        });
        let reports = ask(backend, inquiries).join_all().await;
        let silent = reports.iter().find(|(_, report)| report.is_none());
        silent.map_or(Ok(()), |&(node, _)| Err(cannot_signal(&at.plan.placement.node_name(node))))
    }
}

impl Pace {
    async fn wait(&mut self) {
        if let Some(due) = self.0.filter(|&due| due > Instant::now()) {
            sleep_until(due).await;
        }
        self.0 = Some(Instant::now() + CALL_INTERVAL);
    }
}

async fn gather(
    backend: &(dyn Backend + 'static),
    Location { plan, site }: &Location,
    own: u8,
    topic: Topic,
) -> Listing {
    let inquiry = || match topic {
        Topic::Clients => Inquiry::List,
        Topic::Statements => Inquiry::Statements,
        Topic::Reset => Inquiry::Reset,
        Topic::Sizes => Inquiry::Sizes(backend.list(stored_ids)),
    };
    let asked = plan.placement.nodes(*site).filter(|node| topic != Topic::Sizes || node.member == own);
    let reports = ask(backend, asked.map(|node| (node, inquiry())));
    let (mut all, mut silent) = (NodeReport::default(), Vec::new());
    for (node, report) in reports.join_all().await {
        match report {
            Some(NodeReport { clients, led, statements, sizes }) => {
                all.sizes.extend(sizes);
                all.statements.extend(statements);
                all.clients.extend(clients);
                all.led.extend(led);
            }
            None => silent.push((node.member, plan.placement.node_name(node))),
        }
    }
    let mut clients = Vec::from_iter(all.clients.into_iter().map(|(client, trace)| {
        let at_leader = trace.and_then(|trace| all.led.get(&trace).cloned());
        Client { wait: at_leader.or(client.wait), ..client }
    }));
    clients.sort_by_cached_key(|client| client.process_id);
    silent.sort();
    all.statements.sort_by_key(|it| (it.role, it.id));
    all.statements.dedup_by(|later, first| {
        let is_same = (later.role, later.id) == (first.role, first.id);
        is_same.then(|| first.merge(later)).is_some()
    });
    Listing { clients, silent, statements: all.statements, sizes: all.sizes }
}

fn ask(
    backend: &dyn Backend,
    inquiries: impl Iterator<Item = (NodeId, Inquiry)>,
) -> JoinSet<(NodeId, Option<NodeReport>)> {
    let asked = inquiries.map(|(node, inquiry)| (node, backend.inquire(node, inquiry)));
    asked.map(|(node, report)| async move { (node, report.await.ok()) }).collect()
}
