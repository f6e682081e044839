//! The properties that the store and the wire rely on, for values of every type.

use std::hash::BuildHasher;

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::select;
use tidemark_value::{Interval, Timestamp, Type, Value, key, row, wire};

const SCALARS: [Type; 11] = [
    Type::Bool,
    Type::Int8,
    Type::Numeric,
    Type::Float8,
    Type::Text,
    Type::Uuid,
    Type::Timestamptz,
    Type::Timestamp,
    Type::Date,
    Type::Interval,
    Type::Bytea,
];

/// Small alphabets, so that equal values and shared prefixes come up often.
fn value(of: Type) -> BoxedStrategy<Value> {
    let read = move |text: String| wire::read_text(of, &text).unwrap();
    let integer = (any::<i64>(), 0..64).prop_map(|(bits, shift)| bits >> shift);
    let present = match of {
        Type::Bool => any::<bool>().prop_map(Value::Bool).boxed(),
        Type::Int8 => {
            prop_oneof![integer, select(vec![i64::MIN, -256, -255, 255, 256, i64::MAX])].prop_map(Value::Int).boxed()
        }
        Type::Numeric => "-?[019]{1,3}\\.[019]{0,3}(e-?[0-9]{1,2})?|-?[0-9]{18,40}|NaN|-?inf".prop_map(read).boxed(),
        Type::Float8 => prop::num::f64::ANY.prop_map(|number| read_float(&number.to_string())).boxed(),
        Type::Text => "[\\x01\\x02a é\"\\\\,{]{0,4}|null|a{60,200}".prop_map(read).boxed(),
        Type::Uuid => any::<[u8; 16]>().prop_map(Value::Uuid).boxed(),
        Type::Timestamptz => integer.prop_map(|micros| Timestamp(micros / 64).into()).boxed(),
        Type::Timestamp => integer.prop_map(|micros| Value::WallTime(Timestamp(micros / 64))).boxed(),
        Type::Date => "[12][09][09][19]-0[129]-2[18]( BC)?|-?infinity".prop_map(read).boxed(),
        Type::Interval => (-1..2, select(vec![-30, 0, 1, 30]), prop_oneof![Just(0), integer])
            .prop_map(|(months, days, micros)| Interval { months, days, micros }.into())
            .boxed(),
        Type::Bytea => vec(select(vec![0_u8, 1, 2, 255]), 0..4).prop_map(Value::from).boxed(),
        _ => vec(value(of.element().unwrap()), 0..3).prop_map(Value::from).boxed(),
    };
    prop_oneof![9 => present, 1 => Just(Value::Null)].boxed()
}

fn read_float(text: &str) -> Value {
    wire::read_text(Type::Float8, text).unwrap()
}

fn any_type() -> impl Strategy<Value = Type> {
    (select(&SCALARS[..]), prop::bool::weighted(0.25))
        .prop_map(|(of, array)| if array { of.array().unwrap() } else { of })
}

/// Some columns, each with its type and its value in two tuples.
fn columns() -> impl Strategy<Value = Vec<(Type, Value, Value)>> {
    vec(any_type().prop_flat_map(|of| (Just(of), value(of), value(of))), 1..4)
}

