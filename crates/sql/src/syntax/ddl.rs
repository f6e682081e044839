//! `CREATE`, `DROP` and `DO`. Only what is supported is read, so no clause can be ignored.

use sqlparser::tokenizer::Token;

use super::alter::{create_index, unique};
use super::cursor::{Cursor, is_word};
use super::refused;
use super::schema_tree::{Argument, ColumnDefinition, CreateFunction, CreateTable, IndexKind, Schema};
use super::session::plain_value;
use super::statement::expression;
use super::tree::TypeName;
use crate::catalog::Check;
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};

pub const CONSTRAINTS_HINT: &str = "A table may have PRIMARY KEY, UNIQUE, NOT NULL, DEFAULT and CHECK.";
pub const OTHER_CONSTRAINTS: &[&str] = &[
    "nulls",
    "with",
    "using index",
    "references",
    "foreign key",
    "generated",
    "collate",
    "deferrable",
    "initially",
    "include",
    "no inherit",
];
pub const COLUMNS_MAX: usize = 1600;

/// What follows the word `CREATE`.
pub fn create(cursor: &mut Cursor) -> Checked<Schema> {
    let or_replace = cursor.eat("or replace");
    if cursor.eat("function") {
        function(cursor, or_replace).map(Schema::CreateFunction)
    } else if !or_replace && cursor.eat("table") {
        table(cursor).map(Schema::CreateTable)
    } else if !or_replace && let Some(words) = cursor.eat_any(&["index", "unique index"]) {
        create_index(cursor, if words == "index" { IndexKind::Plain } else { IndexKind::Unique })
    } else {
        Err(refused::object(cursor, "CREATE"))
    }
}

/// What follows the word `DROP`.
pub fn drop(cursor: &mut Cursor) -> Checked<Schema> {
    let Some(object) = cursor.eat_any(&["table", "function", "index concurrently", "index"]) else {
        return Err(refused::object(cursor, "DROP"));
    };
    let if_exists = cursor.eat("if exists");
    let cascade = |cursor: &mut Cursor| cursor.eat_any(&["cascade", "restrict"]) == Some("cascade");
    Ok(if object == "table" {
        Schema::DropTables { names: cursor.list(Cursor::name)?, if_exists, cascade: cascade(cursor) }
    } else if object != "function" {
        let names = cursor.list(Cursor::name)?;
        // Nothing can depend on an index.
        cascade(cursor);
        Schema::DropIndexes { names, if_exists }
    } else {
        let functions = cursor.list(|cursor| {
            let name = cursor.name()?;
            let arguments = (cursor.peek(0) == &Token::LParen).then(|| cursor.bracketed(argument)).transpose()?;
            let inputs =
                |all: Vec<Argument>| all.into_iter().filter(|one| one.input).map(|one| one.type_name).collect();
            Ok((name, arguments.map(inputs)))
        })?;
        Schema::DropFunctions { functions, if_exists, cascade: cascade(cursor) }
    })
}

/// What follows the word `DO`.
pub fn anonymous_block(cursor: &mut Cursor) -> Checked<String> {
    let language = |cursor: &mut Cursor| match cursor.eat("language") && plain_value(cursor)? != "plpgsql" {
        true => Err(unsupported("DO in this language", "Use plpgsql.")),
        false => Ok(()),
    };
    language(cursor)?;
    let body = cursor.string().ok_or_else(|| cursor.unexpected())?;
    language(cursor)?;
    Ok(body)
}

fn table(cursor: &mut Cursor) -> Checked<CreateTable> {
    let if_not_exists = cursor.eat("if not exists");
    let name = cursor.name()?;
    let mut table = CreateTable { if_not_exists, ..CreateTable::empty(name) };
    cursor.refuse_any(&["as", "of", "partition"], "List the columns.")?;
    cursor.bracketed(|cursor| {
        if table.columns.len().max(table.checks.len()) >= COLUMNS_MAX {
            let message = format!("tables can have at most {COLUMNS_MAX} columns or constraints");
            return Err(fail(sqlstate::TOO_MANY_COLUMNS, message));
        }
        let name = cursor.eat("constraint").then(|| cursor.identifier()).transpose()?;
        cursor.refuse_any(&["foreign key", "exclude using", "like"], CONSTRAINTS_HINT)?;
        if cursor.eat("primary key") {
            table.primary_keys.push((name, cursor.bracketed(Cursor::identifier)?));
        } else if cursor.eat("unique") {
            table.uniques.push(unique(cursor, name, None)?);
        } else if cursor.eat("check") {
            table.checks.push(check(cursor, name)?);
        } else if name.is_some() {
            return Err(cursor.unexpected());
        } else {
            column(cursor, &mut table)?;
        }
        cursor.refuse_any(OTHER_CONSTRAINTS, CONSTRAINTS_HINT)
    })?;
    cursor.refuse_any(&["inherits", "partition", "using", "with", "without", "on", "tablespace"], "Leave it out.")?;
    Ok(table)
}

pub fn column(cursor: &mut Cursor, table: &mut CreateTable) -> Checked<()> {
    let name = cursor.identifier()?;
    let mut column = ColumnDefinition { name, type_name: cursor.type_name()?, not_null: false, default: None };
    let mut nullable = false;
    loop {
        let name = cursor.eat("constraint").then(|| cursor.identifier()).transpose()?;
        match cursor.eat_any(&["not null", "null", "primary key", "unique", "check", "default"]) {
            Some("not null") => column.not_null = true,
            Some("null") => nullable = true,
            Some("primary key") => table.primary_keys.push((name, vec![column.name.clone()])),
            Some("unique") => table.uniques.push(unique(cursor, name, Some(&column.name))?),
            Some("check") if table.checks.len() < COLUMNS_MAX => table.checks.push(check(cursor, name)?),
            Some("default") if column.default.is_none() => column.default = Some(default(cursor)?),
            Some(_) => return Err(syntax_error(format!("too many constraints on column \"{}\"", column.name))),
            None => break,
        }
    }
    if nullable && column.not_null {
        return Err(syntax_error(format!("conflicting NULL/NOT NULL declarations for column \"{}\"", column.name)));
    }
    table.columns.push(column);
    Ok(())
}

