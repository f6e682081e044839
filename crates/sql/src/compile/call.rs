//! Calls: of special forms, of built-in functions, and of users' functions.

use super::user_type::called_enum;
use crate::Error;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use tidemark_value::Modifier;

use tidemark_value::{
    Cast, CastContext, Type, Value, choose_user_function, is_aggregate, is_function, is_set_function, parameter_names,
    resolve_function, resolve_operator,
};

use super::{Binding, Compiler, Typed, types_of};
use crate::catalog::{self, signature};
use crate::error::{Checked, Result, fail, sqlstate, syntax_error, unsupported};
use crate::plan::{Callee, Expr};
use crate::syntax::parse_expression;
use crate::syntax::tree::{Call, Expr as Written, GROUPING, Name, TypeName};
use crate::system;

/// What `SELECT version()` answers. Drivers read the number.
const VERSION: &str = concat!("PostgreSQL 15.0 (Tidemark ", env!("CARGO_PKG_VERSION"), ")");

/// A call of a user's function.
pub struct Invocation {
    pub function: Box<catalog::Function>,
    pub callee: usize,
    pub arguments: Vec<Expr>,
}

/// What a name and its arguments turned out to mean.
pub enum Resolved {
    User(Invocation),
    /// No function of a user's; the arguments are given back.
    Other(Vec<Typed>),
}

