//! Rows as values, and the functions behind the syntax for them and for enums.

use std::sync::{Arc, LazyLock};

use minicbor::{Decode, Encode, Encoder, encode};

use crate::value::check_size;
use crate::work::{self, Rate};
use crate::{Cast, CastContext, Function, Modifier, Result, SqlError, Type, Value, cbor, sqlstate};

/// Each level doubles the quotes in a row's text, and takes stack.
pub(crate) const DEPTH_MAX: usize = 8;

/// What the values of a table's row may take, and so those of a variable that is set field by field.
pub const ROW_BYTES_MAX: usize = 70 << 20;
const PART_NANOSECONDS: usize = 4;

pub type Shape = Arc<Vec<Field>>;

#[derive(Clone, Debug, PartialEq, Eq, Encode, Decode)]
pub struct Field {
    #[n(0)]
    pub name: String,
    #[n(1)]
    pub of: Type,
    #[n(2)]
    pub modifier: Modifier,
}

#[derive(Clone, Debug, Decode)]
pub struct Record {
    /// Empty in a value that has been read from the store, until its type [revives](Type::revive) it.
    #[cbor(n(0), decode_with = "cbor::decode_shared")]
    pub shape: Shape,
    /// One that was stored before its type gained fields lacks those, and they are NULL. See [`Self::fields`].
    #[n(1)]
    pub values: Vec<Value>,
}

impl Record {
    pub fn build(shape: Shape, values: Vec<Value>) -> Result<Value> {
        let record = Value::Record(Arc::new(Self { shape, values }));
        if depth(&record) > DEPTH_MAX {
            return Err(too_deep());
        }
        check_size(record.footprint()).map(|()| record)
    }

    /// How many fields it has.
    pub fn width(&self) -> usize {
        self.shape.len().max(self.values.len())
    }

    /// How many of those are not in `values`.
    pub(crate) fn absent(&self) -> usize {
        self.width() - self.values.len()
    }

    /// The value of each field.
    pub fn fields(&self) -> impl Iterator<Item = &Value> {
        self.values.iter().chain(std::iter::repeat_n(&Value::Null, self.absent()))
    }

    /// The same without the NULLs at the end, so equal rows give the same.
    pub(crate) fn significant(&self) -> &[Value] {
        &self.values[..self.values.iter().rposition(|it| !it.is_null()).map_or(0, |last| last + 1)]
    }

    /// It checks no limit. See [`Self::set_field`].
    pub fn field_mut(&mut self, at: usize) -> &mut Value {
        self.values.resize(self.width(), Value::Null);
        &mut self.values[at]
    }

    pub fn of_nulls(shape: &Shape) -> Value {
        Value::Record(Arc::new(Self { shape: shape.clone(), values: vec![Value::Null; shape.len()] }))
    }

    pub(crate) fn stored(values: Vec<Value>) -> Value {
        static NONE: LazyLock<Shape> = LazyLock::new(Shape::default);
        Value::Record(Arc::new(Self { shape: NONE.clone(), values }))
    }

    /// Sets a field of `row`, and gives it this `shape`. If it had another, it keeps the fields that both have.
    pub fn set_field(row: &mut Value, shape: &Shape, at: usize, value: Value) -> Result<()> {
        if depth(&value) >= DEPTH_MAX {
            return Err(too_deep());
        }
        let reshaped = (!matches!(row, Value::Record(record) if record.shape == *shape)).then(|| {
            let old = if let Value::Record(old) = &*row { Some(old) } else { None };
            let kept = |field: &Field| Some(old?.values.get(old?.shape.iter().position(|it| it == field)?)?.clone());
            let values = shape.iter().map(|field| kept(field).unwrap_or_default()).collect();
            Value::Record(Arc::new(Self { shape: shape.clone(), values }))
        });
        // A variable may hold a table's row, so it has the limit of one.
        let values = fields(reshaped.as_ref().unwrap_or(row));
        let (before, after) = (values.get(at).unwrap_or(&Value::Null).own_bytes(), value.own_bytes());
        if after > before {
            work::note(PART_NANOSECONDS * parts(values));
            let others = values.iter().map(Value::own_bytes).sum::<usize>().saturating_sub(before);
            if others + after > ROW_BYTES_MAX {
                return Err(too_large());
            }
        }
        if let Some(reshaped) = reshaped {
            *row = reshaped;
        }
        if let Value::Record(record) = row {
            *Arc::make_mut(record).field_mut(at) = value;
        }
        Ok(())
    }

