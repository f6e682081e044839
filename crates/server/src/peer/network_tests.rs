//! Two networks joined by a real socket. The sender's time is given by hand, so nothing here depends on timing.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use minicbor::bytes::ByteVec;
use tidemark_base::{Moment, NodeId};

use super::Urgency::{InOrder, MayOvertake};
use super::handshake::{Handshake, Purpose};
use super::{Arrival, LinkFaults, Network, Wire};
use crate::config::Config;
use crate::poller::Poller;
use crate::{Authority, Certificates, Faults};

struct End {
    config: Arc<Config>,
    node: NodeId,
    network: Network,
}

impl End {
    fn new(name: &str) -> Self {
        let config = Arc::new(Config::example(name));
        let network = Network::new(config.clone(), Poller::new().unwrap().0, Arc::default()).unwrap();
        Self { node: config.node, config, network }
    }

    fn inject(&mut self, faults: &Faults) {
        self.network.set_faults(Arc::new(LinkFaults::new(faults, &self.config).unwrap()));
    }

    fn send(&mut self, now: Moment, to: &End, text: &str) {
        self.network.send(now, to.node, &ByteVec::from(text.as_bytes().to_vec()), InOrder);
        self.flush(now);
    }

    /// Returns the peers that it wants dialed.
    fn flush(&mut self, now: Moment) -> Vec<NodeId> {
        let mut dialed = Vec::new();
        self.network.flush(now, |peer| dialed.push(peer));
        dialed
    }

    fn wait_until(&mut self, done: impl Fn(&Network, &[Arrival<ByteVec>]) -> bool) -> Vec<Arrival<ByteVec>> {
        let mut arrivals = Vec::new();
        while !done(&self.network, &arrivals) {
            self.network.sleep(Duration::from_secs(1));
            self.network.receive(&mut arrivals);
        }
        arrivals
    }

    fn expect(&mut self, from: &End, texts: &[&'static str]) {
        let expected =
            texts.iter().map(|&text| Arrival::Message { from: from.node, message: text.as_bytes().to_vec().into() });
        assert_eq!(self.wait_until(|_, arrivals| arrivals.len() >= texts.len()), expected.collect::<Vec<_>>());
    }

    fn wait_for_close(&mut self) -> Vec<Arrival<ByteVec>> {
        self.wait_until(|network, _| !network.status()[0].connected)
    }
}

fn socket_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0)
}

fn join(near: &mut End, far: &mut End) {
    let (one, other) = socket_pair();
    near.network.connected(far.node, Wire::plain(one));
    far.network.connected(near.node, Wire::plain(other));
}

fn joined(near: &str, far: &str) -> (End, End) {
    let (mut near, mut far) = (End::new(near), End::new(far));
    join(&mut near, &mut far);
    (near, far)
}

fn at(milliseconds: u64) -> Moment {
    Moment(milliseconds * 1000)
}

fn cut(from: &str, to: &str) -> Faults {
    let mut faults = Faults::default();
    faults.cut(&[BTreeSet::from([from.into()]), BTreeSet::from([to.into()])], true, false);
    faults
}

#[test]
fn a_message_waits_half_the_round_trip_and_the_slowness_in_force() {
    let (mut near, mut far) = joined("A-1", "B-1");
    near.inject(&Faults { slow_ms: [("A".into(), 7), ("B".into(), 900)].into(), ..Faults::default() });
    near.send(at(10), &far, "hello");
    assert_eq!(near.network.wake_at(), at(67));

    near.inject(&Faults::default());
    near.flush(at(59));
    assert_eq!((near.network.wake_at(), near.network.status()[0].bytes_sent), (at(60), 0));
    near.flush(at(60));
    far.expect(&near, &["hello"]);
}

#[test]
fn every_node_of_a_neighbouring_site_is_dialed_before_there_is_anything_to_send() {
    let (mut near, mut far) = (End::new("A-2"), End::new("B-1"));
    let dialed = |near: &mut End, now| {
        let mut dialed = Vec::new();
        near.network.keep_in_touch(now, |peer| dialed.push(peer));
        dialed
    };
    let other = NodeId { member: 1, ..far.node };
    assert_eq!(dialed(&mut near, at(0)), [far.node, other]);
    join(&mut near, &mut far);
    near.network.dial_failed(at(1), other);
    assert_eq!(dialed(&mut near, at(1000)), []);
    assert_eq!(dialed(&mut near, at(2000)), [other]);
}