impl Compiler<'_> {
    pub fn call(&mut self, call: &Call) -> Result<Typed> {
        if call.is_within_group
            || call.named.is_empty() && is_builtin_schema(&call.name) && is_aggregate(&call.name.name)
        {
            return self.aggregate(call);
        }
        if call.name.qualifier.is_none() && call.name.name == GROUPING {
            return self.grouping_bits(call);
        }
        if call.star || call.distinct || call.filter.is_some() || !call.order_by.is_empty() {
            return Err(fail(sqlstate::WRONG_OBJECT_TYPE, format!("{} is not an aggregate function", call.name)).into());
        }
        // An old way to write a cast, and the only use of that type.
        if let ("uuid_in", [Written::Cast(operand, to)]) = (call.name.name.as_str(), &call.arguments[..])
            && *to == TypeName::plain("cstring")
            && is_builtin_schema(&call.name)
            && call.named.is_empty()
        {
            let text = Written::Cast(operand.clone(), TypeName::plain("text"));
            return self.expr(&Written::Cast(Box::new(text), TypeName::plain("uuid")));
        }
        if let Some(intrinsic) = self.intrinsic(call)? {
            return Ok(intrinsic);
        }
        let (function, arguments) = self.arguments(call, &call.arguments)?;
        if function != call.name.name {
            return self.builtin_call(&Name::bare(function), arguments);
        }
        match self.resolve(&call.name, arguments, &call.named)? {
            Resolved::Other(arguments) => self.builtin_call(&call.name, arguments),
            Resolved::User(Invocation { function, .. }) if function.returns_set => Err(only_in_from(&call.name).into()),
            Resolved::User(Invocation { function, callee, arguments }) => {
                let (of, modifier) = if let [only] = &function.outputs()[..] {
                    (only.of, only.modifier)
                } else {
                    (Type::record(), Modifier::None)
                };
                self.records.note_other(of);
                let (volatile, function) = (function.volatile, function.signature().into());
                Ok(Typed { expr: Expr::Call { callee: callee as u32, function, volatile, arguments }, of, modifier })
            }
        }
    }

    /// The arguments that a function is given. JDBC sends each OUT parameter as one of type void, which PostgreSQL leaves out.
    pub fn passed<'tree>(&self, written: &'tree [Written]) -> Vec<&'tree Written> {
        let is_void = |index: usize| matches!(self.parameters.get(index), Some((_, Type::Void)));
        written.iter().filter(|it| !matches!(it, Written::Parameter(index) if is_void(*index))).collect()
    }

    /// Users' functions compete with the built-in ones of their name on equal terms.
    pub fn resolve(&mut self, name: &Name, mut arguments: Vec<Typed>, named: &[(String, Written)]) -> Result<Resolved> {
        let (mut functions, names) =
            (self.catalog.functions_written_as(name)?, Vec::from_iter(named.iter().map(|(name, _)| name.as_str())));
        if let Some(at) = (0..names.len()).find(|&at| names[..at].contains(&names[at])) {
            return Err(syntax_error(format!("argument name \"{}\" used more than once", names[at])).into());
        }
        arguments.extend(self.exprs(named.iter().map(|(_, value)| value))?);
        let types = types_of(&arguments);
        let chosen = best_overload(name, &functions, &types, &names)?;
        let Some(chosen) =
            chosen.or_else(|| self.hiding_builtin(name, &functions, &types).filter(|_| names.is_empty()))
        else {
            return Ok(Resolved::Other(in_builtin_order(name, arguments, &names)?));
        };
        let function = functions.swap_remove(chosen);
        self.bind(|| Binding::Function(function.signature()));
        let is_it = |other: &catalog::Function| other.input_types() == function.input_types();
        let overload = self.catalog.functions(&function.name)?.iter().position(is_it).expect("it was found there");
        let places = places_of(&function, types.len(), &names).expect("it was chosen for those");
        if function.is_procedure {
            self.note_procedure(name, &function, &places)?;
        }
        let mut given = BTreeMap::from_iter(places.into_iter().zip(arguments));
        let argument = |(at, input): (usize, &catalog::Argument)| match given.remove(&at) {
            Some(typed) => self.convert(typed, input.of, CastContext::Implicit),
            None => self.argument_default(input),
        };
        let arguments = function.inputs().enumerate().map(argument).collect::<Result<_>>()?;
        if function.results[..] == [(None, Type::trigger())] {
            return Err(super::trigger::not_a_trigger().into());
        }
        let index = self.link_to(Callee {
            name: function.name.clone(),
            overload,
            inherited_path: None,
            attachment: None,
            is_late: false,
        });
        self.volatile_calls += usize::from(function.volatile);
        self.outlines.may_draw = true;
        self.uses.calls += 1;
        self.uses.reads += usize::from(!function.volatile);
        Ok(Resolved::User(Invocation { function: Box::new(function), callee: index, arguments }))
    }

    /// Its index among those that the unit calls.
    pub fn link_to(&mut self, callee: Callee) -> usize {
        self.unit.callees.iter().position(|known| *known == callee).unwrap_or_else(|| {
            self.unit.callees.push(callee);
            self.unit.callees.len() - 1
        })
    }

    /// The one among `functions` that takes the place of the built-in one for these `types`, because the search path names
    /// `pg_catalog` after its schema.
    fn hiding_builtin(&mut self, name: &Name, functions: &[catalog::Function], types: &[Type]) -> Option<usize> {
        let path = (name.qualifier.is_none() && !functions.is_empty()).then(|| self.catalog.search_path())?;
        let earlier = &path[..path.iter().position(|schema| schema == "pg_catalog")?];
        let builtin = resolve_function(&name.name, types).ok()?;
        functions.iter().position(|function| {
            earlier.iter().any(|schema| schema == catalog::split_name(&function.name).0)
                && function.input_types() == builtin.arguments[..]
        })
    }

    /// Refuses a call that is taken for a built-in one, if a user's function could be meant too.
    pub fn require_no_rival(&mut self, name: &Name, types: &[Type]) -> Result {
        if name.qualifier.is_some() {
            return Ok(());
        }
        match best_overload(name, &self.catalog.functions_written_as(name)?, types, &[]) {
            Ok(None) => Ok(()),
            _ => {
                let what = format!("a call of {name} that fits both the built-in function and one of yours");
                Err(unsupported(what, "Write its schema, which for the built-in one is pg_catalog.").into())
            }
        }
    }

    /// One default may not rely on another, so that compiling it cannot lead back to itself.
    pub fn argument_default(&mut self, argument: &catalog::Argument) -> Result<Expr> {
        let written = parse_expression(argument.default.as_deref().unwrap_or("NULL"))?;
        if std::mem::replace(&mut self.in_argument_default, true) {
            return Err(unsupported("a default that relies on another default", "Pass every argument.").into());
        }
        let compile =
            |compiler: &mut Self| compiler.under_search_path(None, |it| it.expr_as(&written, argument.of, "DEFAULT"));
        let default = self.unbound(|compiler| compiler.isolated(vec![], "DEFAULT expressions", compile));
        self.in_argument_default = false;
        default
    }

    pub fn builtin_call(&mut self, written: &Name, mut arguments: Vec<Typed>) -> Result<Typed> {
        let (name, types) = (written.name.as_str(), types_of(&arguments));
        if let &[from] = &types[..]
            && !(is_builtin_schema(written) && crate::ddl::is_builtin(name))
            && let Some((of, modifier)) =
                Error::apart(self.catalog.type_named(written))?.ok().flatten().filter(|(of, _)| !of.is_row())
            && Cast::explicit(from, of).is_ok()
        {
            self.bind_type(of, modifier);
            let value = self.convert(arguments.remove(0), of, CastContext::Explicit)?;
            return Ok(Typed { expr: self.fit(value, of, modifier, CastContext::Explicit)?, of, modifier });
        }
        if !is_builtin_schema(written) {
            return Err(match written.qualifier.as_deref() {
                Some("tidemark") if name == "changes" => only_in_from(written),
                _ => fail(
                    sqlstate::UNDEFINED_FUNCTION,
                    format!("function {} does not exist", signature(&written.to_string(), &types)),
                ),
            }
            .into());
        }
        if matches!(name, "pg_typeof" | "version" | "pg_is_in_recovery") {
            self.note_folded(None);
        }
        Ok(match (name, &types[..]) {
            ("coalesce" | "greatest" | "least", []) => return Err(syntax_error("syntax error at or near \")\"").into()),
            ("coalesce", _) => {
                self.unify("COALESCE", arguments).map(|(all, of)| Typed::new(Expr::Coalesce(all), of))?
            }
            ("greatest" | "least", _) => {
                let (operands, of) = self.unify(&name.to_uppercase(), arguments)?;
                resolve_operator("<", &[of, of])?;
                Typed::new(
                    Expr::Extreme(if name == "least" { Ordering::Less } else { Ordering::Greater }, operands),
                    of,
                )
            }
            ("nullif", [_, _]) => self.null_if(arguments.remove(0), arguments.remove(0))?,
            ("generate_series" | "unnest", _) => return Err(only_in_from(written).into()),
            _ if is_set_function(name) => return Err(only_in_from(written).into()),
            ("current_timestamp", []) => self.builtin("now", resolve_function("now", &[])?, vec![])?,
            ("pg_typeof", &[of]) => {
                let modifier = Some(arguments[0].modifier).filter(|it| it.domain(of).is_some());
                self.with_value(arguments.remove(0), |compiler, _| {
                    compiler.bind(|| Binding::Width(of));
                    let (oid, shown) =
                        modifier.map_or_else(|| (of.oid(), of.to_string()), |it| (it.oid(of), it.describe(of)));
                    Ok(Typed::constant(Value::reference(oid, shown), Type::Regtype))
                })?
            }
            _ if let Some(of) = called_enum(name, &types) => self.enum_call(name, of, arguments)?,
            ("version", []) => Typed::constant(VERSION, Type::Text),
            ("pg_is_in_recovery", []) => Typed::constant(false, Type::Bool),
            _ if let Some(function) = system::resolve_function(name, &types)? => {
                self.has_system_call = true;
                self.volatile_calls += usize::from(function.is_volatile());
                self.unit.reads_settings |= name == "current_setting";
                self.unit.looks_up_names |= name != "current_setting";
                Typed::new(Expr::System(function, self.convert_all(arguments, &function.parameters)?), function.result)
            }
            // A type's name is also a function that casts to it.
            (_, &[from])
                if !is_function(name)
                    && let Ok((to, _)) = Type::from_name(name, &[])
                    && Cast::explicit(from, to).is_ok() =>
            {
                Typed::new(self.convert(arguments.remove(0), to, CastContext::Explicit)?, to)
            }
            _ => self.builtin(name, resolve_function(name, &types)?, arguments)?,
        })
    }

    fn null_if(&mut self, value: Typed, marker: Typed) -> Result<Typed> {
        // PostgreSQL has an `=` between these pairs of types, and so converts neither side.
        let of = match (value.of, resolve_operator("=", &[value.of, marker.of])?.arguments[0]) {
            (of, _) if of.is_integer() && marker.of.is_integer() => of,
            (of @ Type::Real, Type::Float8)
            | (of @ (Type::Date | Type::Timestamp), Type::Timestamp | Type::Timestamptz)
            | (of @ Type::Name, Type::Text) => of,
            (_, compared_as) => compared_as,
        };
        let value = Typed::new(self.convert(value, of, CastContext::Implicit)?, of);
        self.with_value(value, |compiler, value| {
            let equal = compiler.operator("=", vec![value(), marker])?.expr;
            Ok(Typed::new(Expr::Case(vec![equal, Expr::NULL, value().expr]), of))
        })
    }

    /// Whether `written` is a call that gives a set of rows.
    pub fn returns_set(&mut self, written: &Written) -> Result<bool> {
        let Written::Call(call) = written else { return Ok(false) };
        if call.distinct || call.filter.is_some() || !call.order_by.is_empty() {
            return Ok(false);
        }
        if matches!(call.name.name.as_str(), "generate_series" | "unnest" | "pg_get_keywords")
            || is_set_function(&call.name.name)
        {
            return Ok(true);
        }
        let functions = self.catalog.functions_written_as(&call.name)?;
        Ok(!functions.is_empty() && functions.iter().all(|function| function.returns_set))
    }
}

