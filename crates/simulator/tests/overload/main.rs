//! The real door, at nodes whose work takes time. A seed draws what fills the hub, how its machines stall, and the size of a surge.
//!
//! - Below capacity nothing is refused.
//! - Above it the hub does 90% of its best, and only those who cause the excess are refused.
//! - No wait is long, but for the excess and beside a flood of reads. Those end within 2 s.
//! - Two seconds after the load falls no limit is left.
//!
//! The best is measured in the same run, by crowds that no door holds back. `TIDEMARK_OVERLOAD_SEEDS=0..600` is the long form.

mod cases;
mod starved;
mod traffic;

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::traffic::{Crowd, Demand, Stalls, Tally, Traffic, Work};

const WORKS: [Work; 4] = [Work::Calls, Work::Blocks, Work::WideWrites, Work::Reads];
/// Each work with each kind of stall.
const QUICK_SEEDS: u64 = 12;
/// Of the best.
const FITTING: f64 = 0.8;
const LEAST_DONE: f64 = 0.9;

/// The first is the hub's main crowd. The others ask for little, and so cause no excess.
fn crowds(work: Work, demand: Demand) -> [Crowd; 5] {
    let light = |port, work, rate| Crowd { port, work, demand: Demand::PerSecond(rate) };
    [
        Crowd { port: "HUB", work, demand },
        light("HUB", Work::Notes, 100.0),
        light("SPOKE", Work::Calls, 200.0),
        light("SPOKE", Work::Notes, 20.0),
        light("SPOKE", Work::NotesForHub, 20.0),
    ]
}

fn draw_stalls(seed: u64, dice: &mut ChaCha8Rng) -> Option<Stalls> {
    let mut millis = |range| Duration::from_millis(dice.random_range(range));
    match seed / WORKS.len() as u64 % 3 {
        0 => None,
        // A hub whose machines are taken away for half of the time.
        1 => Some(millis(15..=30)).map(|length| Stalls { length, period: 2 * length, is_shared: false }),
        // A noisy host.
        _ => Some(Stalls { length: millis(50..=200), period: Duration::from_secs(1), is_shared: true }),
    }
}

/// Gives what went wrong.
fn run(seed: u64) -> Vec<String> {
    let mut dice = ChaCha8Rng::seed_from_u64(!seed);
    let (work, stalls, surge) =
        (WORKS[seed as usize % WORKS.len()], draw_stalls(seed, &mut dice), dice.random_range(1.3..3.0));
    let (mut traffic, mut wrong) = (Traffic::start(seed), Vec::new());
    let mut expect_no_errors = |when: &str, tallies: &[Tally]| {
        if tallies.iter().any(|tally| !tally.errors.is_empty()) {
            wrong.push(format!("{when}: {tallies:?}"));
        }
    };
    traffic.stalls = stalls;
    let sizes = match work {
        Work::WideWrites => [10, 40],
        Work::Blocks => [40, 120],
        _ => [100, 400],
    };
    let rates = sizes.map(|size| {
        let crowds = crowds(work, Demand::Unhindered(size));
        traffic.offer(&crowds, 1000);
        f64::from(traffic.offer(&crowds, 3000)[0].done) / 3.0
    });
    let best = rates[0].max(rates[1]);
    let at = |share: f64| crowds(work, Demand::PerSecond(share * best));
    traffic.offer(&at(0.0), 1000);

    let fitting = traffic.offer(&at(FITTING), 6000);
    expect_no_errors("at a load that fits", &fitting);

    let [onset, lasting] = [2000, 4000].map(|millis| traffic.offer(&at(surge), millis));
    expect_no_errors("beside the onset of a surge", &onset[1..]);
    expect_no_errors("beside a surge", &lasting[1..]);

    // A long stall brings a limit of its own for a moment.
    traffic.stalls = stalls.filter(|it| !it.is_shared);
    let falling = traffic.offer(&at(0.5), 1000);
    expect_no_errors("beside the end of a surge", &falling[1..]);
    expect_no_errors("over a second after a surge", &traffic.offer(&at(0.5), 1000));
    if traffic.cluster.has_limit_at_a_door() {
        wrong.push("a limit is left 2 s after a surge".into());
    }
    let done = f64::from(lasting[0].done) / 4.0 / best;
    if done < LEAST_DONE {
        wrong.push(format!("in a surge it does {done:.2} of its best"));
    }
    // Reads are only slowed.
    let is_refused = lasting[0].errors.keys().eq(["53T01"].iter().take(usize::from(work != Work::Reads)));
    if !is_refused && (surge > 2.0 || !lasting[0].errors.is_empty()) {
        wrong.push(format!("the excess got {:?}", lasting[0].errors));
    }
    let longest = [&fitting[0], &onset[1], &lasting[0], &lasting[1], &lasting[2]].map(|it| it.longest.as_millis());
    // Reads slow all of their node's clients. Otherwise only the excess waits for long, and no longer than its line allows.
    let beside = if work == Work::Reads { 2000 } else { 600 };
    let bounds = [500, beside, 2000, beside, 200];
    if longest.iter().zip(bounds).any(|(&wait, bound)| wait > bound) {
        wrong.push(format!("the longest waits are {longest:?} ms, where they may be {bounds:?}"));
    }
    let stalls = stalls.map(|it| (it.length, it.period));
    println!(
        "{seed}: {work:?} {stalls:?}, best {rates:.0?}; at {surge:.1} times that it does {done:.2}; longest {longest:?}"
    );
    wrong.into_iter().map(|it| format!("seed {seed}, {it}")).collect()
}

#[test]
fn only_the_excess_is_refused_and_only_while_it_lasts() {
    let given = std::env::var("TIDEMARK_OVERLOAD_SEEDS").unwrap_or(format!("0..{QUICK_SEEDS}"));
    let (first, end) = given.split_once("..").expect("the seeds are a range, such as 0..600");
    let (next, end) = (AtomicU64::new(first.parse().unwrap()), end.parse().unwrap());
    let seeds = || std::iter::from_fn(|| Some(next.fetch_add(1, Ordering::Relaxed)).filter(|&seed| seed < end));
    let wrong = std::thread::scope(|scope| {
        let threads = (0..std::thread::available_parallelism().unwrap().get())
            .map(|_| scope.spawn(|| Vec::from_iter(seeds().flat_map(run))));
        Vec::from_iter(Vec::from_iter(threads).into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
}
