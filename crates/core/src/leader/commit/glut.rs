//! Decides when a site's lines for rows have more in them than they can serve, although no single one is [too long](super::line_limit).
//!
//! That is how a shortage of CPU looks to the leader. Every turn takes longer, dozens of rows fall behind at once, and their lines take up
//! the site's connections. During such a *glut* a block that has waited for long is refused, rather than served after seconds.
//! A burst is let through, and a modest crowd is never refused.

use std::time::Duration;

use tidemark_base::Moment;

/// A glut begins when this many have been in line for a whole [`BURST`], a quarter of that number for longer than [`WAIT_MAX`].
const WAITING_MIN: usize = 128;
/// With its first try and its turn, a block that waits this long is answered within a second.
const WAIT_MAX: Duration = Duration::from_millis(500);
const BURST: Duration = Duration::from_millis(500);
/// It is over once nobody has waited too long for this long.
const CALM: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Glut {
    suspected_since: Option<Moment>,
    until: Moment,
}

impl Glut {
    /// Takes how long each block in a line has waited. During a glut, returns how long one may.
    pub fn review(&mut self, now: Moment, waits: impl Iterator<Item = Duration>) -> Option<Duration> {
        let (waiting, overdue) =
            waits.fold((0, 0), |(all, overdue), it| (all + 1, overdue + usize::from(it > WAIT_MAX)));
        let is_suspected = waiting >= WAITING_MIN && overdue >= WAITING_MIN / 4;
        self.suspected_since = is_suspected.then(|| self.suspected_since.unwrap_or(now));
        if self.suspected_since.is_some_and(|since| now.since(since) >= BURST) || now < self.until && overdue > 0 {
            self.until = now + CALM;
        }
        (now < self.until).then_some(WAIT_MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_begins_only_when_many_have_waited_long_for_a_while_and_lasts_until_none_does() {
        let (mut glut, mut now) = (Glut::default(), Moment(0));
        let mut is_on_after = |span: Duration, count, wait| {
            let reviews = (0..span.as_millis() / 10).map(|_| {
                now = now + Duration::from_millis(10);
                glut.review(now, std::iter::repeat_n(wait, count))
            });
            reviews.fold(false, |_, limit| limit.is_some())
        };
        assert!(!is_on_after(10 * BURST, WAITING_MIN - 1, 8 * WAIT_MAX), "a modest crowd");
        assert!(!is_on_after(10 * BURST, 10 * WAITING_MIN, WAIT_MAX), "lines that move");
        assert!(!is_on_after(BURST, WAITING_MIN, 2 * WAIT_MAX), "a burst");
        assert!(is_on_after(BURST, WAITING_MIN, 2 * WAIT_MAX));
        assert!(is_on_after(3 * CALM, 1, 2 * WAIT_MAX));
        assert!(!is_on_after(CALM, WAITING_MIN, WAIT_MAX));
    }
}
