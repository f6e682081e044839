//! Rows as values, and the functions behind the syntax for them and for enums.

use std::sync::{Arc, LazyLock};

use minicbor::{Decode, Encode};

use crate::value::check_size;
use crate::work::Rate;
use crate::{Cast, CastContext, Function, Modifier, Result, SqlError, Type, Value, cbor, sqlstate};

/// Each level doubles the quotes in a row's text, and takes stack.
pub(crate) const DEPTH_MAX: usize = 8;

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

#[derive(Clone, Debug, Encode, Decode)]
pub struct Record {
    /// Empty in a value that has been read from the store, until its type [revives](Type::revive) it.
    #[cbor(n(0), encode_with = "cbor::encode_shared", decode_with = "cbor::decode_shared")]
    pub shape: Shape,
    #[n(1)]
    pub values: Vec<Value>,
}

impl Record {
    pub fn build(shape: Shape, values: Vec<Value>) -> Result<Value> {
        let record = Value::Record(Arc::new(Self { shape, values }));
        match depth(&record) {
            ..=1 => check_size(record.footprint())?,
            depth @ ..=DEPTH_MAX => check_size(record.footprint() << (depth - 1))?,
            _ => return Err(too_deep()),
        }
        Ok(record)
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
        if !matches!(row, Value::Record(record) if record.shape == *shape) {
            let old = if let Value::Record(old) = row { Some(old) } else { None };
            let kept = |field: &Field| {
                Some(old.as_ref()?.values.get(old.as_ref()?.shape.iter().position(|it| it == field)?)?.clone())
            };
            let values = shape.iter().map(|field| kept(field).unwrap_or_default()).collect();
            *row = Value::Record(Arc::new(Self { shape: shape.clone(), values }));
        }
        if let Value::Record(record) = row {
            Arc::make_mut(record).values[at] = value;
        }
        Ok(())
    }

    /// A row with the fields of `shape`, from one that has as many.
    pub fn convert(row: &Value, shape: &Shape, name: impl std::fmt::Display) -> Result<Value> {
        let Value::Record(record) = row else { return Ok(row.clone()) };
        if Arc::ptr_eq(&record.shape, shape) {
            return Ok(row.clone());
        }
        if record.values.len() != shape.len() {
            let amount = if record.values.len() < shape.len() { "few" } else { "many" };
            let error = SqlError::new(sqlstate::CANNOT_COERCE, format!("cannot cast type record to {name}"));
            return Err(error.with_detail(format!("Input has too {amount} columns.")));
        }
        let convert = |((value, from), to): ((&Value, &Field), &Field)| {
            let cast = Cast::resolve(from.of, to.of, CastContext::Procedural).expect("such a cast always resolves");
            to.modifier.apply(cast.apply(value.clone())?, CastContext::Assignment)
        };
        let values = record.values.iter().zip(record.shape.iter()).zip(shape.iter()).map(convert);
        Self::build(shape.clone(), values.collect::<Result<_>>()?)
    }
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

    /// `IS NULL` if the second argument is true, and otherwise `IS NOT NULL`.
    pub fn row_null_test(row: Type) -> Self {
        Self::lenient(vec![row, Type::Bool], Type::Bool, Rate::Constant, |_, a| {
            let wanted = a[1].bool()?;
            Ok((if a[0].is_null() { wanted } else { fields(&a[0]).iter().all(|it| it.is_null() == wanted) }).into())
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
