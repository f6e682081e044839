//! How full the machine is.
//!
//! A thread's own waits for a core do not tell that. On a full machine Linux soon gives one to a thread that mostly sleeps, and starves
//! those of the busiest sites. On an idle one, a virtual core may be slow to wake. See `journal/cycles.md`.

use std::io::{BufRead, BufReader};
use std::time::Duration;

use tidemark_base::Moment;

/// The kernel works out all of `/proc/stat` for each read, and counts in hundredths of a second.
const INTERVAL: Duration = Duration::from_millis(400);
/// Of the last interval. All the leaders act on the same figure, so they would swing together if it followed at once.
const WEIGHT: f32 = 0.4;

pub struct MachineUse {
    cores: Vec<usize>,
    /// When it was last read, and the ticks that those cores had spent idle and in all.
    last: Option<(Moment, [u64; 2])>,
    share: f32,
}

impl MachineUse {
    pub fn of(cores: Vec<usize>) -> Self {
        Self { cores, last: None, share: 0.0 }
    }

    /// The part of the cores' time that has lately been in use. It is zero where `/proc` does not say.
    pub fn share(&mut self, now: Moment) -> f32 {
        if self.last.is_none_or(|(read_at, _)| now.since(read_at) >= INTERVAL) {
            let file = std::fs::File::open("/proc/stat");
            self.note(now, file.map(|file| ticks(BufReader::new(file), &self.cores)).unwrap_or_default());
        }
        self.share
    }

    fn note(&mut self, now: Moment, ticks: [u64; 2]) {
        let Some((read_at, before)) = self.last.replace((now, ticks)) else { return };
        let [idle, all] = [0, 1].map(|it| ticks[it].saturating_sub(before[it]));
        let share = all.saturating_sub(idle) as f32 / all.max(1) as f32;
        let is_fresh_start = now.since(read_at) > 4 * INTERVAL || self.share == 0.0;
        self.share = if is_fresh_start { share } else { self.share + WEIGHT * (share - self.share) };
    }
}

/// What the host has withheld counts as neither: it is also taken from cores that have little to do.
fn ticks(stat: impl BufRead, cores: &[usize]) -> [u64; 2] {
    let mut sums = [0; 2];
    for line in stat.lines().map_while(Result::ok).take_while(|line| line.starts_with("cpu")) {
        let mut words = line["cpu".len()..].split(' ');
        if words.next().and_then(|core| core.parse().ok()).is_some_and(|core| cores.contains(&core)) {
            let times: Vec<u64> = words.map_while(|word| word.parse().ok()).take(7).collect();
            sums = [sums[0] + times.iter().skip(3).take(2).sum::<u64>(), sums[1] + times.iter().sum::<u64>()];
        }
    }
    sums
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_cores_count_and_a_wait_for_the_disk_is_idle() {
        let stat = "cpu  9 9 9 9 9 9 9 9\ncpu0 1 1 1 1 1 1 1 1\ncpu1 50 5 15 12 8 4 6 900 0 0\nintr 1 2\ncpu1 1 1 1 1";
        assert_eq!(ticks(stat.as_bytes(), &[1, 7]), [20, 100]);
        let mut machine = MachineUse::of(vec![1]);
        let shares = [[20, 100], [70, 200], [70, 300]].into_iter().zip(0..).map(|(ticks, count)| {
            machine.note(Moment(0) + INTERVAL * count, ticks);
            (machine.share * 100.0).round() as u32
        });
        assert_eq!(Vec::from_iter(shares), [0, 50, 70]);
    }
}
