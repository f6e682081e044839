//! Operators and functions on arrays.

use super::Catalog;
use super::slots::{BOOL, INT4, INT4_ARRAY, TEXT, TEXT_ARRAY};
use super::text_format::join_present;
use crate::overload::Slot::{CommonArray, CommonElement, SameArray};
use crate::{Context, Result, SqlError, Value, array, sqlstate};

pub(super) fn register(catalog: &mut Catalog) {
    let search = &[CommonArray, CommonElement];
    catalog.add_lenient("|| array_append", search, CommonArray, |_, a| join(elements(&a[0]), &a[1..]));
    catalog.add_lenient("|| array_prepend", &[CommonElement, CommonArray], CommonArray, |_, a| {
        join(&a[..1], elements(&a[1]))
    });
    catalog.add_lenient("|| array_cat", &[CommonArray, CommonArray], CommonArray, |_, a| {
        if a[0].is_null() { Ok(a[1].clone()) } else { join(elements(&a[0]), elements(&a[1])) }
    });
    catalog.add("@>", &[SameArray, SameArray], BOOL, |_, a| Ok(found_in(&a[0], &a[1]).all(|found| found).into()));
    catalog.add("<@", &[SameArray, SameArray], BOOL, |_, a| Ok(found_in(&a[1], &a[0]).all(|found| found).into()));
    catalog.add("&&", &[SameArray, SameArray], BOOL, |_, a| Ok(found_in(&a[0], &a[1]).any(|found| found).into()));

    catalog.add("cardinality", &[SameArray], INT4, |_, a| Ok((elements(&a[0]).len() as i64).into()));
    catalog.add("array_length", &[SameArray, INT4], INT4, |_, a| Ok(length(a).into()));
    catalog.add("array_lower", &[SameArray, INT4], INT4, |_, a| Ok(bounds(a).map(|(lower, _)| lower).into()));
    catalog.add("array_upper", &[SameArray, INT4], INT4, |_, a| Ok(bounds(a).map(|(_, upper)| upper).into()));
    catalog.add_set("generate_subscripts", &[SameArray, INT4], INT4, subscripts);
    catalog.add_set("generate_subscripts", &[SameArray, INT4, BOOL], INT4, subscripts);
    catalog.add("array_ndims", &[SameArray], INT4, |_, a| Ok(length(a).map(|_| 1).into()));
    catalog.add("array_dims", &[SameArray], TEXT, |_, a| {
        Ok(bounds(a).map(|(lower, upper)| format!("[{lower}:{upper}]")).into())
    });

    catalog.add_lenient("array_position", search, INT4, |_, a| Ok(positions(a).next().into()));
    catalog.add_lenient("array_position", &[CommonArray, CommonElement, INT4], INT4, position_from);
    catalog.add_lenient("array_positions", search, INT4_ARRAY, |_, a| unless_null(&a[0], positions(a).map(Value::Int)));
    catalog.add_lenient("array_remove", search, CommonArray, |_, a| {
        unless_null(&a[0], elements(&a[0]).iter().filter(|&element| *element != a[1]).cloned())
    });
    catalog.add_lenient("array_replace", &[CommonArray, CommonElement, CommonElement], CommonArray, |_, a| {
        unless_null(
            &a[0],
            elements(&a[0]).iter().map(|element| if *element == a[1] { &a[2] } else { element }).cloned(),
        )
    });
    catalog.add("trim_array", &[SameArray, INT4], SameArray, trim_array);
    catalog.add_lenient("array_fill", &[CommonElement, INT4_ARRAY], CommonArray, fill);

    catalog.add_lenient("array_to_string", &[SameArray, TEXT], TEXT, to_string);
    catalog.add_lenient("array_to_string", &[SameArray, TEXT, TEXT], TEXT, to_string);
    catalog.add_lenient("string_to_array", &[TEXT, TEXT], TEXT_ARRAY, from_string);
    catalog.add_lenient("string_to_array", &[TEXT, TEXT, TEXT], TEXT_ARRAY, from_string);
    for parameters in [&[TEXT, TEXT][..], &[TEXT, TEXT, TEXT]] {
        catalog.add_with("string_to_table", parameters, TEXT, from_string, |signature| {
            signature.payload.strict = false;
            signature.payload.set = Some(&[("", None)]);
        });
    }
}

