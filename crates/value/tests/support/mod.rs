//! Just enough of an SQL evaluator to put an expression to this crate and to PostgreSQL in the same words.

use pg_query::protobuf::{TypeName, a_const::Val};
use pg_query::{Node, NodeEnum, ParserOptions};
use tidemark_value::{
    Cast, CastContext, Context, Function, Result, Timestamp, Type, Value, array, common_type, is_aggregate,
    resolve_aggregate, resolve_function, resolve_operator, wire,
};

/// Between an expression and its outcome, in the files under `tests/expressions`.
pub const ARROW: &str = "  =>  ";

/// `type: text`, `type NULL` or `ERROR code: message`, on one line.
pub fn outcome(sql: &str) -> String {
    let parsed = pg_query::parse(sql, ParserOptions::PLPGSQL_EXPR).unwrap_or_else(|error| panic!("{sql}: {error}"));
    let Some(NodeEnum::SelectStmt(select)) = &parsed.protobuf.stmts[0].stmt.as_ref().unwrap().node else {
        panic!("{sql} is not an expression")
    };
    let line = match evaluate(&select.target_list[0]) {
        Ok((Value::Null, of)) => format!("{of} NULL"),
        Ok((value, of)) => format!("{of}: {value}"),
        Err(error) => format!("ERROR {error}"),
    };
    line.replace('\n', "\\n").trim_end().to_owned()
}

type Typed = (Value, Type);

fn evaluate(expression: &Node) -> Result<Typed> {
    match expression.node.as_ref().unwrap() {
        NodeEnum::ResTarget(target) => evaluate(target.val.as_ref().unwrap()),
        NodeEnum::AConst(constant) => match &constant.val {
            Some(Val::Ival(number)) => wire::read_number_literal(&number.ival.to_string()),
            Some(Val::Fval(number)) => wire::read_number_literal(&number.fval),
            Some(Val::Boolval(truth)) => Ok((Value::Bool(truth.boolval), Type::Bool)),
            Some(Val::Sval(text)) => Ok((Value::text(&text.sval), Type::Unknown)),
            Some(Val::Bsval(_)) => panic!("cannot evaluate a bit string"),
            None => Ok((Value::Null, Type::Unknown)),
        },
        NodeEnum::TypeCast(written) => {
            cast(evaluate(written.arg.as_ref().unwrap())?, written.type_name.as_ref().unwrap())
        }
        NodeEnum::AExpr(operation) => {
            let operands = operation.lexpr.iter().chain(&operation.rexpr).map(|operand| evaluate(operand));
            call(resolve_operator, last_part(&operation.name), operands.collect::<Result<_>>()?)
        }
        NodeEnum::AArrayExpr(written) => {
            let elements = written.elements.iter().map(evaluate).collect::<Result<Vec<_>>>()?;
            let of = common_type("ARRAY", &types(&elements))?;
            Ok((array::build(elements.into_iter().map(|each| coerce(each, of)).collect::<Result<_>>()?)?, of.array()?))
        }
        NodeEnum::FuncCall(function) => {
            let name = last_part(&function.funcname);
            let arguments = function.args.iter().map(evaluate).collect::<Result<_>>()?;
            match name.strip_prefix("over_").filter(|name| is_aggregate(name)) {
                Some(name) => aggregate(name, arguments),
                None if name == "binary" => Ok(binary(&arguments[0])),
                None => call(resolve_function, name, arguments),
            }
        }
        other => panic!("cannot evaluate {other:?}"),
    }
}

fn last_part(name: &[Node]) -> &str {
    let Some(NodeEnum::String(part)) = &name.last().unwrap().node else { panic!("{name:?} is not a name") };
    &part.sval
}

fn cast((value, from): Typed, name: &TypeName) -> Result<Typed> {
    let modifiers = name.typmods.iter().map(|modifier| evaluate(modifier).unwrap().0.to_string().parse().unwrap());
    let (of, modifier) = Type::from_name(last_part(&name.names), &modifiers.collect::<Vec<_>>())?;
    let to = if name.array_bounds.is_empty() { of } else { of.array()? };
    Ok((modifier.apply(Cast::explicit(from, to)?.apply(value)?, CastContext::Explicit)?, to))
}

fn call(resolve: fn(&str, &[Type]) -> Result<Function>, name: &str, arguments: Vec<Typed>) -> Result<Typed> {
    let function = resolve(name, &types(&arguments))?;
    let values = arguments.into_iter().zip(&function.arguments).map(|(argument, &to)| coerce(argument, to));
    let values = values.collect::<Result<Vec<_>>>()?;
    Ok((function.call(&mut Context::new(Timestamp(0), 0), &values)?, function.result))
}

/// `over_sum(array)` is the sum of the array's elements, and so on. Further arguments are the same for each row.
fn aggregate(name: &str, mut arguments: Vec<Typed>) -> Result<Typed> {
    let (rows, of) = arguments[0].clone();
    arguments[0].1 = of.element().unwrap();
    let aggregate = resolve_aggregate(name, &types(&arguments))?;
    let mut accumulator = aggregate.start();
    for row in rows.as_array().unwrap() {
        arguments[0].0 = row.clone();
        let values = arguments.iter().zip(&aggregate.arguments).map(|(argument, &to)| coerce(argument.clone(), to));
        accumulator.add(&values.collect::<Result<Vec<_>>>()?)?;
    }
    Ok((accumulator.finish()?, aggregate.result))
}

/// `"binary"(value)` is the value in the binary protocol, which must also read back.
fn binary((value, of): &Typed) -> Typed {
    let mut bytes = Vec::new();
    wire::write_binary(value, *of, &mut bytes);
    assert_eq!(wire::read_binary(*of, &bytes).unwrap().to_string(), value.to_string());
    (bytes.into(), Type::Bytea)
}

fn coerce((value, from): Typed, to: Type) -> Result<Value> {
    Cast::resolve(from, to, CastContext::Implicit).expect("resolution asks only for implicit casts").apply(value)
}

fn types(values: &[Typed]) -> Vec<Type> {
    values.iter().map(|value| value.1).collect()
}
