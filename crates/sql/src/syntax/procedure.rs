//! The grammar of PL/pgSQL. As in PostgreSQL, it cuts out the SQL inside a step and hands that to the SQL parser.

use super::cursor::Cursor;
use super::lower::{
    lone_expression, parse_data, parse_expression, parse_select_list, parse_statement, parse_type_name,
};
use super::procedure_tree::{Block, Declaration, Declared, Destination, Level, LoopHead, Raise, Step, Steps};
use super::procedure_tree::{Command, Diagnostic, Handler};
use super::tree::{Expr, Name, Statement};
use crate::Severity;
use crate::error::{Checked, syntax_error, too_complex, unsupported};
use crate::stack;

const NESTING_MAX: usize = 64;
/// What a token becomes in the tree, with the spare room in its lists.
const TOKEN_BYTES: usize = 128;

pub fn parse_block(source: &str) -> Checked<Block> {
    Cursor::read(source, |cursor| {
        let bytes = cursor.token_count() * TOKEN_BYTES + 2 * source.len();
        let columns_win = cursor.eat("# variable_conflict use_column");
        cursor.eat("# variable_conflict error");
        let label = label(cursor)?;
        Ok(Block { columns_win, bytes, ..block(cursor, label, 0)? })
    })
}

fn label(cursor: &mut Cursor) -> Checked<Option<String>> {
    if !cursor.eat("<<") {
        return Ok(None);
    }
    let label = cursor.identifier()?;
    cursor.expect(">>")?;
    Ok(Some(label))
}

fn end_label(cursor: &mut Cursor, label: &Option<String>) -> Checked<()> {
    if cursor.at_identifier() && Some(cursor.identifier()?) != *label {
        return Err(syntax_error("end label differs from the block's label"));
    }
    Ok(())
}

fn block(cursor: &mut Cursor, label: Option<String>, depth: usize) -> Checked<Block> {
    if cursor.at("#") {
        return Err(unsupported("this # option", "Give variables and columns different names."));
    }
    let mut declarations = Vec::new();
    while cursor.eat("declare") {
        while !cursor.at("begin") && !cursor.at("declare") {
            declarations.push(declaration(cursor)?);
            cursor.expect(";")?;
        }
    }
    cursor.expect("begin")?;
    let body = steps(cursor, depth)?;
    let handlers = if cursor.eat("exception") { handlers(cursor, depth)? } else { vec![] };
    cursor.expect("end")?;
    end_label(cursor, &label)?;
    Ok(Block { label, declarations, body, handlers, columns_win: false, bytes: 0 })
}

fn handlers(cursor: &mut Cursor, depth: usize) -> Checked<Vec<Handler>> {
    let mut handlers = Vec::new();
    while handlers.is_empty() || cursor.at("when") {
        cursor.expect("when")?;
        let mut conditions = Vec::new();
        while conditions.is_empty() || cursor.eat("or") {
            conditions.push(match cursor.eat("sqlstate") {
                true => cursor
                    .string()
                    .filter(|code| tidemark_value::SqlState::parse(code).is_some())
                    .ok_or_else(|| syntax_error("invalid SQLSTATE code"))?,
                false => cursor.identifier()?,
            });
        }
        cursor.expect("then")?;
        handlers.push(Handler { conditions, body: steps(cursor, depth)? });
    }
    Ok(handlers)
}

/// What follows `EXECUTE`, up to `end`. Its `INTO` and its `USING` may come in either order.
fn command(cursor: &mut Cursor, end: &str) -> Checked<(Command, Option<Destination>)> {
    let (mut command, mut into) =
        (Command { text: value(cursor, &["into", "using", end])?, arguments: vec![], sees_variables: false }, None);
    loop {
        if end == ";" && into.is_none() && cursor.eat("into") {
            let strict = cursor.eat("strict");
            into = Some(Destination { targets: cursor.list(Cursor::name)?, strict });
        } else if command.arguments.is_empty() && cursor.eat("using") {
            command.arguments = cursor.list(|cursor| value(cursor, &[",", "into", end]))?;
        } else {
            return Ok((command, into));
        }
    }
}

