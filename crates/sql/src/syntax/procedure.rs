//! The grammar of PL/pgSQL. As in PostgreSQL, it cuts out the SQL inside a step and hands that to the SQL parser.

use sqlparser::tokenizer::{Token, TokenWithSpan};

use super::cursor::{Cursor, is_word};
use super::procedure_tree::{Block, Declaration, Declared, Destination, Level, LoopHead, Raise, Step};
use super::statement::{data, expression};
use super::tokens::RANGE;
use super::tree::{Data, Expr, Item, Name};
use crate::Severity;
use crate::error::{Checked, syntax_error, too_complex, unsupported};
use crate::stack;

const NESTING_MAX: usize = 64;

pub fn parse_block(source: &str) -> Checked<Block> {
    Cursor::read(source, |cursor| {
        let label = label(cursor)?;
        block(cursor, label, 0)
    })
}

fn label(cursor: &mut Cursor) -> Checked<Option<String>> {
    if !cursor.eat_token(Token::ShiftLeft) {
        return Ok(None);
    }
    let label = cursor.identifier()?;
    cursor.expect_token(Token::ShiftRight)?;
    Ok(Some(label))
}

fn end_label(cursor: &mut Cursor, label: &Option<String>) -> Checked<()> {
    if matches!(cursor.peek(0), Token::Word(_)) && Some(cursor.identifier()?) != *label {
        return Err(syntax_error("end label differs from the block's label"));
    }
    Ok(())
}

fn block(cursor: &mut Cursor, label: Option<String>, depth: usize) -> Checked<Block> {
    if cursor.peek(0) == &Token::Sharp {
        return Err(unsupported("a # option", "Give variables and columns different names."));
    }
    let mut declarations = Vec::new();
    while cursor.eat("declare") {
        while !cursor.at("begin") && !cursor.at("declare") {
            declarations.push(declaration(cursor)?);
            cursor.expect_token(Token::SemiColon)?;
        }
    }
    cursor.expect("begin")?;
    let body = steps(cursor, depth)?;
    cursor.refuse_any(&["exception"], "Test for the condition first, or use ON CONFLICT.")?;
    cursor.expect("end")?;
    end_label(cursor, &label)?;
    Ok(Block { label, declarations, body })
}

fn declaration(cursor: &mut Cursor) -> Checked<Declaration> {
    let name = cursor.identifier()?;
    cursor.refuse_any(&["cursor", "scroll", "no scroll", "refcursor"], "Use FOR over the query.")?;
    let constant = cursor.eat("constant");
    let copies_type =
        cursor.peek(1) == &Token::Mod || cursor.peek(1) == &Token::Period && cursor.peek(3) == &Token::Mod;
    let kind = if cursor.eat("alias for") {
        Declared::Alias(value(cursor, &[])?)
    } else if cursor.eat("record") {
        Declared::Record
    } else if copies_type {
        let source = cursor.name()?;
        cursor.take();
        match cursor.eat_any(&["type", "rowtype"]).ok_or_else(|| cursor.unexpected())? {
            "type" => Declared::TypeOf(source),
            _ => Declared::RowOf(source),
        }
    } else {
        Declared::Type(cursor.type_name()?)
    };
    let not_null = cursor.eat("not null");
    let initial = (cursor.eat("default") || eat_assignment(cursor)).then(|| value(cursor, &[])).transpose()?;
    Ok(Declaration { name, kind, constant, not_null, initial })
}

fn steps(cursor: &mut Cursor, depth: usize) -> Checked<Vec<Step>> {
    if depth == NESTING_MAX {
        return Err(too_complex());
    }
    let mut steps = Vec::new();
    while !["end", "else", "elsif", "elseif", "when", "exception"].iter().any(|word| cursor.at(word)) {
        steps.push(stack::with_stack(|| step(cursor, depth + 1))?);
        cursor.expect_token(Token::SemiColon)?;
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
    if matches!(cursor.peek(1), Token::Assignment | Token::Eq | Token::Period | Token::LBracket) {
        return assignment(cursor);
    }
    cursor.refuse_any(&["open", "get stacked", "return query execute"], "Use FOR over a fixed query.")?;
    let keywords = ["if", "case", "exit", "continue", "return", "raise", "assert", "get", "perform", "null"];
    Ok(match cursor.eat_any(&keywords) {
        Some("if") => conditional(cursor, depth)?,
        Some("case") => case(cursor, depth)?,
        Some(word @ ("exit" | "continue")) => {
            let labelled = !cursor.at("when") && matches!(cursor.peek(0), Token::Word(_));
            let label = labelled.then(|| cursor.identifier()).transpose()?;
            let condition = cursor.eat("when").then(|| value(cursor, &[])).transpose()?;
            Step::Leave { again: word == "continue", label, condition }
        }
        Some("return") if cursor.eat("query") => Step::ReturnQuery(statement(cursor, &[])?),
        Some("return") if cursor.eat("next") => Step::ReturnNext(optional_value(cursor)?),
        Some("return") => Step::Return(optional_value(cursor)?),
        Some("raise") => Step::Raise(raise(cursor)?),
        Some("assert") => {
            let condition = item(cursor, &[])?;
            Step::Assert { condition, message: cursor.eat_token(Token::Comma).then(|| value(cursor, &[])).transpose()? }
        }
        Some("get") => row_count(cursor)?,
        Some("perform") => {
            let tokens = cursor.tokens_until(|_| false);
            Step::Perform(as_select(cursor, tokens)?)
        }
        Some(_) => Step::Nothing,
        None => run(cursor)?,
    })
}

fn assignment(cursor: &mut Cursor) -> Checked<Step> {
    let target = cursor.name()?;
    let mut index = None;
    if cursor.eat_token(Token::LBracket) {
        index = Some(expression(cursor)?);
        cursor.expect_token(Token::RBracket)?;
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
            Some(_) => cursor.list(|cursor| item(cursor, &["then"]))?,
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
            let reverse = cursor.eat("reverse");
            let tokens = cursor.tokens_until(|token| token == &RANGE || is_word(token, "loop"));
            if !reverse && cursor.at("loop") {
                return Ok(Some(LoopHead::Rows { targets, statement: cursor.read_part(tokens, data)? }));
            }
            cursor.expect_token(RANGE)?;
            let Ok([Name { qualifier: None, name: variable }]) = <[Name; 1]>::try_from(targets) else {
                return Err(syntax_error("integer FOR loop must have only one target variable"));
            };
            let (from, to) = (as_value(cursor, tokens)?, value(cursor, &["by", "loop"])?);
            let by = cursor.eat("by").then(|| value(cursor, &["loop"])).transpose()?;
            LoopHead::Integers { variable, reverse, from, to, by }
        }
    }))
}

