//! How a row becomes a key and a value, and back.
//!
//! The key is the fragment, which stands for the owner column, then the other primary-key columns in an encoding that
//! sorts as they do. The value is the table's `stored` columns. A column that is added goes at the end, so a
//! value says by its length which columns it was written with, whenever and wherever it is read.

use tidemark_base::{Fragment, Placement};
use tidemark_value::{Value, key, row};

use super::Table;
use crate::error::{Checked, fail, sqlstate};

/// Keys are copied into fences and read sets. PostgreSQL's own limit is about 2,700 bytes, after compression.
pub const KEY_BYTES_MAX: usize = 8191;

impl Table {
    /// Appends the key of `row`, whose key columns are not NULL.
    pub fn encode_key(&self, row: &[Value], placement: &Placement, out: &mut Vec<u8>) -> Checked<()> {
        let name = row[self.key[0]].as_str().unwrap_or_default();
        let Some(owner) = placement.owner_named(name) else {
            let column = &self.columns[self.key[0]].name;
            return Err(fail(
                sqlstate::INSUFFICIENT_PRIVILEGE,
                format!("\"{name:.63}\" is not a site or a group, so it cannot own a row"),
            )
            .with_hint(format!("In table {}, column {column} names the row's owner.", self.name)));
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
        row[self.key[0]] = Value::text(placement.owner_name(Fragment::of(encoded).owner));
        let mut rest = &encoded[Fragment::BYTES..];
        for &column in &self.key[1..] {
            row[column] = key::decode(&mut rest)?;
        }
        Ok(())
    }

    /// Fills in those stored columns of `row` that are `wanted`, which is in the order of `stored` and may end early.
    pub fn decode_value(&self, encoded: &[u8], wanted: impl Iterator<Item = bool>, row: &mut [Value]) -> Checked<()> {
        let mut reader = row::Reader::new(encoded);
        for (&column, wanted) in self.stored.iter().zip(wanted) {
            if wanted && reader.is_empty() {
                row[column] = self.absent.get(column).cloned().unwrap_or_default();
            } else if wanted {
                row[column] = reader.read()?;
            } else {
                reader.skip()?;
            }
        }
        Ok(())
    }

    /// Fills in all of `row`.
    pub fn decode(&self, key: &[u8], value: &[u8], placement: &Placement, row: &mut [Value]) -> Checked<()> {
        self.decode_key(key, placement, row)?;
        self.decode_value(value, std::iter::repeat(true), row)
    }
}
