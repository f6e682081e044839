//! Resolving operators and functions by name and argument types, once, when a statement is compiled.

use crate::builtin::{CATALOG, Definition, is_known_to_be_missing};
use crate::overload::{Miss, Signature, Slot, choose};
use crate::work::{self, Rate};
use crate::{Context, Result, SqlError, Type, Value, sqlstate};

pub type Body = fn(&mut Context, &[Value]) -> Result<Value>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Volatility {
    /// Ignores the context, so it may be folded at compile time.
    Immutable,
    /// Reads the transaction's time.
    Stable,
    /// Draws random numbers.
    Volatile,
}

/// The columns of a set. An empty name is left to the caller, and no type stands for the function's `result`.
pub type SetColumns = &'static [(&'static str, Option<Type>)];

/// A resolved operator or function.
#[derive(Clone, Debug)]
pub struct Function {
    /// What to cast each argument to, with `CastContext::Implicit`, which always resolves. Never `Unknown`.
    pub arguments: Vec<Type>,
    pub result: Type,
    /// If so, a NULL argument makes the result NULL, without a call.
    pub strict: bool,
    pub volatility: Volatility,
    /// Set if it returns a set. A call then gives NULL, or one array with the values of all the rows, end to end.
    pub set: Option<SetColumns>,
    body: Body,
    rate: Rate,
}

impl Function {
    /// An immutable one that has no name, and whose body is given NULLs.
    pub(crate) fn lenient(arguments: Vec<Type>, result: Type, rate: Rate, body: Body) -> Self {
        Self { arguments, result, strict: false, volatility: Volatility::Immutable, set: None, body, rate }
    }

    /// Checks strictness, charges for the arguments, then runs the body. Call it through [`work::metered`].
    #[inline]
    pub fn call(&self, context: &mut Context, arguments: &[Value]) -> Result<Value> {
        if self.strict && arguments.iter().any(Value::is_null) {
            return Ok(Value::Null);
        }
        arguments.iter().try_for_each(|argument| work::charge_for(argument, self.rate))?;
        (self.body)(context, arguments)
    }
}

/// One way to call a built-in operator, function or aggregate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BuiltinForm {
    pub name: &'static str,
    pub arguments: Vec<Type>,
}

/// Every built-in, by name, so that tests can cover those that are added later. A polymorphic one is listed for text, for
/// numeric and for integer values; a variadic one with its last argument once and three times.
pub fn builtin_forms() -> Vec<BuiltinForm> {
    let mut forms = Vec::new();
    for (name, signatures) in CATALOG.iter() {
        forms.extend(signatures.iter().flat_map(Signature::examples).map(|arguments| BuiltinForm { name, arguments }));
    }
    forms.extend(crate::aggregate::forms());
    forms.sort_by_key(|form| form.name);
    forms
}

/// Takes one type for a prefix operator, two for an infix one. Names are PostgreSQL's: `=`, `<>`, `+`, `||`, `~~`
/// (LIKE), `!~~`, `~~*` (ILIKE), `@>`, `->>`... For `LIKE ... ESCAPE e`, wrap the pattern in `like_escape(pattern, e)`.
///
/// The six comparisons cast both sides to one type and then agree with `Value`'s `Ord`, so they may be inlined.
/// AND, OR, NOT, IS, COALESCE, NULLIF, GREATEST, LEAST, CASE, IN and ANY are the caller's.
pub fn resolve_operator(name: &str, types: &[Type]) -> Result<Function> {
    let name = if name == "!=" { "<>" } else { name };
    let signatures = CATALOG.get(name);
    // A `real` beside a number of another type is widened, and never the other number narrowed.
    let widened = match *types {
        [Type::Real, other] if is_widening(name, other) => &[Type::Float8, other],
        [other, Type::Real] if is_widening(name, other) => &[other, Type::Float8],
        // Nor is a string cut short to be compared with a `name`.
        [Type::Varchar | Type::Bpchar, Type::Name] | [Type::Name, Type::Varchar | Type::Bpchar]
            if matches!(name, "=" | "<>" | "<" | "<=" | ">" | ">=") =>
        {
            &[Type::Text; 2]
        }
        _ => types,
    };
    if let [known, Type::Unknown] | [Type::Unknown, known] = *types
        && let Some(alike) = signatures.iter().find(|signature| signature.parameters == [Slot::Is(known); 2])
    {
        return bind(alike, types);
    }
    let miss = match choose(signatures, widened) {
        Ok(signature) => return bind(signature, widened),
        Err(miss) => miss,
    };
    let (call, plural) = match types {
        [left, right] => (format!("{left} {name} {right}"), true),
        _ => (format!("{name} {}", list(types)), false),
    };
    Err(match miss {
        Miss::Ambiguous => SqlError::new(sqlstate::AMBIGUOUS_FUNCTION, format!("operator is not unique: {call}"))
            .with_hint("Could not choose a best candidate operator. You might need to add explicit type casts."),
        Miss::NoneFits if is_known_to_be_missing(name, types.len()) || types.contains(&Type::Inet) => {
            SqlError::unsupported(format_args!("operator {call}"), "Use a function, or do this in the client.")
        }
        Miss::NoneFits => {
            let (types, casts) =
                if plural { ("types", "explicit type casts") } else { ("type", "an explicit type cast") };
            SqlError::new(sqlstate::UNDEFINED_FUNCTION, format!("operator does not exist: {call}")).with_hint(format!(
                "No operator matches the given name and argument {types}. You might need to add {casts}."
            ))
        }
    })
}

