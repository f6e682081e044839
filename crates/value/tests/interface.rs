//! What the SQL layer uses that no expression reaches.

#[path = "support/extremes.rs"]
mod extremes;

use tidemark_value::{
    Cast, CastContext, Context, Modifier, Result, SqlError, Timestamp, Type, Value, array, json, resolve_function,
    sqlstate, wire,
};

fn integers(text: &str) -> Value {
    wire::read_text(Type::Int4.array().unwrap(), text).unwrap()
}

#[test]
fn a_value_and_a_result_are_three_words() {
    assert_eq!([size_of::<Value>(), size_of::<Result<Value>>()], [24, 24]);
}

#[test]
fn random_values_depend_only_on_the_context() {
    let function = resolve_function("gen_random_uuid", &[]).unwrap();
    let draws = |now, seed| {
        let mut context = Context::new(Timestamp(now), seed);
        [(); 2].map(|()| function.call(&mut context, &[]).unwrap())
    };
    assert_eq!(draws(1, 1), draws(1, 1));
    let distinct: std::collections::BTreeSet<_> =
        [draws(1, 1), draws(1, 2), draws(2, 1)].into_iter().flatten().collect();
    assert_eq!(distinct.len(), 6);
}

#[test]
fn each_context_allows_more_casts() {
    use CastContext::{Assignment, Explicit, Implicit, Procedural};
    let allowed =
        |from, to| [Implicit, Assignment, Procedural, Explicit].map(|it| Cast::resolve(from, to, it).is_some());
    assert_eq!(allowed(Type::Int4, Type::Numeric), [true; 4]);
    assert_eq!(allowed(Type::Int8, Type::Int4), [false, true, true, true]);
    assert_eq!(allowed(Type::Text, Type::Int4), [false, false, true, true]);
    assert_eq!(allowed(Type::Int8, Type::Bool), [false, false, true, false]);
}

#[test]
fn assignment_cuts_only_spaces_off_a_varchar() {
    let assign = |text: &str| Modifier::Length(2).apply(text.into(), CastContext::Assignment);
    assert_eq!(assign("éé  "), Ok("éé".into()));
    assert_eq!(assign("abc").unwrap_err().code, sqlstate::STRING_DATA_RIGHT_TRUNCATION);
}

#[test]
fn subscripts_out_of_range_are_not_errors() {
    let three = integers("{1,2,3}");
    assert_eq!(
        [-1, 0, 2, 4].map(|index| array::subscript(&three, &index.into()).as_int()),
        [None, None, Some(2), None]
    );
    assert_eq!(array::slice(&three, Some(&0.into()), Some(&2.into())), integers("{1,2}"));
    assert_eq!(array::slice(&three, Some(&3.into()), Some(&1.into())), integers("{}"));
    assert_eq!(array::slice(&three, Some(&2.into()), None), integers("{2,3}"));
    assert_eq!(array::slice(&three, None, Some(&Value::Null)), Value::Null);
    assert_eq!(array::assign(&three, &5.into(), 9.into()), Ok(integers("{1,2,3,NULL,9}")));
    assert_eq!(array::assign(&three, &i32::MAX.into(), 9.into()).unwrap_err().code, sqlstate::PROGRAM_LIMIT_EXCEEDED);
}

#[test]
fn a_row_becomes_an_object() {
    let (port, at, slots) = ("a\"b".into(), Timestamp(500_000).into(), integers("{1,NULL}"));
    let object = json::object([("port", &port), ("at", &at), ("slots", &slots)]);
    assert_eq!(object.to_string(), r#"{"port":"a\"b","at":"2000-01-01T00:00:00.5+00:00","slots":[1,null]}"#);
}

#[test]
fn binary_parameters_are_read_by_their_oids() {
    let read = |oid, bytes: &[u8]| wire::read_parameter(oid, true, bytes).unwrap().to_string();
    assert_eq!(read(700, &1.5_f32.to_be_bytes()), "1.5");
    assert_eq!(read(26, &[0xff; 4]), "4294967295");
    assert_eq!(read(1043, b"abc"), "abc");
}

#[test]
fn no_built_in_makes_a_large_value_or_a_large_error_without_paying_first() {
    let (mut calls, mut asked) = (0, 0);
    extremes::for_each_call(100_000, 40, |(name, call)| {
        let refuse = |_| {
            asked += 1;
            Err(SqlError::invalid_parameter("it cannot pay"))
        };
        match tidemark_value::work::metered(call, refuse) {
            Ok(value) => assert!(value.footprint() < 500_000, "{}", name()),
            Err(error) => assert!(error.footprint() < 4 * tidemark_value::ERROR_TEXT_BYTES_MAX, "{}", name()),
        }
        calls += 1;
    });
    assert!(calls > 4000 && asked > 1000, "{calls} calls, of which {asked} asked to pay");
}

#[test]
fn a_search_that_cannot_pay_stops_midway() {
    let arguments = ["a".repeat(10_000).into(), "(.?){255}(.?){255}b".into()];
    let search = resolve_function("regexp_like", &[Type::Text; 2]).unwrap();
    let call = || search.call(&mut Context::new(Timestamp(0), 0), &arguments);
    // The arguments alone cost less than this.
    let pay = |nanoseconds| if nanoseconds < 5_000_000 { Ok(()) } else { Err(SqlError::division_by_zero()) };
    assert_eq!(tidemark_value::work::metered(call, pay), Err(SqlError::division_by_zero()));
}