pub fn check(cursor: &mut Cursor, name: Option<String>) -> Checked<Check> {
    cursor.expect_token(Token::LParen)?;
    let source = cursor.source_of(expression)?.to_owned();
    cursor.expect_token(Token::RParen)?;
    Ok(Check { name: name.unwrap_or_default(), source })
}

/// An expression that ends before the next constraint, which the expression parser might take for more of it.
pub fn default(cursor: &mut Cursor) -> Checked<String> {
    let next = ["not", "null", "check", "primary", "constraint", "default", "unique", "references", "collate"];
    let ends =
        |token: &Token| matches!(token, Token::Comma | Token::RParen) || next.iter().any(|word| is_word(token, word));
    let read = |cursor: &mut Cursor| {
        let mut tokens = if cursor.at("null") { vec![cursor.take()] } else { vec![] };
        tokens.extend(cursor.tokens_until(ends));
        cursor.read_part(tokens, expression)
    };
    Ok(cursor.source_of(read)?.to_owned())
}

fn function(cursor: &mut Cursor, or_replace: bool) -> Checked<CreateFunction> {
    let name = cursor.name()?;
    let mut arguments = cursor.bracketed(argument)?;
    let (mut returns, mut returns_set) = (None, false);
    if cursor.eat("returns table") {
        returns_set = true;
        arguments.extend(cursor.bracketed(|cursor| {
            let name = Some(cursor.identifier()?);
            Ok(Argument { name, type_name: cursor.type_name()?, input: false, output: true, default: None })
        })?);
    } else if !cursor.at("returns null") && cursor.eat("returns") {
        returns_set = cursor.eat("setof");
        returns = Some(argument_type(cursor)?);
    }
    let (mut language, mut body, mut strict, mut volatile) = (None, None, false, true);
    let mut checks_body = true;
    while !cursor.at_end() && cursor.peek(0) != &Token::SemiColon {
        if cursor.eat("set check_function_bodies") {
            if !(cursor.eat("to") || cursor.eat_token(Token::Eq)) || cursor.eat_any(&["off", "false"]).is_none() {
                return Err(unsupported("this value for check_function_bodies", "Write off, or leave the clause out."));
            }
            checks_body = false;
            continue;
        }
        cursor.refuse_any(&["set", "window", "transform", "support", "security definer"], "Leave it out.")?;
        cursor.refuse_any(&["return", "begin atomic"], "Give the body as a string, after AS.")?;
        if body.is_none() && cursor.eat("as") {
            body = Some(cursor.string().ok_or_else(|| cursor.unexpected())?);
        } else if language.is_none() && cursor.eat("language") {
            language = Some(plain_value(cursor)?);
        } else if let Some(word) = cursor.eat_any(&["immutable", "stable", "volatile"]) {
            volatile = word == "volatile";
        } else if cursor.eat_any(&["strict", "returns null on null input"]).is_some() {
            strict = true;
        } else if cursor.eat_any(&["cost", "rows", "parallel"]).is_some() {
            // Advice to a planner, with no bearing on any answer.
            plain_value(cursor)?;
        } else if cursor.eat_any(&["called on null input", "security invoker", "leakproof", "not leakproof"]).is_none()
        {
            return Err(cursor.unexpected());
        }
    }
    let language = language.ok_or_else(|| fail(sqlstate::INVALID_FUNCTION_DEFINITION, "no language specified"))?;
    let body = body.ok_or_else(|| fail(sqlstate::INVALID_FUNCTION_DEFINITION, "no function body specified"))?;
    Ok(CreateFunction {
        name,
        or_replace,
        arguments,
        returns,
        returns_set,
        language,
        strict,
        volatile,
        body,
        checks_body,
    })
}

fn argument(cursor: &mut Cursor) -> Checked<Argument> {
    cursor.refuse_any(&["variadic"], "Pass an array.")?;
    let modes = ["inout", "in out", "in", "out"];
    let mut mode = cursor.eat_any(&modes);
    let two_words = ["double precision", "character varying", "timestamp with", "timestamp without"];
    let named = matches!(cursor.peek(1), Token::Word(_))
        && !is_word(cursor.peek(1), "default")
        && !two_words.iter().any(|words| cursor.at(words));
    let name = named.then(|| cursor.identifier()).transpose()?;
    mode = mode.or_else(|| cursor.eat_any(&modes));
    let type_name = argument_type(cursor)?;
    let has_default = cursor.eat("default") || cursor.eat_token(Token::Eq);
    let default = has_default.then(|| cursor.source_of(expression)).transpose()?.map(str::to_owned);
    Ok(Argument { name, type_name, input: mode != Some("out"), output: !matches!(mode, None | Some("in")), default })
}

fn argument_type(cursor: &mut Cursor) -> Checked<TypeName> {
    let type_name = cursor.type_name()?;
    if cursor.peek(0) == &Token::Mod {
        return Err(unsupported("%TYPE in a function's signature", "Name the type."));
    }
    Ok(type_name)
}
