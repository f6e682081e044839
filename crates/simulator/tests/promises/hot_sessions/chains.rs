//! A busy leader has the writers of a hot row run in a chain on another thread, on guesses.

use std::cell::RefCell;
use std::rc::Rc;

use super::*;

const ALWAYS: &str = "UPDATE pools SET free = free + 1 WHERE owner = 'A' AND id = 1 RETURNING free";
/// If its first run writes nothing it joins no chain, and may then spoil the guesses of one that is under way.
const IF_EVEN: &str = "UPDATE pools SET free = free + 1 WHERE owner = 'A' AND id = 1 AND free % 2 = 0 RETURNING free";

#[test]
fn writers_of_a_hot_row_that_run_in_chains_each_see_the_last_one() {
    assert!(is_each_number_drawn_once());
}

#[test]
#[cfg(debug_assertions)]
fn trusting_a_wrong_guess_at_a_hot_row_is_caught() {
    assert!(!tidemark_core::Mistake::TrustGuess.plant(is_each_number_drawn_once));
}

fn is_each_number_drawn_once() -> bool {
    let mut mix = Mix::quiet(plan_of(ONE_SITE));
    mix.tuning.limits.always_prefetches = true;
    let (mut it, drawn) = (Sessions::start_on(mix, "A", &["A"]), Rc::new(RefCell::new(Vec::<usize>::new())));
    for query in [ALWAYS, ALWAYS, IF_EVEN].repeat(4) {
        let (drawn, mut turns) = (drawn.clone(), 0..30);
        it.add_client("A", move |replies| {
            assert!(!replies.contains('!'), "{replies}");
            let number = replies.split(|it: char| !it.is_ascii_digit()).find_map(|word| word.parse::<usize>().ok());
            drawn.borrow_mut().extend(number.filter(|_| replies.ends_with("UPDATE 1")));
            turns.next().map(|_| query.to_owned())
        });
    }
    it.pass_until(|it| it.others.is_empty());
    let mut drawn = drawn.take();
    drawn.sort_unstable();
    assert!(drawn.len() >= 8 * 30);
    drawn.iter().copied().eq(1..=drawn.len())
}
