//! Moves a restored site's sequences past the values that it may have drawn after its backup ended. Those may be in others' rows.
//!
//! Only a cluster that a release of format 12 has restored needs this, since that left the site its old blocks.

use std::collections::BTreeMap;

use anyhow::bail;
use tidemark_harness::Writer;
use tidemark_sql::literal;
use tidemark_sql::setting::USE_UNACCEPTED_ROWS;

/// Half of a small block is soon drawn.
const SKIPPED_MIN: i128 = 1_000_000;
/// Each sequence's blocks come in the order in which they are drawn.
const BLOCKS: &str = "SELECT sequence_name, seqincrement, first_value, last_value FROM tidemark.sequence_blocks \
    JOIN pg_sequence ON seqrelid = sequence_name::regclass WHERE site IS NOT NULL \
    ORDER BY first_value * sign(seqincrement::numeric)";

pub async fn skip(mut site: Writer) -> anyhow::Result<()> {
    let mut sequences = BTreeMap::<_, Vec<_>>::new();
    for row in site.read(&format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; {BLOCKS}")).await?.rows {
        let [Some(name), Some(increment), Some(first), Some(last)] = &row[..] else {
            bail!("a sequence's blocks came in an unknown form");
        };
        sequences.entry((literal(name), increment.parse()?)).or_default().push((first.parse()?, last.parse()?));
    }
    for ((name, increment), blocks) in sequences {
        if let Some(value) = last_skipped(&blocks, increment) {
            site.read(&format!("SET LOCAL {USE_UNACCEPTED_ROWS} = on; SELECT setval({name}, '{value}')")).await?;
        }
    }
    Ok(())
}

/// It skips half of the present block, but at least [`SKIPPED_MIN`] values, or else all. Each block starts on a step.
fn last_skipped(blocks: &[(i128, i128)], increment: i128) -> Option<i128> {
    let count = |(first, last): (i128, i128)| (last - first) / increment + 1;
    let (mut left, mut value) = (SKIPPED_MIN.max(count(*blocks.first()?) / 2), None);
    for &block in blocks {
        if let skipped @ 1.. = left.min(count(block)) {
            (left, value) = (left - skipped, Some(block.0 + (skipped - 1) * increment));
        }
    }
    value
}
