//! Has the sites mend the indexes of incomplete rows, which may have come without their entries, and may break constraints.

use std::collections::BTreeMap;

use anyhow::{Context, ensure};
use tidemark_harness::{Endpoints, Target, Topology, Writer};
use tidemark_sql::literal;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;
use tokio::task::JoinSet;

/// `retire` is refused until none is left, so each run can show the next.
pub const SHOWN_MAX: usize = 1000;

/// Returns what breaks a constraint. It may be cut short anywhere, and done again.
pub async fn mend(endpoints: &Endpoints, survivors: &Topology) -> anyhow::Result<Vec<String>> {
    let mut sites = JoinSet::new();
    for (place, site) in survivors.sites.iter().cloned().enumerate() {
        let call =
            format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT next_key, duplicate FROM tidemark.mend_indexes");
        let (target, mut breaches) = (endpoints.direct(&site)?, Vec::new());
        sites.spawn(async move { go_through(&site, target, &call, &mut breaches).await.map(|()| (place, breaches)) });
    }
    let by_site = sites.join_all().await.into_iter().collect::<anyhow::Result<BTreeMap<_, _>>>()?;
    Ok(by_site.into_values().flatten().take(SHOWN_MAX).collect())
}

/// Takes all of a site's steps by a `call` that lacks only its argument, and adds to the `breaches`.
pub async fn go_through(site: &str, target: Target, call: &str, breaches: &mut Vec<String>) -> anyhow::Result<()> {
    let (mut writer, mut from) = (Writer::new(target, 0), String::new());
    loop {
        let query = format!("{call}({}::bytea)", literal(&from));
        let rows = writer.read(&query).await.with_context(|| format!("cannot mend the indexes at {site}"))?.rows;
        let Some(next) = rows.first().and_then(|row| row.first()?.clone()) else { return Ok(()) };
        breaches.extend(rows.iter().filter_map(|row| row.get(1)?.clone()));
        breaches.truncate(SHOWN_MAX);
        from = next;
    }
}

pub fn require_none(breaches: &[String]) -> anyhow::Result<()> {
    ensure!(
        breaches.is_empty(),
        "nothing is accepted, since some rows are out of date, and break constraints:\n  {}\n\
         Change or delete them at a site that writes them, after `SET {USE_UNACCEPTED_ROWS} = on`",
        breaches.join("\n  ")
    );
    Ok(())
}