/// An SQL statement, which may have an `INTO` clause anywhere.
fn run(cursor: &mut Cursor) -> Checked<Step> {
    let is_into = |token: &Token| is_word(token, "into");
    let mut tokens = cursor.tokens_until(is_into);
    // Right after the verb, the word is the statement's own.
    if cursor.at("into")
        && tokens.last().is_some_and(|verb| ["insert", "merge"].iter().any(|word| is_word(&verb.token, word)))
    {
        tokens.push(cursor.take());
        tokens.extend(cursor.tokens_until(is_into));
    }
    let mut into = None;
    if cursor.eat("into") {
        let strict = cursor.eat("strict");
        into = Some(Destination { targets: cursor.list(Cursor::name)?, strict });
    }
    tokens.extend(cursor.tokens_until(|_| false));
    Ok(Step::Run { statement: cursor.read_part(tokens, data)?, into })
}

fn row_count(cursor: &mut Cursor) -> Checked<Step> {
    cursor.eat("current");
    cursor.expect("diagnostics")?;
    let target = cursor.name()?;
    if !eat_assignment(cursor) || !cursor.eat("row_count") || cursor.peek(0) == &Token::Comma {
        return Err(unsupported("this form of GET DIAGNOSTICS", "Write GET DIAGNOSTICS variable = ROW_COUNT."));
    }
    Ok(Step::RowCount(target))
}

fn raise(cursor: &mut Cursor) -> Checked<Raise> {
    if cursor.peek(0) == &Token::SemiColon {
        return Err(unsupported("RAISE without parameters", "Give it a message."));
    }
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
        while cursor.eat_token(Token::Comma) {
            raise.arguments.push(item(cursor, &["using"])?);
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
            cursor.refuse_any(&["column", "constraint", "datatype", "table", "schema"], "Use DETAIL.")?;
            let option = match cursor.eat_any(&["errcode", "message", "detail", "hint"]) {
                Some("errcode") => &mut raise.code,
                Some("message") if raise.format.is_empty() => &mut raise.message,
                Some("detail") => &mut raise.detail,
                Some("hint") => &mut raise.hint,
                _ => return Err(cursor.unexpected()),
            };
            if option.is_some() || !eat_assignment(cursor) {
                return Err(cursor.unexpected());
            }
            *option = Some(item(cursor, &[])?);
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
    cursor.eat_token(Token::Assignment) || cursor.eat_token(Token::Eq)
}

fn statement(cursor: &mut Cursor, ends: &[&str]) -> Checked<Data> {
    let tokens = cursor.tokens_until(|token| ends.iter().any(|word| is_word(token, word)));
    cursor.read_part(tokens, data)
}

fn optional_value(cursor: &mut Cursor) -> Checked<Option<Expr>> {
    (cursor.peek(0) != &Token::SemiColon).then(|| value(cursor, &[])).transpose()
}

/// An expression up to one of the words `ends`.
fn value(cursor: &mut Cursor, ends: &[&str]) -> Checked<Expr> {
    let tokens = cursor.tokens_until(|token| ends.iter().any(|word| is_word(token, word)));
    as_value(cursor, tokens)
}

/// An expression up to a comma, or to one of the words `ends`.
fn item(cursor: &mut Cursor, ends: &[&str]) -> Checked<Expr> {
    let tokens = cursor.tokens_until(|token| token == &Token::Comma || ends.iter().any(|word| is_word(token, word)));
    as_value(cursor, tokens)
}

/// An expression in PL/pgSQL is all that may follow `SELECT`, as in `total := count(*) FROM slots`.
fn as_value(cursor: &Cursor, tokens: Vec<TokenWithSpan>) -> Checked<Expr> {
    if tokens.is_empty() {
        return Err(cursor.unexpected());
    }
    let mut select = as_select(cursor, tokens)?;
    let items = std::mem::take(&mut select.items);
    match <[Item; 1]>::try_from(items) {
        Ok([Item::One { expr, .. }]) if *select == Default::default() => Ok(expr),
        Ok(item) => {
            select.items = item.into();
            Ok(Expr::Scalar(select))
        }
        Err(_) => Err(syntax_error("an expression must return one column")),
    }
}

fn as_select(cursor: &Cursor, mut tokens: Vec<TokenWithSpan>) -> Checked<Box<super::tree::Select>> {
    tokens.insert(0, TokenWithSpan::wrap(Token::make_keyword("SELECT")));
    match cursor.read_part(tokens, data)? {
        Data::Select(select) => Ok(select),
        _ => Err(syntax_error("syntax error: not a query")),
    }
}