fn declaration(cursor: &mut Cursor) -> Checked<Declaration> {
    let name = cursor.identifier()?;
    cursor.refuse_any(&["cursor", "scroll", "no scroll", "refcursor"], "Use FOR over the query.")?;
    let constant = cursor.eat("constant");
    let copies_type = [1, 3, 5].into_iter().map(|at| cursor.peek(at)).find(|&word| word != ".") == Some("%");
    let kind = if cursor.eat("alias for") {
        Declared::Alias(value(cursor, &[])?)
    } else if cursor.eat("record") {
        Declared::Record
    } else if copies_type {
        let source = cursor.name()?;
        cursor.expect("%")?;
        match cursor.eat_any(&["type", "rowtype"]).ok_or_else(|| cursor.unexpected())? {
            "type" => Declared::TypeOf(source),
            _ => Declared::RowOf(source),
        }
    } else {
        Declared::Type(parse_type_name(cursor.text_until(&["not", "default", ":=", "=", "collate"]))?)
    };
    cursor.refuse_any(&["collate"], "Text always compares as bytes.")?;
    let not_null = cursor.eat("not null");
    let initial = (cursor.eat("default") || eat_assignment(cursor)).then(|| value(cursor, &[])).transpose()?;
    Ok(Declaration { name, kind, constant, not_null, initial })
}

fn steps(cursor: &mut Cursor, depth: usize) -> Checked<Steps> {
    if depth == NESTING_MAX {
        return Err(too_complex());
    }
    let mut steps = Vec::new();
    while !["end", "else", "elsif", "elseif", "when", "exception"].iter().any(|word| cursor.at(word)) {
        steps.push(stack::with_stack(|| step(cursor, depth + 1))?.into());
        cursor.expect(";")?;
    }
    Ok(steps)
}

fn step(cursor: &mut Cursor, depth: usize) -> Checked<Step> {
    let label = label(cursor)?;
    if cursor.at("declare") || cursor.at("begin") {
        return block(cursor, label, depth).map(Step::Block);
    }
    if let Some(head) = loop_head(cursor)? {
        cursor.expect("loop")?;
        let body = steps(cursor, depth)?;
        cursor.expect("end loop")?;
        end_label(cursor, &label)?;
        return Ok(Step::Loop { label, head, body });
    }
    if label.is_some() {
        return Err(cursor.unexpected());
    }
    if matches!(cursor.peek(1), ":=" | "=" | "." | "[") {
        return assignment(cursor);
    }
    cursor.refuse_any(&["open", "fetch", "move", "close"], "Use FOR over the query.")?;
    let keywords = ["if", "case", "exit", "continue", "return", "raise", "assert", "get", "execute", "perform", "null"];
    Ok(match cursor.eat_any(&keywords) {
        Some("if") => conditional(cursor, depth)?,
        Some("case") => case(cursor, depth)?,
        Some(word @ ("exit" | "continue")) => {
            let labelled = !cursor.at("when") && cursor.at_identifier();
            let label = labelled.then(|| cursor.identifier()).transpose()?;
            let condition = cursor.eat("when").then(|| value(cursor, &[])).transpose()?;
            Step::Leave { again: word == "continue", label, condition }
        }
        Some("execute") => command(cursor, ";").map(|(command, into)| Step::Execute { command, into })?,
        Some("return") if cursor.eat("query execute") => Step::ReturnExecuted(command(cursor, "loop")?.0),
        Some("raise") if cursor.at(";") => Step::RaiseAgain,
        Some("return") if cursor.eat("query") => Step::ReturnQuery(parse_data(cursor.text_until(&[]))?),
        Some("return") if cursor.eat("next") => Step::ReturnNext(optional_value(cursor)?),
        Some("return") => Step::Return(optional_value(cursor)?),
        Some("raise") => Step::Raise(raise(cursor)?),
        Some("assert") => {
            let condition = value(cursor, &[","])?;
            Step::Assert { condition, message: cursor.eat(",").then(|| value(cursor, &[])).transpose()? }
        }
        Some("get") => diagnostics(cursor)?,
        Some("perform") => Step::Perform(parse_select_list(cursor.text_until(&[]))?),
        Some(_) => Step::Nothing,
        None if cursor.at("lock") || cursor.at("notify") => match parse_statement(cursor.text_until(&[]))? {
            Statement::Lock(condition) | Statement::Notify(condition) => Step::Assert { condition, message: None },
            _ => return Err(cursor.unexpected()),
        },
        None => run(cursor)?,
    })
}