    /// A row with the fields of `shape`, from one that has as many.
    pub fn convert(row: &Value, shape: &Shape, name: impl std::fmt::Display) -> Result<Value> {
        let Value::Record(record) = row else { return Ok(row.clone()) };
        if Arc::ptr_eq(&record.shape, shape) {
            return Ok(row.clone());
        }
        if record.width() != shape.len() {
            let amount = if record.width() < shape.len() { "few" } else { "many" };
            let error = SqlError::new(sqlstate::CANNOT_COERCE, format!("cannot cast type record to {name}"));
            return Err(error.with_detail(format!("Input has too {amount} columns.")));
        }
        let convert = |((value, from), to): ((&Value, &Field), &Field)| {
            let cast = Cast::resolve(from.of, to.of, CastContext::Procedural).expect("such a cast always resolves");
            to.modifier.apply(cast.apply(value.clone())?, CastContext::Assignment)
        };
        let values = record.fields().zip(record.shape.iter()).zip(shape.iter()).map(convert);
        Self::build(shape.clone(), values.collect::<Result<_>>()?)
    }
}

/// With all its fields, as every release reads it.
impl<C> Encode<C> for Record {
    fn encode<W: encode::Write>(&self, encoder: &mut Encoder<W>, _: &mut C) -> Result<(), encode::Error<W::Error>> {
        encoder.array(2)?.encode(&*self.shape)?.array(self.width() as u64)?;
        self.fields().try_for_each(|value| encoder.encode(value)?.ok())
    }
}

/// How many values there are at all levels.
fn parts(values: &[Value]) -> usize {
    values.len() + values.iter().map(|it| parts(it.as_array().unwrap_or(fields(it)))).sum::<usize>()
}

fn too_large() -> SqlError {
    SqlError::new(sqlstate::PROGRAM_LIMIT_EXCEEDED, format!("the values of one row exceed {} MiB", ROW_BYTES_MAX >> 20))
}

fn depth(value: &Value) -> usize {
    match value {
        Value::Record(record) => 1 + record.values.iter().map(depth).max().unwrap_or(0),
        Value::Array(elements) => elements.iter().map(depth).max().unwrap_or(0),
        _ => 0,
    }
}

pub(crate) fn too_deep() -> SqlError {
    SqlError::new(sqlstate::STATEMENT_TOO_COMPLEX, format!("rows can be nested at most {DEPTH_MAX} deep"))
}

fn fields(row: &Value) -> &[Value] {
    if let Value::Record(record) = row { &record.values } else { &[] }
}

impl Function {
    /// Makes a row of type `of`. The first argument is [any row](Record::of_nulls) of the right shape, and the rest are the fields.
    pub fn row(of: Type, shape: &Shape) -> Self {
        let arguments = [of].into_iter().chain(shape.iter().map(|field| field.of)).collect();
        Self::lenient(arguments, of, Rate::Constant, |_, a| match &a[0] {
            Value::Record(model) => Record::build(model.shape.clone(), a[1..].to_vec()),
            _ => Ok(Value::Null),
        })
    }

    /// The field of a `row` that is at the place which the second argument gives.
    pub fn field(row: Type, field: Type) -> Self {
        Self::lenient(vec![row, Type::Int4], field, Rate::Constant, |_, a| {
            Ok(fields(&a[0]).get(a[1].int()? as usize).cloned().unwrap_or_default())
        })
    }

    /// The field of a `record` that has the name and the type of the second argument's only one.
    pub fn named_field(field: Type) -> Self {
        Self::lenient(vec![Type::record(); 2], field, Rate::Copy, |_, a| {
            let (Value::Record(row), Value::Record(model)) = (&a[0], &a[1]) else { return Ok(Value::Null) };
            let missing = || {
                SqlError::new(
                    sqlstate::UNDEFINED_COLUMN,
                    format!("could not identify column \"{}\" in record data type", model.shape[0].name),
                )
            };
            let at = row.shape.iter().position(|it| *it == model.shape[0]).ok_or_else(missing)?;
            Ok(row.values.get(at).cloned().unwrap_or_default())
        })
    }

    /// `IS NULL` if the second argument is true, and otherwise `IS NOT NULL`.
    pub fn row_null_test(row: Type) -> Self {
        Self::lenient(vec![row, Type::Bool], Type::Bool, Rate::Constant, |_, a| {
            let wanted = a[1].bool()?;
            let Value::Record(record) = &a[0] else { return Ok(wanted.into()) };
            Ok(record.fields().all(|it| it.is_null() == wanted).into())
        })
    }

    /// `enum_range(low, high)`, with all the labels as a first argument.
    pub fn enum_range(of: Type) -> Result<Self> {
        Ok(Self::lenient(vec![of.array()?, of, of], of.array()?, Rate::Copy, |_, a| {
            // NULL sorts last, so it is no upper bound.
            let is_within = |label: &&Value| (a[1].is_null() || **label >= a[1]) && **label <= a[2];
            Ok(Value::Array(a[0].elements()?.iter().filter(is_within).cloned().collect()))
        }))
    }
}
