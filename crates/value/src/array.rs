//! The array operations that have syntax of their own. All take NULLs. Arrays have one dimension. It is numbered
//! from 1, except in the vectors of the system catalogs.

use crate::value::check_size;
use crate::{Result, SqlError, Value, sqlstate};

/// `ARRAY[...]`, with the size limit checked.
pub fn build(elements: Vec<Value>) -> Result<Value> {
    check_size(elements.iter().map(Value::footprint).sum())?;
    Ok(elements.into())
}

/// The subscript of its first element, unless it is NULL.
#[inline]
pub fn lower_bound(array: &Value) -> Option<i64> {
    match array {
        Value::Array(_) => Some(1),
        Value::Vector(_) | Value::ZeroBased(_) => Some(0),
        _ => None,
    }
}

/// `array[index]`
#[inline]
pub fn subscript(array: &Value, index: &Value) -> Value {
    let offset = index.as_int().and_then(|index| usize::try_from(index - lower_bound(array)?).ok());
    array.as_array().zip(offset).and_then(|(elements, offset)| elements.get(offset)).cloned().unwrap_or_default()
}

/// `array[lower:upper]`, where `None` is a bound left out.
pub fn slice(array: &Value, lower: Option<&Value>, upper: Option<&Value>) -> Value {
    let bounds = (lower.map_or(Some(0), Value::as_int), upper.map_or(Some(i32::MAX.into()), Value::as_int));
    let (Some(elements), (Some(lower), Some(upper))) = (array.as_array(), bounds) else { return Value::Null };
    let first = lower_bound(array).unwrap_or(1);
    let end = (upper + 1 - first).clamp(0, elements.len() as i64);
    Value::Array(elements[(lower - first).clamp(0, end) as usize..end as usize].into())
}

/// The array after `array[index] := element`. A gap past the end fills with NULLs.
pub fn assign(array: &Value, index: &Value, element: Value) -> Result<Value> {
    let Some(index) = index.as_int() else {
        return Err(SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, "array subscript in assignment must not be null"));
    };
    let mut elements = array.as_array().unwrap_or_default().to_vec();
    if index < 1 || (elements.is_empty() && index > 1) {
        return Err(bounds_not_from_one());
    }
    let index = index as usize;
    check_size(index.saturating_mul(size_of::<Value>()))?;
    elements.resize(elements.len().max(index), Value::Null);
    elements[index - 1] = element;
    build(elements)
}

/// Like [`build`], but stops as soon as the limit is passed.
pub(crate) fn collect(elements: impl IntoIterator<Item = Result<Value>>) -> Result<Value> {
    let (mut collected, mut bytes) = (Vec::new(), 0);
    for element in elements {
        let element = element?;
        bytes += element.footprint();
        check_size(bytes)?;
        collected.push(element);
    }
    Ok(collected.into())
}

pub(crate) fn too_many_dimensions() -> SqlError {
    SqlError::unsupported("an array of more than one dimension", "Use one array for each column.")
}

pub(crate) fn bounds_not_from_one() -> SqlError {
    SqlError::unsupported("an array with bounds of its own", "Number the elements from 1.")
}