#[test]
fn messages_queue_for_a_thin_line_at_either_end() {
    for site in ["A", "B"] {
        let (mut near, far) = joined("A-1", "B-1");
        near.inject(&Faults { no_link_delays: true, thin_kbit: [(site.into(), 80)].into(), ..Faults::default() });
        (0..2).for_each(|_| near.send(at(0), &far, &"x".repeat(1000)));
        let kilobytes_sent = [99, 110, 210].map(|now| {
            near.flush(at(now));
            near.network.status()[0].bytes_sent / 1000
        });
        assert_eq!(kilobytes_sent, [0, 1, 2]);
    }
}

#[test]
fn jitter_keeps_the_order() {
    let (mut near, mut far) = joined("A-1", "B-1");
    near.inject(&Faults { jitter_ms: 500.0, ..Faults::default() });
    let texts = ["1", "2", "3", "4", "5", "6", "7", "8"];
    texts.iter().for_each(|text| near.send(at(0), &far, text));
    (0..=550).for_each(|now| drop(near.flush(at(now))));
    far.expect(&near, &texts);
}

#[test]
fn a_cut_takes_what_is_under_way_and_only_in_its_direction() {
    let (mut near, mut far) = joined("A-1", "B-1");
    near.inject(&Faults::default());
    near.send(at(0), &far, "under way");
    near.inject(&cut("A", "B-1"));
    near.send(at(1), &far, "during");
    far.send(at(1), &near, "backwards");
    near.expect(&far, &["backwards"]);

    near.inject(&Faults::default());
    near.send(at(2), &far, "healed");
    near.flush(at(100));
    far.expect(&near, &["healed"]);
}

#[test]
fn a_death_is_reported_within_the_site_unless_a_cut_hides_it() {
    let (mut near, far) = joined("A-1", "A-2");
    let dead = far.node;
    drop(far);
    assert_eq!(near.wait_for_close(), [Arrival::Closed(dead)]);

    let (mut near, mut far) = joined("A-1", "A-2");
    near.inject(&cut("A-2", "A-1"));
    far.send(at(0), &near, "from a node that has not heard of the cut");
    drop(far);
    assert_eq!(near.wait_for_close(), []);

    let (mut near, far) = joined("A-1", "B-1");
    drop(far);
    assert_eq!(near.wait_for_close(), []);
}

#[test]
fn a_peer_is_dialed_once_and_again_only_after_a_rest() {
    let (mut near, mut far) = (End::new("A-1"), End::new("A-2"));
    near.network.send(at(0), far.node, &ByteVec::from(b"lost with the dial".to_vec()), InOrder);
    assert_eq!(near.flush(at(0)), [far.node]);
    assert_eq!(near.flush(at(1)), []);
    near.network.dial_failed(at(1), far.node);
    near.network.send(at(2), far.node, &ByteVec::from(b"lost in the rest".to_vec()), InOrder);
    assert_eq!(near.flush(at(2)), []);

    near.network.send(at(999), far.node, &ByteVec::from(b"kept".to_vec()), InOrder);
    assert_eq!(near.flush(at(999)), [far.node]);
    join(&mut near, &mut far);
    near.flush(at(1000));
    far.expect(&near, &["kept"]);
}

#[test]
fn a_thousand_unreachable_nodes_are_redialed_within_one_budget_and_each_in_its_turn() {
    let (mut near, member) = (End::new("A-1"), End::new("A-2").node);
    let far = Vec::from_iter((2..1002).map(|site| NodeId { site: tidemark_base::SiteId(site), member: 0 }));
    let mut dials = std::collections::BTreeMap::<NodeId, usize>::new();
    for now in (0..20_000).step_by(100).map(at) {
        far.iter().chain([&member]).for_each(|&peer| near.network.send(now, peer, &ByteVec::from(vec![]), InOrder));
        for peer in near.flush(now) {
            *dials.entry(peer).or_default() += 1;
            near.network.dial_failed(now, peer);
        }
    }
    assert!(dials.remove(&member) > Some(60), "a member waits for no other site");
    assert!(dials.values().sum::<usize>() <= 1000 + 256 + 2000, "{}", dials.values().sum::<usize>());
    assert!(dials.values().all(|&count| count >= 2));
}

#[test]
fn what_has_waited_long_for_a_dial_is_dropped() {
    let (mut near, mut far) = (End::new("A-1"), End::new("B-1"));
    near.send(at(0), &far, "stale");
    near.send(at(5000), &far, "fresh");
    join(&mut near, &mut far);
    near.flush(at(5001));
    far.expect(&near, &["fresh"]);
}