/// A NULL array has none.
fn elements(array: &Value) -> &[Value] {
    array.as_array().unwrap_or_default()
}

fn join(front: &[Value], back: &[Value]) -> Result<Value> {
    crate::value::check_size(front.iter().chain(back).map(Value::footprint).sum())?;
    Ok(Value::Array(front.iter().chain(back).cloned().collect()))
}

/// Whether each of `wanted` is in `array`. Here NULL equals nothing. Sorting keeps long arrays from taking square time.
fn found_in<'a>(array: &'a Value, wanted: &'a Value) -> impl Iterator<Item = bool> {
    let mut sorted: Vec<_> = elements(array).iter().filter(|element| !element.is_null()).collect();
    sorted.sort_unstable();
    elements(wanted).iter().map(move |element| sorted.binary_search(&element).is_ok())
}

/// The length in the dimension `a[1]`, if the array has it. An empty array has no dimensions.
fn length(a: &[Value]) -> Option<i64> {
    Some(elements(&a[0]).len() as i64).filter(|&length| length > 0 && a.get(1).is_none_or(|it| *it == Value::Int(1)))
}

fn bounds(a: &[Value]) -> Option<(i64, i64)> {
    array::lower_bound(&a[0]).zip(length(a)).map(|(lower, length)| (lower, lower + length - 1))
}

fn subscripts(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (lower, upper) = bounds(a).unwrap_or((1, 0));
    let is_reversed = a.get(2) == Some(&Value::Bool(true));
    array::collect((lower..=upper).map(|index| Ok(if is_reversed { lower + upper - index } else { index }.into())))
}

fn positions(a: &[Value]) -> impl Iterator<Item = i64> {
    elements(&a[0])
        .iter()
        .zip(array::lower_bound(&a[0]).unwrap_or(1)..)
        .filter_map(|(element, position)| (*element == a[1]).then_some(position))
}

fn position_from(_: &mut Context, a: &[Value]) -> Result<Value> {
    match a[2].as_int() {
        Some(start) => Ok(positions(a).find(|&position| position >= start).into()),
        None if elements(&a[0]).is_empty() => Ok(Value::Null),
        None => Err(SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, "initial position must not be null")),
    }
}

fn unless_null(source: &Value, elements: impl Iterator<Item = Value>) -> Result<Value> {
    if source.is_null() { Ok(Value::Null) } else { array::collect(elements.map(Ok)) }
}

fn trim_array(_: &mut Context, a: &[Value]) -> Result<Value> {
    let all = elements(&a[0]);
    let kept = usize::try_from(a[1].int()?).ok().and_then(|count| all.len().checked_sub(count));
    kept.map(|kept| Value::Array(all[..kept].into())).ok_or_else(|| {
        let message = format!("number of elements to trim must be between 0 and {}", all.len());
        SqlError::new(sqlstate::ARRAY_SUBSCRIPT_ERROR, message)
    })
}

fn fill(_: &mut Context, a: &[Value]) -> Result<Value> {
    match a[1].as_array() {
        Some([]) => array::build(Vec::new()),
        // A negative count is too large, in PostgreSQL too.
        Some([Value::Int(count)]) => array::collect(std::iter::repeat_n(Ok(a[0].clone()), *count as usize)),
        Some([_, _, ..]) => Err(array::too_many_dimensions()),
        _ => Err(SqlError::new(sqlstate::NULL_VALUE_NOT_ALLOWED, "dimension values cannot be null")),
    }
}

fn to_string(_: &mut Context, a: &[Value]) -> Result<Value> {
    let (Some(all), Some(separator)) = (a[0].as_array(), a[1].as_str()) else { return Ok(Value::Null) };
    join_present(separator, all.iter().map(|element| a.get(2).filter(|_| element.is_null()).unwrap_or(element)))
}

fn from_string(_: &mut Context, a: &[Value]) -> Result<Value> {
    let element = |part: &str| Ok((a.get(2).and_then(Value::as_str) != Some(part)).then_some(part).into());
    match (a[0].as_str(), a[1].as_str()) {
        (None, _) => Ok(Value::Null),
        (Some(""), _) => array::build(Vec::new()),
        (Some(text), None) => array::collect(text.split_inclusive(|_| true).map(element)),
        (Some(text), Some("")) => array::collect([element(text)]),
        (Some(text), Some(delimiter)) => array::collect(text.split(delimiter).map(element)),
    }
}
