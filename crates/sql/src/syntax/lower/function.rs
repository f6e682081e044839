//! Lowers `CREATE FUNCTION`, `ALTER FUNCTION` and `DO`. Bodies stay text, and are parsed when they are compiled.

use pg_query::NodeEnum;
use pg_query::protobuf::{self as pg, FunctionParameterMode as Mode};

use super::names::{element_of_set, given, name, type_name};
use super::{Lowering, each, inner, items, refuse, required, unexpected};
use crate::command::Command;
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};
use crate::syntax::schema_tree::{Argument, CreateFunction, FunctionChange, Schema};
use crate::syntax::tree::{Name, TypeName};

impl Lowering<'_> {
    pub fn function(self, written: &pg::CreateFunctionStmt) -> Checked<CreateFunction> {
        let pg::CreateFunctionStmt { is_procedure, replace, funcname, parameters, return_type, options, sql_body } =
            written;

        refuse(&[(sql_body.is_some(), "RETURN or BEGIN ATOMIC as a body")], "Give the body as a string, after AS.")?;
        let parameters = each!(parameters, FunctionParameter).collect::<Checked<Vec<_>>>()?;
        let returns_table = parameters.iter().any(|parameter| parameter.mode() == Mode::FuncParamTable);
        let mut function = CreateFunction {
            name: name(funcname)?,
            or_replace: *replace,
            arguments: parameters.into_iter().map(|parameter| self.argument(parameter)).collect::<Checked<_>>()?,
            returns: return_type.as_ref().filter(|_| !returns_table).map(element_of_set).transpose()?,
            returns_set: return_type.as_ref().is_some_and(|returned| returned.setof),
            language: String::new(),
            strict: false,
            volatile: true,
            is_immutable: false,
            is_procedure: *is_procedure,
            body: String::new(),
            checks_body: true,
            is_definer: false,
            search_path: None,
        };
        let mut seen: Vec<&str> = Vec::new();
        for option in each!(options, DefElem) {
            let option = option?;
            if option.defname != "set" {
                if seen.contains(&option.defname.as_str()) {
                    return Err(syntax_error("conflicting or redundant options"));
                }
                seen.push(&option.defname);
            }
            if *is_procedure && !["language", "as", "security", "set"].contains(&option.defname.as_str()) {
                return Err(fail(sqlstate::INVALID_FUNCTION_DEFINITION, "invalid attribute in procedure definition"));
            }
            self.function_option(option, &mut function)?;
        }
        for (option, message) in [("language", "no language specified"), ("as", "no function body specified")] {
            if !seen.contains(&option) {
                return Err(fail(sqlstate::INVALID_FUNCTION_DEFINITION, message));
            }
        }
        Ok(function)
    }

    pub fn alter_function(self, written: &pg::AlterFunctionStmt) -> Checked<Schema> {
        let expects_procedure = are_procedures(written.objtype());
        let mut change = FunctionChange { expects_procedure, ..FunctionChange::default() };
        let refused = || unsupported("this form of ALTER FUNCTION", "Use CREATE OR REPLACE FUNCTION.");
        for action in each!(&written.actions, DefElem) {
            let action = action?;
            let argument = required(&action.arg)?;
            match (action.defname.as_str(), inner(argument)?) {
                ("security", _) => change.is_definer = Some(self.plain_value(Some(argument))? == "true"),
                (_, NodeEnum::VariableSetStmt(set)) => match self.set(set)? {
                    Command::Set { name, value, .. } if name == "search_path" => change.search_path = Some(value),
                    Command::Reset(name) if name.as_ref().is_none_or(|name| name == "search_path") => {
                        change.search_path = Some(None)
                    }
                    _ => return Err(refused()),
                },
                _ => return Err(refused()),
            }
        }
        let (name, types) = signature(required(&written.func)?)?;
        Ok(Schema::AlterFunction { name, types, change })
    }

    pub fn anonymous_block(self, pg::DoStmt { args }: &pg::DoStmt) -> Checked<String> {
        let mut body = None;
        for option in each!(args, DefElem) {
            let option = option?;
            match (option.defname.as_str(), self.plain_value(option.arg.as_deref())?) {
                ("as", _) if body.is_some() => return Err(syntax_error("conflicting or redundant options")),
                ("as", source) => body = Some(source),
                (_, language) => refuse(&[(language != "plpgsql", "DO in this language")], "Use plpgsql.")?,
            }
        }
        body.ok_or_else(|| syntax_error("no inline code specified"))
    }

    fn function_option(self, option: &pg::DefElem, function: &mut CreateFunction) -> Checked<()> {
        let argument = required(&option.arg)?;
        let value = || self.plain_value(Some(argument));
        match option.defname.as_str() {
            "as" => match items(argument)? {
                [body] => function.body = self.plain_value(Some(body))?,
                _ => return Err(unsupported("a function in a shared library", "Use sql or plpgsql.")),
            },
            "language" => function.language = value()?,
            "volatility" => {
                (function.volatile, function.is_immutable) = value().map(|it| (it == "volatile", it == "immutable"))?
            }
            "strict" => function.strict = value()? == "true",
            "security" => function.is_definer = value()? == "true",
            // Advice to a planner, with no bearing on any answer.
            "cost" | "rows" | "parallel" | "leakproof" => {}
            "set" => {
                let NodeEnum::VariableSetStmt(set) = inner(argument)? else { return Err(unexpected(argument)) };
                match self.set(set)? {
                    Command::Set { name, value, .. } if name == "check_function_bodies" => {
                        let is_off = matches!(value.as_deref(), Some("off" | "false"));
                        let hint = "Write off, or leave the clause out.";
                        refuse(&[(!is_off, "this value for check_function_bodies")], hint)?;
                        function.checks_body = false;
                    }
                    Command::Set { name, value, .. } if name == "search_path" => function.search_path = value,
                    _ => return Err(unsupported("SET", "Leave it out.")),
                }
            }
            other => return Err(unsupported(other.to_uppercase(), "Leave it out.")),
        }
        Ok(())
    }

    fn argument(self, written: &pg::FunctionParameter) -> Checked<Argument> {
        let pg::FunctionParameter { name, arg_type, defexpr, location, mode: _ } = written;
        let (input, output) = match written.mode() {
            Mode::FuncParamIn | Mode::FuncParamDefault => (true, false),
            Mode::FuncParamInout => (true, true),
            Mode::FuncParamOut | Mode::FuncParamTable => (false, true),
            Mode::FuncParamVariadic | Mode::Undefined => return Err(unsupported("VARIADIC", "Pass an array.")),
        };
        let source = |default| self.source_after(default, self.rest_from(*location), &["default", "="]);
        let default = defexpr.as_deref().map(source).transpose()?;
        Ok(Argument { name: given(name), type_name: type_name(required(arg_type)?)?, input, output, default })
    }
}

/// None for `ROUTINE`, which fits both functions and procedures.
pub fn are_procedures(kind: pg::ObjectType) -> Option<bool> {
    (kind != pg::ObjectType::ObjectRoutine).then_some(kind == pg::ObjectType::ObjectProcedure)
}

/// A function's name, with the types of its inputs if they are given.
pub fn signature(written: &pg::ObjectWithArgs) -> Checked<(Name, Option<Vec<TypeName>>)> {
    let pg::ObjectWithArgs { objname, objargs, args_unspecified, objfuncargs: _ } = written;
    let inputs = each!(objargs, TypeName).map(|input| type_name(input?)).collect::<Checked<_>>()?;
    Ok((name(objname)?, (!args_unspecified).then_some(inputs)))
}
