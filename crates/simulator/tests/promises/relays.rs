//! A relay that has been taken over.

use std::cell::Cell;
use std::rc::Rc;

use tidemark_base::encoding::{decode, encode};
use tidemark_core::Message;
use tidemark_simulator::Simulation;
use tidemark_wire::message::Body;
use tidemark_wire::stream::{Item, Packet};

use crate::cluster::*;

fn is_bypassing(cluster: &Simulation) -> bool {
    let streams = cluster.status(cluster.roles(TOP)[0]).unwrap().leading.streams;
    let to_low = streams.iter().find(|stream| stream.holder == "LOW").unwrap();
    to_low.bypassing || to_low.relays.is_empty()
}

fn alter_rows(packet: &mut Packet) {
    for item in packet.records.iter_mut().flat_map(|record| &mut record.items) {
        if let Item::Update(update) = item {
            update.writes.iter_mut().for_each(|write| write.value = "forged".into());
        }
    }
}

#[test]
fn what_a_relay_alters_is_dropped_and_comes_direct() -> Script {
    let forgeries: [fn(&mut Packet); 4] = [
        alter_rows,
        |packet| packet.records.clear(),
        |packet| packet.marks.early = packet.marks.early + millis(60_000),
        |packet| {
            alter_rows(packet);
            packet.destinations.iter_mut().for_each(|destination| destination.tag = None);
        },
    ];
    for forge in forgeries {
        let mut cluster = start()?;
        let (berths, [top, ..], [low, ..]) = (cluster.place("berths", "TOP"), cluster.roles(TOP), cluster.roles(LOW));
        cluster.commit(top, berths, 0)?;
        assert!(!is_bypassing(&cluster), "an honest relay is used");

        let forged = Rc::new(Cell::new(0));
        let count = forged.clone();
        cluster.tap(move |from, to, message| {
            if let Ok(Body::Packet(mut packet)) = decode(&encode(&*message))
                && (packet.writer, from.site, to.site) == (TOP, MIDDLE, LOW)
            {
                count.set(count.get() + packet.records.len());
                forge(&mut packet);
                *message = decode::<Message>(&encode(&Body::Packet(packet))).unwrap();
            }
        });
        (1..4).try_for_each(|key| cluster.commit(top, berths, key).map(drop))?;
        cluster.run_for(millis(1000))?;
        assert!(forged.get() > 0);
        assert_eq!(cluster.scan(low, berths).transcript, cluster.scan(top, berths).transcript);
        cluster.tap_with_detours(|_, _, _| {});
        cluster.finish()?;
    }
    Ok(())
}