fn assignment(cursor: &mut Cursor) -> Checked<Step> {
    let target = cursor.name()?;
    let mut index = None;
    if cursor.eat("[") {
        index = Some(parse_expression(cursor.text_until(&["]"]))?);
        cursor.expect("]")?;
    }
    if !eat_assignment(cursor) {
        return Err(cursor.unexpected());
    }
    Ok(Step::Assign { target, index, value: value(cursor, &[])? })
}

fn conditional(cursor: &mut Cursor, depth: usize) -> Checked<Step> {
    let mut arms = Vec::new();
    while arms.is_empty() || cursor.eat_any(&["elsif", "elseif"]).is_some() {
        let condition = value(cursor, &["then"])?;
        cursor.expect("then")?;
        arms.push((vec![condition], steps(cursor, depth)?));
    }
    let otherwise = if cursor.eat("else") { steps(cursor, depth)? } else { vec![] };
    cursor.expect("end if")?;
    Ok(Step::If { operand: None, arms, otherwise: Some(otherwise) })
}

fn case(cursor: &mut Cursor, depth: usize) -> Checked<Step> {
    let operand = (!cursor.at("when")).then(|| value(cursor, &["when"])).transpose()?;
    let mut arms = Vec::new();
    while cursor.eat("when") {
        let choices = match operand {
            Some(_) => cursor.list(|cursor| value(cursor, &[",", "then"]))?,
            None => vec![value(cursor, &["then"])?],
        };
        cursor.expect("then")?;
        arms.push((choices, steps(cursor, depth)?));
    }
    let otherwise = cursor.eat("else").then(|| steps(cursor, depth)).transpose()?;
    cursor.expect("end case")?;
    Ok(Step::If { operand, arms, otherwise })
}

fn loop_head(cursor: &mut Cursor) -> Checked<Option<LoopHead>> {
    if cursor.at("loop") {
        return Ok(Some(LoopHead::While(Expr::Boolean(true))));
    }
    Ok(Some(match cursor.eat_any(&["while", "foreach", "for"]) {
        None => return Ok(None),
        Some("while") => LoopHead::While(value(cursor, &["loop"])?),
        Some("foreach") => {
            let target = cursor.name()?;
            cursor.refuse_any(&["slice"], "Arrays have one dimension.")?;
            cursor.expect("in array")?;
            LoopHead::Elements { target, array: value(cursor, &["loop"])? }
        }
        Some(_) => {
            let targets = cursor.list(Cursor::name)?;
            cursor.expect("in")?;
            if cursor.eat("execute") {
                return Ok(Some(LoopHead::Executed { targets, command: command(cursor, "loop")?.0 }));
            }
            let reverse = cursor.eat("reverse");
            let text = cursor.text_until(&["..", "loop"]);
            if !reverse && cursor.at("loop") {
                return Ok(Some(LoopHead::Rows { targets, statement: parse_data(text)? }));
            }
            cursor.expect("..")?;
            let Ok([Name { qualifier: None, name: variable }]) = <[Name; 1]>::try_from(targets) else {
                return Err(syntax_error("integer FOR loop must have only one target variable"));
            };
            let (from, to) = (as_value(cursor, text)?, value(cursor, &["by", "loop"])?);
            let by = cursor.eat("by").then(|| value(cursor, &["loop"])).transpose()?;
            LoopHead::Integers { variable, reverse, from, to, by }
        }
    }))
}

/// An SQL statement, which may have an `INTO` clause anywhere.
fn run(cursor: &mut Cursor) -> Checked<Step> {
    let mut text = cursor.text_until(&["into"]).to_owned();
    // Right after the verb, the word is the statement's own.
    while ["insert", "merge"].iter().any(|verb| cursor.is_after(verb)) && cursor.eat("into") {
        text.extend([" INTO ", cursor.text_until(&["into"])]);
    }
    let mut into = None;
    if cursor.eat("into") {
        let strict = cursor.eat("strict");
        into = Some(Destination { targets: cursor.list(Cursor::name)?, strict });
    }
    text.extend([" ", cursor.text_until(&[])]);

    Ok(match super::lower::parse_once(&text)? {
        Statement::Data(statement) => Step::Run { statement, into },
        Statement::Call(call) if into.is_none() => Step::Call(call),
        other => {
            let sees_variables = matches!(other, Statement::CreateFrom { .. });
            Step::Execute { command: Command { text: Expr::String(text), arguments: vec![], sees_variables }, into }
        }
    })
}