/// Special syntax maps as in PostgreSQL: `extract(text, t)`, `substring(s, from, for)`, `position(haystack, needle)`,
/// `btrim`/`ltrim`/`rtrim(s, characters)`, `overlay(s, new, from, for)`, and `now()` for CURRENT_TIMESTAMP.
pub fn resolve_function(name: &str, types: &[Type]) -> Result<Function> {
    match choose(CATALOG.get(name), types) {
        Ok(signature) => bind(signature, types),
        Err(miss) => Err(function_error(name, types, miss)),
    }
}

/// Chooses among users' functions, given as the types of the parameters that a call supplies, and the built-in ones of
/// the same `name` if those are `visible`. Returns the index of a user's, or `None` if none of those is the best.
pub fn choose_user_function(
    name: &str,
    visible: bool,
    users: &[(usize, &[Type])],
    types: &[Type],
) -> Result<Option<usize>> {
    let builtins = CATALOG.get(name).iter().filter(|_| visible);
    let mut all: Vec<_> = builtins
        .map(|one| Signature { variadic: one.variadic, ..Signature::new(&one.parameters, one.result, None) })
        .collect();
    for &(index, parameters) in users {
        let parameters: Vec<_> = parameters.iter().map(|&of| Slot::Is(of)).collect();
        // A built-in function hides a user's that has the same parameters.
        if !all.iter().any(|other| other.payload.is_none() && other.parameters == parameters) {
            all.push(Signature::new(&parameters, Slot::Any, Some(index)));
        }
    }
    match choose(&all, types) {
        Ok(chosen) => Ok(chosen.payload),
        Err(Miss::NoneFits) => Ok(None),
        Err(miss) => Err(function_error(name, types, miss)),
    }
}

/// For a function that takes `name => value`, its parameters' names in order. One that is left out is the integer 0.
pub fn parameter_names(function: &str) -> Option<&'static [&'static str]> {
    (function == "make_interval").then_some(&["years", "months", "weeks", "days", "hours", "mins", "secs"])
}

/// Whether a built-in function, other than an aggregate, has this name.
pub fn is_function(name: &str) -> bool {
    !CATALOG.get(name).is_empty()
}

/// Whether the built-in functions of this name return sets.
pub fn is_set_function(name: &str) -> bool {
    CATALOG.get(name).iter().any(|signature| signature.payload.set.is_some())
}

fn is_widening(operator: &str, beside_real: Type) -> bool {
    operator != "%" && (beside_real.is_integer() || matches!(beside_real, Type::Numeric | Type::Float8))
}

pub(crate) fn function_error(name: &str, types: &[Type], miss: Miss) -> SqlError {
    let call = format!("function {name}({})", list(types));
    match miss {
        Miss::Ambiguous => SqlError::new(sqlstate::AMBIGUOUS_FUNCTION, format!("{call} is not unique"))
            .with_hint("Could not choose a best candidate function. You might need to add explicit type casts."),
        Miss::NoneFits if is_known_to_be_missing(name, types.len()) => {
            SqlError::unsupported(call, "Compute this in the client, or write a PL/pgSQL function for it.")
        }
        Miss::NoneFits => SqlError::new(sqlstate::UNDEFINED_FUNCTION, format!("{call} does not exist")).with_hint(
            "No function matches the given name and argument types. You might need to add explicit type casts.",
        ),
    }
}

fn bind(signature: &Signature<Definition>, types: &[Type]) -> Result<Function> {
    let (arguments, result) = signature.bind(types)?;
    let Definition { strict, volatility, set, body, rate } = signature.payload;
    Ok(Function { arguments, result, strict, volatility, set, body, rate })
}

fn list(types: &[Type]) -> String {
    types.iter().map(Type::to_string).collect::<Vec<_>>().join(", ")
}
