//! However many fences are open, no log entry is large. Every run checks the size of each entry as it is logged.

use tidemark_simulator::{Op, Path};

use super::ports::{mix, place, start_on};
use crate::cluster::{MIDDLE, Script, TOP, Words, everyone_but, members, millis};

#[test]
fn a_reseed_that_ends_with_hundreds_of_fences_open_spreads_them_over_its_chunks() -> Script {
    let mut mix = mix();
    (mix.tuning.sizes.entry_bytes, mix.tuning.sizes.packet_bytes, mix.tuning.sizes.piece_bytes) = (300, 200, 500);
    mix.tuning.sizes.stream_bytes_max = 50_000;
    let mut cluster = start_on(mix)?;
    cluster.separate(members(MIDDLE), everyone_but(MIDDLE))?;
    // A row that appears or goes changes its summary, so each of these needs a fence of its own.
    let slots = place(&cluster, "slots", TOP);
    for round in 0..80 {
        if round == 55 {
            cluster.heal()?;
        }
        for key in 10..=250 {
            let change = if round % 2 == 0 { Op::put(slots, key) } else { Op::Delete(slots, key) };
            cluster.submit(members(TOP)[0], vec![change])?;
        }
        cluster.run_for(millis(125))?;
    }
    assert!(cluster.coverage().count(Path::Reseeded) > 0);
    cluster.finish().map(drop)
}
