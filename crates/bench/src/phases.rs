//! When each driver finished each phase. With a driver beside every port, that shows the long tail and who is in it.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

const LAST_NAMED: usize = 3;

#[derive(Serialize)]
pub struct Phase {
    pub name: String,
    /// In seconds since 1970, to compare with what was measured on the machines.
    pub began: f64,
    /// How long each host took.
    pub seconds: BTreeMap<String, f64>,
}

impl fmt::Display for Phase {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut hosts = Vec::from_iter(&self.seconds);
        hosts.sort_by(|one, other| one.1.total_cmp(other.1));
        let [half, most, all] = [50, 90, 100].map(|percent| hosts[(hosts.len() * percent).div_ceil(100) - 1].1);
        let last = Vec::from_iter(hosts.iter().rev().take(LAST_NAMED).map(|(host, _)| host.as_str())).join(", ");
        write!(out, "{}: half of the hosts took {half:.1} s, 90% {most:.1}, all {all:.1}; last were {last}", self.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_tells_when_half_most_and_all_had_finished() {
        let seconds = (1..=20).map(|number| (format!("h{number}"), f64::from(number))).collect();
        let said = Phase { name: "load".into(), began: 0.0, seconds }.to_string();
        assert_eq!(said, "load: half of the hosts took 10.0 s, 90% 18.0, all 20.0; last were h20, h19, h18");
    }
}