fn encoded<'a>(encode: fn(&Value, &mut Vec<u8>), values: impl IntoIterator<Item = &'a Value>) -> Vec<u8> {
    let mut bytes = Vec::new();
    values.into_iter().for_each(|value| encode(value, &mut bytes));
    bytes
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]

    #[test]
    fn keys_sort_like_their_values_and_none_is_a_prefix_of_another(columns in columns()) {
        let (left, right): (Vec<_>, Vec<_>) = columns.into_iter().map(|(_, left, right)| (left, right)).unzip();
        let (left_key, right_key) = (encoded(key::encode, &left), encoded(key::encode, &right));
        prop_assert_eq!(left_key.cmp(&right_key), left.cmp(&right));
        prop_assert_eq!(left_key.starts_with(&right_key) || right_key.starts_with(&left_key), left == right);
    }

    #[test]
    fn keys_decode_to_equal_values(columns in columns()) {
        let bytes = encoded(key::encode, columns.iter().map(|column| &column.1));
        let mut reading = &bytes[..];
        for (of, value, _) in &columns {
            let decoded = key::decode(&mut reading).unwrap();
            prop_assert_eq!(&decoded, value);
            prop_assert!(are_identical(&decoded, value) || !key::round_trips(*of));
            let hasher = std::hash::RandomState::new();
            prop_assert_eq!(hasher.hash_one(&decoded), hasher.hash_one(value));
        }
        prop_assert!(reading.is_empty());
    }

    #[test]
    fn rows_decode_to_identical_values_and_then_nulls(columns in columns()) {
        let bytes = encoded(row::encode, columns.iter().map(|column| &column.1));
        let (mut reading, mut skipping) = (row::Reader::new(&bytes), row::Reader::new(&bytes));
        for value in columns.iter().map(|column| &column.1).chain([&Value::Null]) {
            prop_assert!(are_identical(&reading.read().unwrap(), value));
            prop_assert_eq!(skipping.skip().unwrap(), encoded(row::encode, [value]));
        }
    }

    #[test]
    fn values_survive_the_wire_and_the_log(columns in columns()) {
        for (of, value, _) in columns.iter().filter(|column| !column.1.is_null()) {
            let (mut text, mut binary) = (Vec::new(), Vec::new());
            wire::write_text(value, &mut text);
            wire::write_binary(value, *of, &mut binary);
            prop_assert!(are_identical(&wire::read_parameter(of.oid(), false, &text).unwrap(), value));
            prop_assert!(are_identical(&wire::read_parameter(of.oid(), true, &binary).unwrap(), value));
            let copy: Value = minicbor::decode(&minicbor::to_vec(value).unwrap()).unwrap();
            prop_assert!(are_identical(&copy, value));
        }
    }

    #[test]
    fn damaged_input_never_panics(columns in columns(), at: prop::sample::Index, byte: u8, cut: bool) {
        let (of, value, _) = &columns[0];
        let mut binary = Vec::new();
        wire::write_binary(value, *of, &mut binary);
        for mut bytes in [binary, encoded(wire::write_text, [value]), encoded(key::encode, [value]), encoded(row::encode, [value])] {
            let at = at.index(bytes.len() + 1);
            bytes.splice(at..if cut { bytes.len() } else { bytes.len().min(at + 1) }, [byte]);
            let results = [
                wire::read_parameter(of.oid(), true, &bytes),
                wire::read_parameter(of.oid(), false, &bytes),
                key::decode(&mut &bytes[..]),
                row::Reader::new(&bytes).read(),
            ];
            results.iter().flatten().for_each(|value| drop(value.to_string()));
        }
    }
}

#[test]
fn the_disk_formats_do_not_change() {
    let values = [
        (Type::Text, "ab"),
        (Type::Int4, "5"),
        (Type::Int8, "-300"),
        (Type::Bool, "t"),
        (Type::Numeric, "-1.50"),
        (Type::Bytea, "\\x00ff"),
        (Type::Timestamptz, "2000-01-01 00:00:01"),
        (Type::Int4.array().unwrap(), "{1,NULL}"),
    ];
    let values = values.map(|(of, text)| wire::read_text(of, text).unwrap());
    let each = |encode| values.iter().map(|value| hex::encode(encoded(encode, [value]))).collect::<Vec<_>>().join(" ");
    assert_eq!(each(key::encode), "31616200 1905 16fed3 03 297ffeefff 350101ff00 3380000000000f4240 361901fe00");
    assert_eq!(each(row::encode), "426162 85 11d4fe 02 0a0402006aff 090200ff 0440420f0000000000 0b028100");
}

/// Whether a client could not tell the two apart. Stricter than `==`: `1.0` is not identical to `1.00`.
fn are_identical(one: &Value, other: &Value) -> bool {
    match (one, other) {
        (Value::Numeric(left), Value::Numeric(right)) => left == right && left.scale() == right.scale(),
        (Value::Float(left), Value::Float(right)) => left.to_bits() == right.to_bits(),
        (Value::Interval(left), Value::Interval(right)) => {
            (left.months, left.days, left.micros) == (right.months, right.days, right.micros)
        }
        (Value::Array(left), Value::Array(right)) => {
            left.len() == right.len() && left.iter().zip(right.iter()).all(|(left, right)| are_identical(left, right))
        }
        _ => one == other,
    }
}
