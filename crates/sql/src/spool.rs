//! Rows on the disk, for as long as a statement or its answer needs them. They are written and read in blocks.

use std::fmt;
use std::ops::Range;

use ring::digest::{Context, SHA256};
use tidemark_base::{Spill, encoding};
use tidemark_value::{SqlError, Value, sqlstate};

/// A block ends with the row that takes it past this.
const BLOCK_BYTES: usize = 32 << 10;
/// An answer whose rows take more memory than this is kept on the disk, where that is allowed.
pub const ANSWER_BYTES_MAX: usize = 16 << 20;

pub struct Spool {
    file: Box<dyn Spill>,
    /// Where each block ends.
    ends: Vec<u64>,
    /// How many rows there are up to there, and in all.
    counts: Vec<usize>,
    count: usize,
    unwritten: Vec<u8>,
    /// Only for an answer.
    hash: Option<Context>,
    widest_row: usize,
}

/// A place among some blocks of a spool.
#[derive(Debug)]
pub struct SpoolReader {
    blocks: Range<usize>,
    block: Vec<u8>,
    offset: usize,
}

impl Spool {
    pub(crate) fn new(file: Box<dyn Spill>) -> Self {
        Self { file, ends: Vec::new(), counts: Vec::new(), count: 0, unwritten: Vec::new(), hash: None, widest_row: 0 }
    }

    pub(crate) fn for_answer(self) -> Self {
        Self { hash: Some(Context::new(&SHA256)), ..self }
    }

    /// Stands for the rows of an answer that is large enough for a spool, whether they are in one or in `rows`.
    pub fn digest(rows: &[Vec<Value>], spool: Option<&Self>) -> Option<Vec<u8>> {
        let hash = spool.and_then(|spool| spool.hash.clone()).or_else(|| {
            (rows.iter().map(|row| row_bytes(row)).sum::<usize>() > ANSWER_BYTES_MAX).then(|| {
                let mut hash = Context::new(&SHA256);
                rows.iter().for_each(|row| hash.update(&encoding::encode(row)));
                hash
            })
        });
        hash.map(|hash| hash.finish().as_ref().to_vec())
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// The most memory that one row of an answer takes once it is read back.
    pub fn widest_row(&self) -> usize {
        self.widest_row
    }

    /// Some of the rows at these `places`: the first, or if `from_end` the last, and those that share its block. They are in order.
    pub fn rows_at(&self, places: Range<usize>, from_end: bool) -> Result<Vec<Vec<Value>>, SqlError> {
        let block = self.counts.partition_point(|&count| count <= if from_end { places.end - 1 } else { places.start });
        let first = block.checked_sub(1).map_or(0, |earlier| self.counts[earlier]);
        let (mut reader, mut rows) = (SpoolReader::new(block..block + 1), Vec::new());
        for place in first..self.counts[block].min(places.end) {
            rows.extend(reader.next(self)?.filter(|_| place >= places.start));
        }
        Ok(rows)
    }

    pub(crate) fn push(&mut self, row: &[Value]) -> Result<(), SqlError> {
        encoding::append(&row, &mut self.unwritten);
        self.count += 1;
        if self.hash.is_some() {
            self.widest_row = self.widest_row.max(row_bytes(row));
        }
        if self.unwritten.len() >= BLOCK_BYTES { self.flush().map(drop) } else { Ok(()) }
    }

    /// Ends a block, and returns how many there are.
    pub(crate) fn flush(&mut self) -> Result<usize, SqlError> {
        if !self.unwritten.is_empty() {
            self.file.append(&self.unwritten).map_err(|cause| {
                SqlError::new(sqlstate::DISK_FULL, format!("could not write a statement's rows to the disk: {cause}"))
                    .with_hint("Select fewer rows or columns, or work through the rows in ranges of the primary key.")
            })?;
            self.ends.push(self.start_of(self.ends.len()) + self.unwritten.len() as u64);
            self.counts.push(self.count);
            self.hash.iter_mut().for_each(|hash| hash.update(&self.unwritten));
            self.unwritten.clear();
            self.unwritten.shrink_to(4 * BLOCK_BYTES);
        }
        Ok(self.ends.len())
    }

    pub(crate) fn largest_block(&self, blocks: Range<usize>) -> usize {
        blocks.map(|block| (self.ends[block] - self.start_of(block)) as usize).max().unwrap_or(0)
    }

    fn start_of(&self, block: usize) -> u64 {
        block.checked_sub(1).map_or(0, |earlier| self.ends[earlier])
    }
}

impl SpoolReader {
    pub fn new(blocks: Range<usize>) -> Self {
        Self { blocks, block: Vec::new(), offset: 0 }
    }

    pub fn next(&mut self, spool: &Spool) -> Result<Option<Vec<Value>>, SqlError> {
        let unreadable = |cause: &dyn fmt::Display| {
            SqlError::new(sqlstate::IO_ERROR, format!("could not read a statement's rows back from the disk: {cause}"))
        };
        if self.offset == self.block.len() {
            let Some(block) = self.blocks.next() else { return Ok(None) };
            self.block.resize(spool.largest_block(block..block + 1), 0);
            spool.file.read(spool.start_of(block), &mut self.block).map_err(|cause| unreadable(&cause))?;
            self.offset = 0;
        }
        let (row, rest) = encoding::decode_first(&self.block[self.offset..]).map_err(|cause| unreadable(&cause))?;
        self.offset = self.block.len() - rest.len();
        Ok(Some(row))
    }
}

impl fmt::Debug for Spool {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} blocks of rows", self.ends.len())
    }
}

/// The memory that a collected row takes, here or once it is sent.
#[inline]
pub fn row_bytes(row: &[Value]) -> usize {
    size_of::<Vec<Value>>() + row.iter().map(Value::weight).sum::<usize>()
}
