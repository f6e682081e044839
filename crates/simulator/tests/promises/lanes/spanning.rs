//! What a partner's write to both lanes costs the plain bookings that read its early row.

use std::time::Duration;

use tidemark_base::SiteId;
use tidemark_simulator::{Op, Violation};

use super::LOCAL;
use super::ports::*;
use crate::cluster::{Script, members, millis};

/// One way, between the two ports.
const LINK: Duration = Duration::from_millis(75);

/// The longest that a booking at the partner of `writer` takes.
fn longest_booking(writer: SiteId, takes_turns: bool) -> Result<Duration, Violation> {
    let (mut cluster, reader, mut bookings) = (start()?, partner_of(writer), Vec::new());
    for step in 0..400 {
        for site in PORTS.into_iter().filter(|_| takes_turns) {
            let exact = Op::Get(place(&cluster, "slots", partner_of(site)), 2);
            cluster.submit(members(site)[0], vec![exact, add(&cluster, site, ROOMY, 0)])?;
        }
        if step >= 100 && step % 53 == 0 {
            let spanning = vec![add(&cluster, writer, ROOMY, 0), Op::put(place(&cluster, "berths", writer), ROOMY)];
            cluster.submit(members(writer)[0], spanning)?;
        }
        // The writer's packets keep coming while its fence stands.
        cluster.submit(members(writer)[0], booking(&cluster, writer))?;
        bookings.push((cluster.submit(members(reader)[0], booking(&cluster, reader))?, cluster.now()));
        cluster.run_for(millis(10))?;
    }
    bookings.iter().try_for_each(|&(id, _)| finished(&mut cluster, id).map(drop))?;
    let longest = bookings.into_iter().skip(100).map(|(id, at)| took(&cluster, id, at)).max();
    cluster.finish().map(|_| longest.expect("some were sent"))
}

#[test]
fn a_booking_behind_a_fence_waits_for_its_lift_and_not_for_a_turn() -> Script {
    for writer in PORTS {
        let longest = longest_booking(writer, false)?;
        assert!(longest < LINK + millis(10), "{longest:?}");
    }
    Ok(())
}

#[test]
fn while_clocks_stay_at_their_stops_a_port_at_an_end_of_the_order_holds_up_no_booking() -> Script {
    for writer in PORTS {
        let longest = longest_booking(writer, true)?;
        assert!(longest < LOCAL, "{longest:?}");
    }
    Ok(())
}