#[test]
fn the_kernel_waits_by_the_measured_round_trip_while_a_connection_is_used_and_longer_while_it_is_not() {
    let (mut near, far) = (End::new("A-1"), End::new("B-1"));
    let (socket, _other) = socket_pair();
    let same = socket.try_clone().unwrap();
    let patience = || socket2::SockRef::from(&same).tcp_user_timeout().unwrap().unwrap().as_secs();
    let mut wire = Wire::plain(socket);
    wire.round_trip = Duration::from_millis(1500);
    near.network.connected(far.node, wire);
    assert_eq!(patience(), 30);
    near.send(at(0), &far, "hello");
    for (now, seconds) in [(0, 7), (9000, 7), (11_000, 30)] {
        near.network.keep_in_touch(at(now), drop);
        assert_eq!(patience(), seconds);
    }
}

#[test]
fn a_restarted_peer_gets_messages_on_its_new_connection() {
    let (mut near, _powerless) = joined("A-1", "A-2");
    let mut restarted = End::new("A-2");
    join(&mut near, &mut restarted);
    near.send(at(0), &restarted, "hello");
    restarted.expect(&near, &["hello"]);
}

/// Both ends dialed at once, so each sends on the other's older connection. Then one of them takes a third before the other.
#[test]
fn a_third_connection_does_not_cut_off_a_peer_that_has_yet_to_take_it() {
    let (mut near, mut far) = (End::new("A-1"), End::new("A-2"));
    let [(near_first, far_first), (near_second, far_second), (near_third, _far_third)] =
        [(); 3].map(|()| socket_pair());
    [far_second, far_first].into_iter().for_each(|socket| far.network.connected(near.node, Wire::plain(socket)));
    for socket in [near_first, near_second, near_third] {
        near.network.connected(far.node, Wire::plain(socket));
    }
    far.send(at(0), &near, "on the first");
    far.network.sleep(Duration::ZERO);
    far.network.receive(&mut Vec::<Arrival<ByteVec>>::new());
    assert!(far.network.status()[0].connected);
    near.expect(&far, &["on the first"]);

    near.network.keep_in_touch(crate::clock::now() + Duration::from_secs(10), drop);
    far.wait_for_close();
}

#[test]
fn a_silent_call_gives_way_to_the_connection_that_the_peer_speaks_on() {
    let (mut near, mut far) = joined("A-1", "A-2");
    let (call, _silent) = socket_pair();
    near.network.accepted(at(0), far.node, Wire::plain(call));
    far.send(at(1), &near, "still here");
    near.expect(&far, &["still here"]);
    assert_eq!(near.flush(at(3000)), []);
    near.send(at(3001), &far, "hello");
    far.expect(&near, &["hello"]);
}

#[test]
fn a_peer_is_dialed_while_its_call_stays_silent_and_not_once_it_has_spoken() {
    let (mut near, mut far) = (End::new("A-1"), End::new("A-2"));
    let (call, other) = socket_pair();
    near.network.accepted(at(0), far.node, Wire::plain(call));
    assert_eq!([2999, 3000, 3001, 6000].map(|now| near.flush(at(now)).len()), [0, 1, 0, 1]);

    far.network.connected(near.node, Wire::plain(other));
    far.send(at(6001), &near, "only slow");
    near.expect(&far, &["only slow"]);
    assert_eq!(near.flush(at(60_000)), []);
}

#[test]
fn a_huge_message_gets_through_and_a_full_queue_drops_the_next() {
    let (mut near, mut far) = joined("A-1", "A-2");
    let huge = ByteVec::from(vec![7; near.config.memory.peer_queue_bytes()]);
    near.network.send(at(0), far.node, &huge, InOrder);
    near.send(at(0), &far, "no room");
    assert_eq!(near.network.status()[0].messages_dropped, 1);

    let mut arrivals = Vec::new();
    while arrivals.is_empty() {
        near.flush(at(0));
        far.network.sleep(Duration::from_millis(1));
        far.network.receive(&mut arrivals);
    }
    assert!(arrivals == [Arrival::Message { from: near.node, message: huge }]);
}

#[test]
fn only_what_is_urgent_passes_a_large_message() {
    let large = ByteVec::from(Vec::from_iter((0..3_000_000u32).map(|it| ((it % 251) ^ (it >> 9)) as u8)));
    let [small, ping] = [b"small", b"ping!"].map(|it| ByteVec::from(it.to_vec()));
    let (mut near, mut far, (one, other)) = (End::new("A-1"), End::new("B-1"), socket_pair());
    near.network.connected(far.node, Wire::plain(one));
    far.network.connected(near.node, Wire::plain(other));
    near.network.send(at(0), far.node, &large, InOrder);
    near.flush(at(0));
    near.network.send(at(0), far.node, &small, InOrder);
    near.network.send(at(0), far.node, &ping, MayOvertake);
    let mut arrivals = Vec::new();
    while arrivals.len() < 3 {
        near.flush(at(0));
        far.network.sleep(Duration::from_millis(1));
        far.network.receive(&mut arrivals);
    }
    assert!(arrivals == [&ping, &large, &small].map(|it| Arrival::Message { from: near.node, message: it.clone() }));
}

