//! Keeps the relays of a stream from forging or altering what they pass on.
//!
//! A holder's leader draws a key for each writer whose stream is relayed to it, and tells it in its pings, which no third site can read.
//! The writer gives each destination a tag, over just that site's part of the packet. So a relay may cut a packet down, or carry it beside
//! other writers', and needs no key. It can still lose, repeat and reorder packets, which the protocol allows of any link.
//!
//! Without certificates there are no tags, since anyone can pass for the writer.

use tidemark_base::{Placement, SiteId};
use tidemark_wire::records::Records;
use tidemark_wire::stream::{Destination, Packet, Record, Stamp, StreamKey};

use crate::Notary;
use crate::codec::encode;
use crate::context::Context;
use crate::leader::contacts::Contacts;

/// Tags the part of each destination but `hop`, which gets the packet from its writer.
pub(super) fn tag(packet: &mut Packet, hop: SiteId, context: &Context, contacts: &Contacts) {
    let Some((_, notary)) = &context.notary else { return };
    for index in 0..packet.destinations.len() {
        let destination = packet.destinations[index];
        if let Some(key) = contacts.relay_keys(destination.site).theirs.filter(|_| destination.site != hop) {
            let part = part_for(packet, destination.site, context.placement());
            packet.destinations[index].tag = Some(tag_of(&**notary, key, packet, destination, part).0);
        }
    }
}

/// Cuts a relayed packet down to this site's part, and returns whether its writer has made that.
pub(in crate::leader) fn authenticate(
    packet: &mut Packet,
    destination: Destination,
    context: &Context,
    contacts: &Contacts,
) -> bool {
    let Some((_, notary)) = &context.notary else { return true };
    let Some((key, tag)) = contacts.relay_keys(packet.writer).ours.zip(destination.tag) else { return false };
    // Amid a change, the writer may be a stage away.
    let proven = [context.placement(), &context.base_plan.placement].into_iter().find_map(|placement| {
        let (expected, part) = tag_of(&**notary, key, packet, destination, part_for(packet, context.site, placement));
        (expected == tag).then_some(part)
    });
    proven.map(|part| packet.records = part).is_some()
}

fn part_for(packet: &Packet, site: SiteId, placement: &Placement) -> Records<Record> {
    Vec::from_iter(packet.records.iter().filter_map(|record| record.part_for(&[site], placement))).into()
}

/// The tag is of the packet that would go to this destination alone, and so covers every field. The records are given back.
fn tag_of(
    notary: &dyn Notary,
    key: StreamKey,
    packet: &Packet,
    destination: Destination,
    records: Records<Record>,
) -> (Stamp, Records<Record>) {
    let alone = Packet { destinations: vec![Destination { tag: None, ..destination }], records, ..*packet };
    (Stamp(notary.stamp(&key.0, &encode(&alone))), alone.records)
}
