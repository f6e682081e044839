//! How a row becomes a key and a value, and back.
//!
//! The key is the fragment, which stands for the owner column, then the other primary-key columns in an encoding that
//! sorts as they do. The value is the table's `stored` columns. A column that is added goes at the end, so a
//! value says by its length which columns it was written with, whenever and wherever it is read.

use bytes::Bytes;
use tidemark_base::{Detail, Fragment, Placement, Summary};
use tidemark_value::{Numeric, Value, key, row};

use super::{IndexForm, Table};
use crate::error::{Checked, fail, sqlstate};

/// Keys are copied into fences and read sets. PostgreSQL's own limit is about 2,700 bytes, after compression.
pub const KEY_BYTES_MAX: usize = 8191;

impl Table {
    /// Appends the key of `row`, whose key columns are not NULL.
    pub fn encode_key(&self, row: &[Value], placement: &Placement, out: &mut Vec<u8>) -> Checked<()> {
        let name = row[self.key[0]].as_str().unwrap_or_default();
        let Some(owner) = placement.owner_named(name).filter(|_| self.home.as_ref().is_none_or(|home| home == name))
        else {
            let column = &self.columns[self.key[0]].name;
            return Err(fail(
                sqlstate::INSUFFICIENT_PRIVILEGE,
                format!("\"{name:.63}\" is not a site or a group, so it cannot own a row"),
            )
            .with_hint(format!(
                "In table {}, column {column} names the row's owner. If it is only an id, make the table WITH (tidemark.home = 'local'), \
                 or first set tidemark.text_keys_name_owners = off for the role or the database.",
                self.name
            )));
        };
        out.extend_from_slice(&Fragment { table: self.id, owner }.prefix());
        self.key[1..].iter().for_each(|&column| key::encode(&row[column], out));
        if out.len() > KEY_BYTES_MAX {
            let message = format!("a key of {} bytes exceeds the maximum, {KEY_BYTES_MAX}", out.len());
            return Err(fail(sqlstate::PROGRAM_LIMIT_EXCEEDED, message));
        }
        Ok(())
    }

    pub fn encode_value(&self, row: &[Value], out: &mut Vec<u8>) {
        self.stored.iter().for_each(|&column| row::encode(&row[column], out));
    }

    /// Fills in the key columns of `row`.
    pub fn decode_key(&self, encoded: &[u8], placement: &Placement, row: &mut [Value]) -> Checked<()> {
        decode_key(&self.key, encoded, Value::text(placement.owner_name(Fragment::of(encoded).owner)), row)
    }

    /// Fills in those stored columns of `row` that are `wanted`, which is in the order of `stored` and may end early.
    /// A dropped column reads as NULL, so that its value takes no memory, and an UPDATE does not write it again.
    #[inline]
    pub fn decode_value(&self, encoded: &[u8], wanted: impl Iterator<Item = bool>, row: &mut [Value]) -> Checked<()> {
        let mut reader = row::Reader::new(encoded);
        for (&column, wanted) in self.stored.iter().zip(wanted) {
            if wanted && self.is_forgotten(column) {
                reader.skip()?;
                row[column] = Value::Null;
            } else if wanted && reader.is_empty() {
                row[column] = self.absent.get(column).cloned().unwrap_or_default();
            } else if wanted && self.columns[column].of.user().is_some() {
                row[column] = self.columns[column].of.revive(reader.read()?)?;
            } else if wanted {
                reader.read_into(&mut row[column])?;
            } else {
                reader.skip()?;
            }
        }
        Ok(())
    }

    /// Whether the column has been dropped, and no index or rule that is being validated can need it.
    fn is_forgotten(&self, column: usize) -> bool {
        self.columns[column].is_dropped()
            && self.rules_on_trial.is_empty()
            && !self.indexes.iter().any(|index| index.uses(column))
    }

    /// Fills in all of `row`.
    pub fn decode(&self, key: &[u8], value: &[u8], placement: &Placement, row: &mut [Value]) -> Checked<()> {
        self.decode_key(key, placement, row)?;
        self.decode_value(value, std::iter::repeat(true), row)
    }
}

/// Fills in the `columns` of `row` that the key of a row or of an index's entry has. The first is the owner.
#[inline]
pub fn decode_key(columns: &[usize], encoded: &[u8], owner: Value, row: &mut [Value]) -> Checked<()> {
    row[columns[0]] = owner;
    let mut rest = &encoded[Fragment::BYTES..];
    for &column in &columns[1..] {
        let value = key::decode(&mut rest)?;
        if column < IndexForm::FIRST_EXPRESSION {
            row[column] = value;
        }
    }
    Ok(())
}

/// A row's `value` with no more in it than `summary` keeps. Equal summaries give equal bytes.
///
/// Dropped columns become NULL, and the result ends with the last column that is kept. A column that was added after the
/// row was written stays absent, so that it still reads as its default. A value that cannot be read is given back whole.
pub fn summarize(value: &Bytes, summary: &Summary) -> Bytes {
    let cut_down = || {
        let (mut reader, mut next, mut out) = (row::Reader::new(value), 0, Vec::new());
        for (column, detail) in summary.columns() {
            let dropped = next..column;
            dropped.clone().try_for_each(|_| reader.skip().map(drop))?;
            if reader.is_empty() {
                break;
            }
            dropped.for_each(|_| row::encode(&Value::Null, &mut out));
            match detail {
                Detail::Whole => out.extend_from_slice(reader.skip()?),
                Detail::Clamped { low, high } => match reader.read()? {
                    Value::Int(number) => row::encode(&Value::Int(number.max(low).min(high)), &mut out),
                    Value::Numeric(number) if number.is_finite() => {
                        // A number that equals a bound is kept as that bound, whatever its scale.
                        let (low, high) = (Numeric::from(low), Numeric::from(high));
                        let kept = if number <= low {
                            low
                        } else if number >= high {
                            high
                        } else {
                            number
                        };
                        row::encode(&Value::Numeric(kept), &mut out);
                    }
                    other => row::encode(&other, &mut out),
                },
            }
            next = column.saturating_add(1);
        }
        Checked::Ok(out)
    };
    cut_down().map_or_else(|_| value.clone(), Bytes::from)
}
