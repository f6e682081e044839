//! A port that is only slow is not unreachable, and one that is cut off still is.

use tidemark_core::Refusal;

use super::*;

const SLOW: SiteId = SiteId(1);

#[test]
fn beside_a_port_that_suddenly_is_500_ms_further_off_no_booking_is_refused() -> Script {
    for after in [0, 23, 47, 71] {
        let mut ports = Ports::with_two_lanes(5)?;
        ports.cluster.run_for(millis(after))?;
        let usual = messages_during_bookings(&mut ports)?.0;
        ports.cluster.inject(Fault::LongLine(SLOW, millis(500)))?;
        let at_first = ports.send(3000, Ports::booking)?;
        ports.results(&at_first)?;
        let (messages, bookings) = messages_during_bookings(&mut ports)?;
        let apart = bookings.into_iter().filter(|it| it.site != SLOW && ports.partner(it.site, it.step) != SLOW);
        let apart = Vec::from_iter(apart);
        assert!(ports.longest_wait(&apart)? < LOCAL, "{:?}", ports.longest_wait(&apart));
        assert!(5 * messages <= 6 * usual, "{messages} messages, and {usual} are usual");

        ports.cluster.inject(Fault::LongLine(SLOW, Duration::ZERO))?;
        ports.check_recovery()?;
    }
    Ok(())
}

/// Such a write is not refused at once, but it is when the gap has ended.
#[test]
fn a_write_that_starts_well_into_a_cut_of_a_slow_line_is_refused_although_the_cut_is_soon_mended() -> Script {
    let mut ports = Ports::with_two_lanes(3)?;
    ports.cluster.inject(Fault::LongLine(SLOW, millis(200)))?;
    ports.send(3000, Ports::booking)?;
    let (slow, others) = (vec![node_of(SLOW)], vec![node_of(SiteId(0)), node_of(SiteId(2))]);
    ports.cluster.inject(Fault::Cut(slow.clone(), others.clone()))?;
    ports.cluster.run_for(millis(500 + 500))?;
    let id = ports.cluster.submit(others[1], vec![ports.change("slots", SiteId(2))])?;
    ports.cluster.run_for(millis(20))?;
    ports.cluster.inject(Fault::Mend(slow, others))?;
    assert_eq!(ports.cluster.await_outcome(id)?, Outcome::Refused(Refusal::Unreachable(SLOW)));
    ports.cluster.finish().map(drop)
}

fn messages_during_bookings(ports: &mut Ports) -> Result<(u64, Vec<Sent>), Violation> {
    let before = ports.cluster.traffic().messages;
    let sent = ports.send(2000, Ports::booking)?;
    Ok((ports.cluster.traffic().messages - before, sent))
}
