//! Reads on past a restore's position, for what the old cluster went on to give out.

use bytes::Bytes;
use tidemark_base::{Position, encoding};
use tidemark_core::LogIndex;
use tidemark_core::archive::Replay;

use crate::Bucket;
use crate::bucket::is_unsound;
use crate::layout::{Base, Chain, Segment, SegmentName, pop_row};

/// Is given each key that was written after the position, with when and what, in no order.
pub type Later<'a> = &'a (dyn Fn(&[u8], Position, &Bytes) + Sync);

/// What a chain has after the position.
pub(crate) struct Sequel {
    pub chain: Chain,
    /// The name of the base that stands in for the gap before it.
    pub base: Option<String>,
    pub segments: Vec<SegmentName>,
}

impl Sequel {
    /// `from` is where the restore's own reading of this chain has ended. Returns what is damaged or missing, which is passed
    /// over: that may be the very reason to restore an earlier position.
    pub fn read(&self, bucket: &Bucket, from: Option<(Replay, LogIndex)>, later: Later) -> anyhow::Result<Vec<String>> {
        let first = self.segments.first().map_or(LogIndex(0), |it| it.after);
        let ((mut replay, mut entry), mut flaws) = (from.unwrap_or((Replay::default(), first)), Vec::new());
        let mut take = |excerpt: &Bytes| {
            let taken =
                replay.take(excerpt, |(key, it)| it.value.iter().for_each(|value| later(&key, it.position, value)));
            taken.err().map(|error| error.to_string())
        };
        let base = self.base.as_ref().map(|name| if_sound(bucket.value::<Base>(name), &mut flaws));
        if let Some(base) = base.transpose()?.flatten() {
            flaws.extend(base.staged.as_ref().and_then(&mut take));
            entry = base.entry;
            for part in bucket.get_each(self.chain.parts(&base), 4) {
                let mut part = if_sound(part, &mut flaws)?.unwrap_or_default();
                while let Some((key, position, value)) = pop_row(&mut part) {
                    value.iter().for_each(|value| later(&key, position, value));
                }
            }
        }
        let mut segments = Vec::from_iter(self.segments.iter().filter(|it| it.last > entry));
        segments.sort_by_key(|it| it.after);
        for (name, contents) in
            segments.iter().zip(bucket.get_each(segments.iter().map(|it| self.chain.segment(**it)), 16))
        {
            if name.after > entry {
                flaws.push(format!("the segment before {} is missing", self.chain.segment(**name)));
            }
            if let Some(contents) = if_sound(contents, &mut flaws)? {
                let Segment { excerpts, .. } = encoding::decode_sharing(&contents)?;
                flaws.extend(excerpts.iter().filter(|it| it.entry > entry).filter_map(|it| take(&it.items)));
            }
            entry = entry.max(name.last);
        }
        Ok(flaws)
    }
}

fn if_sound<T>(read: anyhow::Result<T>, flaws: &mut Vec<String>) -> anyhow::Result<Option<T>> {
    match read {
        Err(error) if is_unsound(&error) => {
            flaws.push(format!("{error:#}"));
            Ok(None)
        }
        read => read.map(Some),
    }
}
