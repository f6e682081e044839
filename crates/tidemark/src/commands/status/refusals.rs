//! Which sites are refusing much of their work, and why.

use std::collections::BTreeMap;

use tidemark_server::RecentWrites;

use super::site::Site;

/// Fewer are no pattern.
const REFUSED_MIN: u64 = 20;
const PERCENT_MIN: u64 = 25;

/// The commonest reason for each, with the sites that have it and the percentages of their writes that they refuse.
pub fn by_reason(sites: &[Site]) -> BTreeMap<String, Vec<String>> {
    let mut reasons: BTreeMap<_, Vec<_>> = BTreeMap::new();
    for site in sites {
        let nodes = Vec::from_iter(site.statuses().map(|status| &status.recent_writes));
        let refused: u64 = nodes.iter().map(|it| it.refused).sum();
        let percent = 100 * refused / (refused + nodes.iter().map(|it| it.committed).sum::<u64>()).max(1);
        if let Some(reason) = reason(&nodes).filter(|_| refused >= REFUSED_MIN && percent >= PERCENT_MIN) {
            reasons.entry(reason).or_default().push(format!("{} ({percent}%)", site.name));
        }
    }
    reasons
}

fn reason(nodes: &[&RecentWrites]) -> Option<String> {
    let code = commonest(nodes.iter().flat_map(|it| &it.refusals))?;
    let blamed = commonest(nodes.iter().flat_map(|it| &it.blamed)).unwrap_or("another site");
    let words = match code {
        "53T01" => "there is more work than can be done".into(),
        "53100" => "a disk is full".into(),
        "55T01" => format!("{blamed} is out of reach"),
        "55T02" => format!("the copy of {blamed}'s rows is too old"),
        "57014" => "they run out of time, or are cancelled".into(),
        "40001" => "blocks conflict, and must be repeated".into(),
        _ => return Some(code.into()),
    };
    Some(format!("{code}: {words}"))
}

fn commonest<'a>(counts: impl Iterator<Item = (&'a String, &'a u64)>) -> Option<&'a str> {
    let mut sums: BTreeMap<&str, u64> = BTreeMap::new();
    counts.for_each(|(name, count)| *sums.entry(name).or_default() += count);
    sums.into_iter().max_by_key(|(_, count)| *count).map(|(name, _)| name)
}
