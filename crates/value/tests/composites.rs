//! The sizes of rows and of arrays of them, and their texts for backups.

use std::sync::Arc;

use tidemark_value::{Definition, Field, Form, Label, Modifier, Record, Type, UserType, Value, row, wire};

fn define(oid: u32, form: Form) -> Type {
    Type::User(UserType::new(Definition { oid, name: "t".into(), shown: "t".into(), form }).unwrap())
}

fn composite(oid: u32, types: &[Type]) -> Type {
    let field = |(at, &of)| Field { name: format!("f{at}"), of, modifier: Modifier::None };
    define(oid, Form::Composite(Arc::new(types.iter().enumerate().map(field).collect())))
}

fn row_of(of: Type, values: Vec<Value>) -> Value {
    Record::build(of.shape().unwrap().clone(), values).unwrap()
}

/// As it is read from the store once its type is `now`.
fn stored(value: &Value, now: Type) -> Value {
    let mut bytes = Vec::new();
    row::encode(value, &mut bytes);
    now.revive(row::Reader::new(&bytes).read().unwrap()).unwrap()
}

#[test]
fn every_text_of_a_nested_value_is_within_its_bound_and_reads_back() {
    let stage = define(100, Form::Enum(vec![Arc::new(Label { rank: 1, name: "#a \"b\"".into() })]));
    let leaves = [
        (stage, "#a \"b\""),
        (Type::Text, ""),
        (Type::Text, "null"),
        (Type::Text, "-(@1:é\\\"),{"),
        (Type::Bytea, "\\x00ff"),
        (Type::Int8, "-9223372036854775808"),
        (Type::Numeric, "-1e-300"),
        (Type::Numeric, "1e300"),
        (Type::Float8, "-1.2345678901234567e-300"),
        (Type::Interval, "-170000000 years -11 mons -2000000000 days -2000000000:59:59.999999"),
        (Type::Timestamptz, "2027-12-31 23:59:59.999999+00"),
        (Type::Inet, "ffff:ffff:ffff:ffff:ffff:ffff:ffff:fffe/127"),
        (Type::Jsonb, r#"{"a": "\"\\"}"#),
    ];
    for (mut of, text) in leaves {
        let mut value = wire::read_text(of, text).unwrap();
        for level in 0..6 {
            (of, value) = if level % 2 == 0 {
                (of.array().unwrap(), Value::from(vec![Value::Null, value.clone(), value]))
            } else {
                let outer = composite(200 + 2 * level, &[Type::Int4, of, Type::Text]);
                (outer, row_of(outer, vec![Value::Null, value, Value::Null]))
            };
            let (plain, exact) = (value.to_string(), wire::exact_text(&value, 0));
            assert!(plain.len().max(exact.len()) <= value.text_bytes(), "{plain}");
            assert_eq!(wire::read_text(of, &plain).unwrap(), value);
            assert_eq!(wire::read_exact_text(of, &exact).unwrap().to_string(), plain);
        }
    }
}

#[test]
fn a_stored_row_is_the_same_as_a_new_one_with_nulls_for_the_added_fields() {
    let (old, new) = (composite(300, &[Type::Int4]), composite(300, &[Type::Int4; 3]));
    let with = |last: Value| row_of(new, vec![1.into(), Value::Null, last]);
    let (mut short, whole) = (stored(&row_of(old, vec![1.into()]), new), with(Value::Null));
    let forms = |value: &Value| {
        let (mut binary, mut hasher) = (Vec::new(), std::hash::DefaultHasher::new());
        wire::write_binary(value, new, &mut binary);
        std::hash::Hash::hash(value, &mut hasher);
        let hash = std::hash::Hasher::finish(&hasher);
        (value.to_string(), binary, minicbor::to_vec(value).unwrap(), hash, value.footprint())
    };
    assert_eq!(forms(&short), forms(&whole));
    assert!(short == whole && short > with(2.into()) && with(2.into()) < short);
    Record::set_field(&mut short, new.shape().unwrap(), 2, 2.into()).unwrap();
    assert_eq!(short, with(2.into()));
}

#[test]
fn an_array_whose_type_has_grown_takes_no_more_memory_and_has_a_short_text_for_a_backup() {
    let (old, new) = (composite(400, &[Type::Int4]), composite(400, &[Type::Int4; 1600]).array().unwrap());
    let before = Value::from(vec![row_of(old, vec![1.into()]); 100_000]);
    let after = stored(&before, new);
    assert_eq!(after.own_bytes(), before.own_bytes());
    assert_eq!(wire::require_printable([&after]).unwrap_err().code.as_str(), "54000");
    let text = wire::exact_text(&after, usize::MAX / 2);
    assert!(text.len() <= before.text_bytes() && wire::read_exact_text(new, &text).unwrap() == after);
    assert_eq!(wire::excerpt(&after, 7), "{\"(1,,,");
}

#[test]
fn a_malformed_packed_value_is_refused() {
    let of = composite(500, &[Type::Int4, Type::Text]);
    assert_eq!(wire::read_exact_text(of, "#(1:7)").unwrap().to_string(), "(7,)");
    for text in ["#", "#(", "#(1:7", "#(1:7)-", "#(9:7)", "#(---)", "#(@0:)", "#(())", "#(-1:é)", "#4:(1,)"] {
        assert_eq!(wire::read_exact_text(of, text).unwrap_err().code.as_str(), "22P02", "{text}");
    }
}
