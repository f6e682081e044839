//! Just enough of an SQL evaluator to put an expression to this crate and to PostgreSQL in the same words.

use sqlparser::ast::{self, Expr, FunctionArg, FunctionArgExpr, FunctionArguments};
use sqlparser::dialect::PostgreSqlDialect;
use sqlparser::parser::Parser;
use tidemark_value::{
    Cast, CastContext, Context, Function, Result, Timestamp, Type, Value, array, common_type, is_aggregate,
    resolve_aggregate, resolve_function, resolve_operator, wire,
};

/// Between an expression and its outcome, in the files under `tests/expressions`.
pub const ARROW: &str = "  =>  ";

/// `type: text`, `type NULL` or `ERROR code: message`, on one line.
pub fn outcome(sql: &str) -> String {
    let parsed = Parser::new(&PostgreSqlDialect {}).try_with_sql(sql).and_then(|mut parser| parser.parse_expr());
    let line = match evaluate(&parsed.unwrap_or_else(|error| panic!("{sql}: {error}"))) {
        Ok((Value::Null, of)) => format!("{of} NULL"),
        Ok((value, of)) => format!("{of}: {value}"),
        Err(error) => format!("ERROR {error}"),
    };
    line.replace('\n', "\\n").trim_end().to_owned()
}

type Typed = (Value, Type);

fn evaluate(expression: &Expr) -> Result<Typed> {
    match expression {
        Expr::Nested(inner) => evaluate(inner),
        Expr::Value(literal) => match &literal.value {
            ast::Value::Number(digits, _) => wire::read_number_literal(digits),
            ast::Value::Boolean(truth) => Ok((Value::Bool(*truth), Type::Bool)),
            other => Ok((other.clone().into_string().into(), Type::Unknown)),
        },
        Expr::Cast { expr, data_type, .. } => cast(evaluate(expr)?, &data_type.to_string().to_lowercase()),
        Expr::UnaryOp { op, expr } => call(resolve_operator, &op.to_string(), vec![evaluate(expr)?]),
        Expr::BinaryOp { left, op, right } => {
            call(resolve_operator, &op.to_string(), vec![evaluate(left)?, evaluate(right)?])
        }
        Expr::Array(elements) => {
            let elements = elements.elem.iter().map(evaluate).collect::<Result<Vec<_>>>()?;
            let of = common_type("ARRAY", &types(&elements))?;
            Ok((array::build(elements.into_iter().map(|each| coerce(each, of)).collect::<Result<_>>()?)?, of.array()?))
        }
        Expr::Function(function) => {
            let FunctionArguments::List(list) = &function.args else { panic!("no arguments in {function}") };
            let arguments = list.args.iter().map(|argument| match argument {
                FunctionArg::Unnamed(FunctionArgExpr::Expr(expression)) => evaluate(expression),
                _ => panic!("cannot evaluate {argument}"),
            });
            let (name, arguments) = (function.name.to_string().replace('"', ""), arguments.collect::<Result<_>>()?);
            match name.strip_prefix("over_").filter(|name| is_aggregate(name)) {
                Some(name) => aggregate(name, arguments),
                None if name == "binary" => Ok(binary(&arguments[0])),
                None => call(resolve_function, &name, arguments),
            }
        }
        _ => panic!("cannot evaluate {expression}"),
    }
}

fn cast((value, from): Typed, name: &str) -> Result<Typed> {
    let mut parts = name.trim_end_matches("[]").split(['(', ',', ')']);
    let base = parts.next().unwrap();
    let (of, modifier) = Type::from_name(base, &parts.filter_map(|part| part.parse().ok()).collect::<Vec<_>>())?;
    let to = if name.ends_with("[]") { of.array()? } else { of };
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
