//! Has the sites mend the indexes of a lost site's incomplete rows, which may have come without their entries.

use anyhow::{Context, ensure};
use tidemark_harness::{Endpoints, Topology, Writer};
use tidemark_sql::literal;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;

/// `retire` is refused until none is left, so each run can show the next.
const SHOWN_MAX: usize = 1000;

/// Returns the values of unique indexes that are in two rows. It may be cut short anywhere, and done again.
pub async fn mend(endpoints: &Endpoints, survivors: &Topology) -> anyhow::Result<Vec<String>> {
    let mut duplicates = Vec::new();
    for site in &survivors.sites {
        let (mut writer, mut from) = (Writer::new(endpoints.direct(site)?, 0), String::new());
        loop {
            let query = format!(
                "SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT next_key, duplicate FROM tidemark.mend_indexes({}::bytea)",
                literal(&from)
            );
            let rows = writer.read(&query).await.with_context(|| format!("cannot mend the indexes at {site}"))?.rows;
            let Some(next) = rows.first().and_then(|row| row.first()?.clone()) else { break };
            duplicates.extend(rows.iter().filter_map(|row| row.get(1)?.clone()));
            duplicates.truncate(SHOWN_MAX);
            from = next;
        }
    }
    Ok(duplicates)
}

pub fn require_none(duplicates: &[String]) -> anyhow::Result<()> {
    ensure!(
        duplicates.is_empty(),
        "nothing is accepted, since these unique values are each in two rows, of which one is out of date:\n  {}\n\
         Change or delete one of each at their heir after `SET {USE_UNACCEPTED_ROWS} = on`",
        duplicates.join("\n  ")
    );
    Ok(())
}