pub fn is_builtin_schema(name: &Name) -> bool {
    matches!(name.qualifier.as_deref(), None | Some("pg_catalog"))
        || name.qualifier.as_deref() == Some("information_schema") && name.name.starts_with("_pg_")
}

/// For each of a call's `count` arguments, of which the last have these `names`, its place among the function's inputs. None
/// if they do not fit it.
fn places_of(function: &catalog::Function, count: usize, names: &[&str]) -> Option<Vec<usize>> {
    let (inputs, unnamed) = (Vec::from_iter(function.inputs()), count - names.len());
    let named =
        |name: &&str| inputs.iter().position(|input| input.name.as_deref() == Some(name)).filter(|&at| at >= unnamed);
    let places: Vec<_> = (0..unnamed).map(Some).chain(names.iter().map(named)).collect::<Option<_>>()?;
    let has_all = inputs.iter().enumerate().all(|(at, input)| input.default.is_some() || places.contains(&at));
    (has_all && count <= inputs.len()).then_some(places)
}

/// The same for a built-in function, whose `arguments` it puts in order.
fn in_builtin_order(function: &Name, mut arguments: Vec<Typed>, names: &[&str]) -> Checked<Vec<Typed>> {
    if names.is_empty() {
        return Ok(arguments);
    }
    let mut named = BTreeMap::from_iter(names.iter().copied().zip(arguments.split_off(arguments.len() - names.len())));
    let Some(all) = parameter_names(&function.name).or((!is_function(&function.name)).then_some(&[])) else {
        return Err(unsupported("naming this function's arguments", "Pass them in order."));
    };
    let rest = all.iter().skip(arguments.len());
    arguments.extend(rest.map(|name| named.remove(name).unwrap_or_else(|| Typed::constant(0, Type::Int4))));
    let missing = || fail(sqlstate::UNDEFINED_FUNCTION, format!("function {function} does not take these arguments"));
    named.is_empty().then_some(arguments).ok_or_else(missing)
}

/// Which of the user's `functions` a call means, if any. The last of its arguments have these `names`.
fn best_overload(
    name: &Name,
    functions: &[catalog::Function],
    types: &[Type],
    names: &[&str],
) -> Checked<Option<usize>> {
    let wanted = |function: &catalog::Function| {
        let inputs = function.input_types();
        Some(Vec::from_iter(places_of(function, types.len(), names)?.into_iter().map(|at| inputs[at])))
    };
    let wanted = Vec::from_iter(functions.iter().map(wanted));
    let candidates = Vec::from_iter(wanted.iter().enumerate().filter_map(|(at, types)| Some((at, types.as_deref()?))));
    if candidates.is_empty() {
        return Ok(None);
    }
    choose_user_function(&name.name, is_builtin_schema(name) && names.is_empty(), &candidates, types)
}

fn only_in_from(name: &Name) -> crate::error::SqlError {
    unsupported(format!("{name}, which returns rows, in an expression"), &format!("Write SELECT * FROM {name}(...)."))
}