#[test]
fn nonsense_closes_the_connection() {
    let (mut near, far) = (End::new("A-1"), End::new("A-2"));
    let (one, mut other) = socket_pair();
    near.network.connected(far.node, Wire::plain(one));
    other.write_all(b"\x01\0\0\0nonsense").unwrap();
    assert_eq!(near.wait_for_close(), []);
}

/// The handshake of a node that claims to be `name`, with the certificate that `authority` gave `holder`.
fn certified(name: &str, holder: &str, authority: &Authority, trusted: &Authority) -> Handshake {
    let folder = tempfile::tempdir().unwrap();
    authority.issue(folder.path(), holder, &["127.0.0.1"]).unwrap();
    let other = tempfile::tempdir().unwrap();
    trusted.publish(other.path()).unwrap();
    let both = [&folder, &other].map(|it| std::fs::read(it.path().join(crate::AUTHORITY_FILE)).unwrap()).concat();
    std::fs::write(folder.path().join(crate::AUTHORITY_FILE), both).unwrap();
    let tls = Some(Arc::new(Certificates::load(folder.path(), holder).unwrap()));
    Handshake::new(&Config { tls, ..Config::example(name) })
}

fn authority() -> Authority {
    Authority::load_or_generate(tempfile::tempdir().unwrap().path()).unwrap()
}

/// `dialer` believes that it is calling A-1.
async fn meet(dialer: &Handshake, listener: &Handshake) -> [anyhow::Result<Wire>; 2] {
    let [near, far] = <[_; 2]>::from(socket_pair()).map(|socket| {
        socket.set_nonblocking(true).unwrap();
        tokio::net::TcpStream::from_std(socket).unwrap()
    });
    let (called, answered) = tokio::join!(
        dialer.call(near, Config::example("A-1").node, Purpose::Messages),
        listener.answer(far, |_, _| async { false })
    );
    [called, answered.map(|call| call.wire)]
}

#[tokio::test]
async fn with_tls_a_node_is_only_who_its_certificate_says_though_it_knows_the_secret() {
    let (ours, theirs) = (authority(), authority());
    let node = |name, holder| certified(name, holder, &ours, &ours);
    let listener = node("A-1", "A-1");
    assert!(meet(&node("B-1", "B-1"), &listener).await.iter().all(Result::is_ok));
    let [_, answered] = meet(&node("A-2", "B-1"), &listener).await;
    assert!(answered.is_err_and(|error| error.to_string().contains("not that of A-2")));
    assert!(meet(&node("A-2", "A-2"), &node("A-1", "B-1")).await[0].is_err());
    assert!(meet(&certified("A-2", "A-2", &theirs, &ours), &listener).await[1].is_err());
    assert!(meet(&Handshake::new(&Config::example("A-2")), &listener).await[1].is_err());
}

#[tokio::test]
async fn messages_of_any_size_get_through_tls_and_a_death_is_still_noticed() {
    let ours = authority();
    let [called, answered] = meet(&certified("A-2", "A-2", &ours, &ours), &certified("A-1", "A-1", &ours, &ours)).await;
    let (mut near, mut far) = (End::new("A-2"), End::new("A-1"));
    near.network.connected(far.node, called.unwrap());
    far.network.connected(near.node, answered.unwrap());
    let messages =
        [0, 1, 16_384, 8 << 20, 5].map(|size| ByteVec::from(Vec::from_iter((0..size).map(|at: u32| (at % 251) as u8))));
    messages.iter().for_each(|message| near.network.send(at(0), far.node, message, InOrder));
    let mut arrivals = Vec::new();
    while arrivals.len() < messages.len() {
        near.flush(at(0));
        far.network.sleep(Duration::from_millis(1));
        far.network.receive(&mut arrivals);
    }
    let dead = near.node;
    assert!(arrivals == messages.map(|message| Arrival::Message { from: dead, message }));
    drop(near);
    assert_eq!(far.wait_for_close(), [Arrival::Closed(dead)]);
}

/// Two followers at neighbouring sites have nothing to say. Each would take the other's call for a dead one, and call back.
#[test]
fn a_silent_call_from_another_site_is_doubted_only_once_it_has_been_sent_on() {
    let (mut near, far) = (End::new("A-1"), End::new("B-1"));
    let (call, _silent) = socket_pair();
    near.network.accepted(at(0), far.node, Wire::plain(call));
    assert_eq!(near.flush(at(60_000)), []);
    near.send(at(60_000), &far, "hello");
    assert_eq!([62_999, 63_000].map(|now| near.flush(at(now)).len()), [0, 1]);
}