fn diagnostics(cursor: &mut Cursor) -> Checked<Step> {
    let is_stacked = cursor.eat_any(&["stacked", "current"]) == Some("stacked");
    cursor.expect("diagnostics")?;
    cursor
        .list(|cursor| {
            let target = cursor.name()?;
            if !eat_assignment(cursor) {
                return Err(cursor.unexpected());
            }
            cursor.refuse_any(&["pg_context", "schema_name", "pg_datatype_name"], "Leave it out.")?;
            let item = match is_stacked {
                true => Diagnostic::CAUGHT.iter().position(|item| cursor.eat(item)).map(Diagnostic::Caught),
                false => cursor.eat("row_count").then_some(Diagnostic::RowCount),
            };
            Ok((target, item.ok_or_else(|| cursor.unexpected())?))
        })
        .map(Step::Diagnostics)
}

fn raise(cursor: &mut Cursor) -> Checked<Raise> {
    let level = match cursor.eat_any(&["debug", "log", "info", "notice", "warning", "exception"]) {
        Some("debug" | "log") => Level::Unseen,
        Some("info") => Level::Notice(Severity::Info),
        Some("notice") => Level::Notice(Severity::Notice),
        Some("warning") => Level::Notice(Severity::Warning),
        _ => Level::Exception,
    };
    let mut raise = Raise { level, ..Raise::default() };
    if let Some(format) = cursor.string() {
        raise.format = format_parts(&format);
        while cursor.eat(",") {
            raise.arguments.push(value(cursor, &[",", "using"])?);
        }
        if raise.arguments.len() + 1 != raise.format.len() {
            return Err(syntax_error("the number of parameters specified for RAISE does not match its format"));
        }
    } else if cursor.eat("sqlstate") {
        raise.code = Some(Expr::String(cursor.string().ok_or_else(|| cursor.unexpected())?));
    } else if !cursor.at("using") {
        raise.code = Some(Expr::String(cursor.identifier()?));
    }
    if cursor.eat("using") {
        cursor.list(|cursor| {
            cursor.refuse_any(&["datatype", "schema"], "Use DETAIL.")?;
            let option =
                match cursor.eat_any(&["errcode", "message", "detail", "hint", "table", "column", "constraint"]) {
                    Some("table") => &mut raise.names[0],
                    Some("column") => &mut raise.names[1],
                    Some("constraint") => &mut raise.names[2],
                    Some("errcode") => &mut raise.code,
                    Some("message") if raise.format.is_empty() => &mut raise.message,
                    Some("detail") => &mut raise.detail,
                    Some("hint") => &mut raise.hint,
                    _ => return Err(cursor.unexpected()),
                };
            if option.is_some() || !eat_assignment(cursor) {
                return Err(cursor.unexpected());
            }
            *option = Some(value(cursor, &[","])?);
            Ok(())
        })?;
    }
    Ok(raise)
}

fn format_parts(format: &str) -> Vec<String> {
    let (mut parts, mut part) = (Vec::new(), String::new());
    let mut characters = format.chars().peekable();
    while let Some(character) = characters.next() {
        if character == '%' && characters.next_if_eq(&'%').is_none() {
            parts.push(std::mem::take(&mut part));
        } else {
            part.push(character);
        }
    }
    parts.push(part);
    parts
}

fn eat_assignment(cursor: &mut Cursor) -> bool {
    cursor.eat(":=") || cursor.eat("=")
}

fn optional_value(cursor: &mut Cursor) -> Checked<Option<Expr>> {
    (!cursor.at(";")).then(|| value(cursor, &[])).transpose()
}

/// An expression up to one of the tokens `ends`.
fn value(cursor: &mut Cursor, ends: &[&str]) -> Checked<Expr> {
    let text = cursor.text_until(ends);
    as_value(cursor, text)
}

/// An expression in PL/pgSQL is all that may follow `SELECT`, as in `total := count(*) FROM slots`.
fn as_value(cursor: &Cursor, text: &str) -> Checked<Expr> {
    if text.is_empty() {
        return Err(cursor.unexpected());
    }
    lone_expression(parse_select_list(text)?).or_else(|select| match select.items.len() {
        1 => Ok(Expr::Scalar(select)),
        _ => Err(syntax_error("an expression must return one column")),
    })
}
