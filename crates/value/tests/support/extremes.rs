//! Calls of every built-in and cast, on the values that are most likely to make them slow.

use tidemark_value::{
    Cast, CastContext, Context, Result, Timestamp, Type, Value, builtin_forms, resolve_function, resolve_operator, wire,
};

/// A call, and what to name it by.
pub type Call<'a> = (&'a dyn Fn() -> String, &'a dyn Fn() -> Result<Value>);

/// Large values are about `bytes` long. Each built-in gets at most `combinations_max` lists of arguments.
pub fn for_each_call(bytes: usize, combinations_max: usize, mut visit: impl FnMut(Call)) {
    let forms = builtin_forms();
    let mut samples: Vec<(Type, Vec<Value>)> = Vec::new();
    for &of in forms.iter().flat_map(|form| &form.arguments) {
        if samples.iter().all(|(known, _)| *known != of) {
            samples.push((of, extremes(of, bytes)));
        }
    }
    let samples_of = |wanted: &Type| &samples.iter().find(|(of, _)| of == wanted).unwrap().1;
    for form in &forms {
        let resolved = resolve_function(form.name, &form.arguments).or(resolve_operator(form.name, &form.arguments));
        // Aggregates take a row at a time.
        let Ok(function) = resolved else { continue };
        let count: usize = form.arguments.iter().map(|of| samples_of(of).len()).product();
        for step in 0..count.min(combinations_max) {
            // A stride that is prime spreads a few steps over all the arguments' samples.
            let mut number = step * 7919 % count;
            let mut pick = |of| {
                let values = samples_of(of);
                let index;
                (index, number) = (number % values.len(), number / values.len());
                values[index].clone()
            };
            let arguments: Vec<_> = form.arguments.iter().map(&mut pick).collect();
            let name = || format!("{} {:?}", form.name, arguments.iter().map(brief).collect::<Vec<_>>());
            visit((&name, &|| function.call(&mut Context::new(Timestamp(0), 0), &arguments)));
        }
    }
    for ((from, values), (to, _)) in samples.iter().flat_map(|from| samples.iter().map(move |to| (from, to))) {
        let Some(cast) = Cast::resolve(*from, *to, CastContext::Procedural) else { continue };
        for value in values {
            visit((&|| format!("{from} {} as {to}", brief(value)), &|| cast.apply(value.clone())));
        }
    }
}

fn brief(value: &Value) -> String {
    format!("{:.24}", value.to_string())
}

fn extremes(of: Type, bytes: usize) -> Vec<Value> {
    let many = |piece: &str| piece.repeat(bytes / piece.len());
    let list = |open: &str, item: &str, close: &str| format!("{open}{}{item}{close}", many(&format!("{item},")));
    let texts: Vec<String> = match of {
        Type::Array(_) => {
            let elements = extremes(of.element().unwrap(), 100);
            let array = |each: &Value| Value::from(vec![each.clone(); bytes / each.footprint()]);
            let mixed = elements.iter().cycle().take(bytes / 2000).cloned().collect::<Vec<_>>().into();
            let singles = elements.iter().take(2).map(|each| vec![each.clone()].into());
            return elements.iter().take(3).map(array).chain(singles).chain([mixed]).collect();
        }
        Type::Text | Type::Bpchar => {
            let long = ["a", "%a", "%2$*1$s", "%1$I", "9", " ", "\\", "'", "1 day ", "é"].map(many);
            let distinct = ('\u{100}'..).take(bytes / 3).collect();
            let lists = [list("[", "1e1999", "]"), list("{", "0e1999", "}"), list("{", "1", "}"), list("[", "1", "]")];
            let short = ["", "a", "escape"].map(str::to_owned);
            let others = [
                distinct,
                many(" ") + "0",
                format!("%{}b", "a".repeat(900)),
                "Y".repeat(4000),
                "(a*)*(.?){200}b".into(),
            ];
            long.into_iter().chain(lists).chain(short).chain(others).collect()
        }
        Type::Json | Type::Jsonb => {
            vec![list("[", "1", "]"), list("{", "\"a\":1", "}"), list(&"[".repeat(30), "1", &"]".repeat(30))]
        }
        Type::Bytea => vec![many("a"), many("%a"), many("\\000"), "a".into()],
        Type::Numeric => {
            let wide = |digits: &str| format!("{0}.{0}", digits.repeat(1999 / digits.len()));
            vec![
                wide("7"),
                wide("123"),
                "1e-1999".into(),
                format!("2.{}1", "0".repeat(470)),
                "999".into(),
                "0.5".into(),
            ]
        }
        Type::Int2 => ["32767", "-32768"].map(Into::into).into(),
        Type::Int4 | Type::Int8 => {
            ["1000000", "30000000", "2147483647", "-2147483647", "1999", "1"].map(Into::into).into()
        }
        Type::Float8 => ["1e308", "1e-300"].map(Into::into).into(),
        Type::Real | Type::Oid | Type::Name | Type::Char => vec!["1".into()],
        Type::Time => vec!["24:00".into()],
        Type::Inet => vec!["::1/100".into()],
        Type::Bool => vec!["true".into()],
        Type::Uuid => vec!["0".repeat(32)],
        Type::Interval => ["100000 years", "1 microsecond"].map(Into::into).into(),
        _ => ["9999-12-31", "0001-01-01"].map(Into::into).into(),
    };
    texts.iter().map(|text| wire::read_text(of, text).unwrap_or_else(|error| panic!("{of}: {error}"))).collect()
}
