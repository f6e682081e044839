//! The sizes of *composite* values: rows, and arrays of rows or of labels.
//!
//! For any other value the [footprint](Value::footprint) says enough. These can be far larger when they are sent, since each level
//! doubles the quotes in their text. They also grow while they are stored, when a type gains a field or a label is renamed.
//! So no size is checked when one is read. Whoever is about to print, send or store one asks here first.

use crate::Value;

/// Covers a separator and quotes, or the length before a part of a [packed](crate::wire::exact_text) value.
const PART_BYTES: usize = 3;
/// How many times its memory a value can take as a packed text. The longest intervals come nearest.
const PACKED_GROWTH_MAX: usize = 3;
/// No statement may hold a value of this footprint, so its names are not counted.
const COUNTED_BYTES_MAX: usize = 512 << 20;

/// At most so many bytes, of which at most so many are doubled if the text is quoted.
#[derive(Clone, Copy)]
struct Printed {
    bytes: usize,
    quotes: usize,
}

impl Value {
    #[inline]
    pub fn is_composite(&self) -> bool {
        match self {
            Self::Record(_) => true,
            Self::Array(elements) => {
                matches!(elements.iter().find(|it| !it.is_null()), Some(Self::Record(_) | Self::Label(_)))
            }
            _ => false,
        }
    }

    /// The most that its text can take.
    pub fn text_bytes(&self) -> usize {
        printed(self).bytes
    }

    /// Its footprint without what it shares with its type. No change to a type changes that of a stored value.
    pub fn own_bytes(&self) -> usize {
        match self {
            Self::Label(_) => size_of::<Self>(),
            Self::Record(record) => size_of::<Self>() + record.values.iter().map(Self::own_bytes).sum::<usize>(),
            Self::Array(elements) => size_of::<Self>() + elements.iter().map(Self::own_bytes).sum::<usize>(),
            _ => self.footprint(),
        }
    }

    /// What a composite value takes in memory, or in a backup if that is more. There its text is packed if it is long.
    pub fn saved_bytes(&self) -> usize {
        let own = self.own_bytes();
        self.text_bytes().clamp(own, PACKED_GROWTH_MAX * own)
    }

    /// What it counts for in a row that may be spilled, or sent to a client or to another node.
    #[inline]
    pub fn weight(&self) -> usize {
        let footprint = self.footprint();
        if footprint > COUNTED_BYTES_MAX || !self.is_composite() {
            return footprint;
        }
        footprint.max(self.text_bytes().saturating_add(name_bytes(self)))
    }
}

/// Between nodes, and as JSON, each row has the names of its fields.
fn name_bytes(value: &Value) -> usize {
    match value {
        Value::Record(record) => {
            record.shape.iter().map(|it| it.name.len()).chain(record.values.iter().map(name_bytes)).sum()
        }
        Value::Array(elements) => elements.iter().map(name_bytes).sum(),
        _ => 0,
    }
}

fn printed(value: &Value) -> Printed {
    let plain = |bytes| Printed { bytes, quotes: 0 };
    let of_text = |text: &str| Printed {
        bytes: text.len() + 6,
        quotes: text.bytes().filter(|byte| matches!(byte, b'"' | b'\\')).count(),
    };
    match value {
        Value::Null | Value::Bool(_) => plain(2),
        Value::Int(number) => plain(2 + number.unsigned_abs().checked_ilog10().unwrap_or(0) as usize),
        Value::Numeric(number) => plain(28 + number.extra_bytes()),
        Value::Interval(_) => plain(80),
        Value::Inet(_) => plain(44),
        Value::Uuid(_) | Value::Timestamp(_) | Value::WallTime(_) => plain(38),
        Value::Float(_) | Value::Real(_) | Value::Date(_) | Value::Time(_) => plain(24),
        Value::Bytea(bytes) => Printed { bytes: 8 + 2 * bytes.len(), quotes: 1 },
        Value::Text(text) => of_text(text),
        Value::Padded(text) | Value::Json(text) | Value::Jsonb(text) => of_text(text),
        Value::Reference(reference) => of_text(&reference.name),
        Value::Label(label) => of_text(&label.name),
        Value::Record(record) => enclosed(&record.values, record.absent()),
        Value::Array(elements) | Value::Vector(elements) | Value::ZeroBased(elements) => enclosed(elements, 16),
    }
}

fn enclosed(parts: &[Value], other_bytes: usize) -> Printed {
    parts.iter().fold(Printed { bytes: 2 + other_bytes, quotes: 0 }, |sum, part| {
        let Printed { bytes, quotes } = printed(part);
        let is_bare = matches!(part, Value::Null | Value::Bool(_) | Value::Int(_) | Value::Numeric(_));
        Printed {
            bytes: sum.bytes + bytes + quotes + PART_BYTES,
            quotes: sum.quotes + 2 * quotes + if is_bare { 0 } else { 2 },
        }
    })
}
