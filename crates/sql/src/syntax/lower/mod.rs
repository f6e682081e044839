//! Lowers PostgreSQL's raw parse tree to ours, and refuses with `0A000` whatever we do not handle.
//!
//! Each file lowers one family of nodes, in an `impl Lowering` of its own. To support something new:
//!
//! 1. Add it to our tree, and add an arm for its node: in `statement` for what the engine runs, in `session` for what a
//!    session runs (with its first word in `split.rs`), in `expression` or `call` for an expression.
//! 2. Name every field of the node in a pattern, and refuse those that are set and that you do not handle. A field
//!    that is skipped with `..` would be ignored silently, so skip only what the grammar never sets.
//! 3. Read literals through [`Lowering::expr`] or [`Lowering::constant`], and go [`Lowering::deeper`] before recursing.
//!
//! `gram.y` in PostgreSQL's sources says which nodes each form becomes.

mod alter;
mod call;
mod copy;
mod derived;
mod expression;
mod function;
mod grant;
mod grouping;
mod index;
mod join;
mod merge;
mod names;
mod objects;
mod publication;
mod query;
mod refused;
mod role;
mod sequence;
mod session;
mod source;
mod statement;
mod table;
mod trigger;
mod upkeep;
mod user_type;
mod window;
mod write;

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};

pub use names::{NAME_BYTES_MAX, qualified, qualified_column};
use pg_query::protobuf as pg;
use pg_query::{Node, NodeEnum};
pub use table::COLUMNS_MAX;

use super::parser::{self, Grammar};
use super::shape::{self, Literals};
use super::tree::{Data, Expr, Item, Select, Statement};
use super::{DEPTH_MAX, LongInsert};
use crate::command::Command;
use crate::error::{Checked, SqlError, syntax_error, too_complex, unsupported};

/// The text that is being lowered, and how deep the tree has become.
#[derive(Clone, Copy)]
struct Lowering<'text> {
    text: &'text str,
    literals: &'text Literals<'text>,
    depth: usize,
    /// Where each bare name has stood in a `FROM` so far.
    tables: &'text RefCell<BTreeMap<String, BTreeSet<i32>>>,
}

/// The nodes of one kind in a list of the parser's, as in `each!(with.ctes, CommonTableExpr)`.
macro_rules! each {
    ($list:expr, $kind:ident) => {
        $list.iter().map(|node| match &node.node {
            Some(pg_query::NodeEnum::$kind(inner)) => Ok(inner),
            _ => Err($crate::syntax::lower::unexpected(node)),
        })
    };
}
use each;

pub fn parse_statement(text: &str) -> Checked<Statement> {
    let text = publication::without_transaction_id(text);
    LongInsert::of(text).map_or_else(|| parse_whole(text), |insert| insert.parse())
}

pub fn parse_whole(text: &str) -> Checked<Statement> {
    shape::with_tree(text, |tree, literals| {
        Lowering { text, literals, depth: 0, tables: &RefCell::default() }.statement(tree)
    })
}

/// A statement on rows, as in a function.
pub fn parse_data(text: &str) -> Checked<Data> {
    lower_once(text, Grammar::Statement, |lowering, tree| lowering.data(tree))
}

/// One in a function, which is not worth a place among the known shapes.
pub fn parse_once(text: &str) -> Checked<Statement> {
    lower_once(text, Grammar::Statement, |lowering, tree| match tree {
        NodeEnum::CopyStmt(_) | NodeEnum::ExplainStmt(_) => Err(refused::statement(text)),
        _ => lowering.statement(tree),
    })
}

/// A statement that a session may run by itself.
pub fn parse_command(text: &str) -> Checked<Command> {
    shape::with_tree(text, |tree, literals| {
        Lowering { text, literals, depth: 0, tables: &RefCell::default() }.command(tree)
    })
}

/// All that may follow `SELECT`, which is what PL/pgSQL takes for an expression.
pub fn parse_select_list(text: &str) -> Checked<Box<Select>> {
    lower_once(text, Grammar::Expression, |lowering, tree| lowering.query(tree))
}

pub fn parse_expression(text: &str) -> Checked<Expr> {
    lone_expression(parse_select_list(text)?).map_err(|_| syntax_error("syntax error: not an expression"))
}

pub fn parse_type_name(text: &str) -> Checked<super::tree::TypeName> {
    match lone_expression(lower_once(text, Grammar::TypeName, |lowering, tree| lowering.query(tree))?) {
        Ok(Expr::Cast(operand, to)) if *operand == Expr::Null => Ok(to),
        _ => Err(syntax_error(format!("invalid type name \"{text:.100}\""))),
    }
}

/// The expression in `SELECT expression`. Any other query is given back.
pub fn lone_expression(mut select: Box<Select>) -> Result<Expr, Box<Select>> {
    let mut items = std::mem::take(&mut select.items);
    if let [Item::One { expr, .. }] = &mut items[..]
        && *select == Select::default()
    {
        return Ok(std::mem::replace(expr, Expr::Null));
    }
    select.items = items;
    Err(select)
}

fn lower_once<T>(text: &str, grammar: Grammar, lower: impl FnOnce(Lowering, &NodeEnum) -> Checked<T>) -> Checked<T> {
    parser::parse(text, grammar, |tree| {
        lower(Lowering { text, literals: &Literals::none(), depth: 0, tables: &RefCell::default() }, &tree)
    })
}

impl Lowering<'_> {
    fn deeper(self, levels: usize) -> Checked<Self> {
        if self.depth + levels > DEPTH_MAX {
            Err(too_complex())
        } else {
            Ok(Self { depth: self.depth + levels, ..self })
        }
    }

    /// The value of an option or a setting, which is a string, a word or a number. An option without one is "true".
    fn plain_value(self, node: Option<&Node>) -> Checked<String> {
        let Some(node) = node else { return Ok("true".to_owned()) };
        Ok(match inner(node)? {
            NodeEnum::String(pg::String { sval: text }) | NodeEnum::Float(pg::Float { fval: text }) => text.clone(),
            NodeEnum::Integer(number) => number.ival.to_string(),
            NodeEnum::Boolean(truth) => truth.boolval.to_string(),
            NodeEnum::AConst(constant) => match self.constant(constant)? {
                Expr::String(text) | Expr::Number(text) => text,
                Expr::Boolean(truth) => truth.to_string(),
                _ => return Err(unexpected(node)),
            },
            _ => return Err(unsupported("this form of value", "Write a string, a word or a number.")),
        })
    }
}

fn inner(node: &Node) -> Checked<&NodeEnum> {
    node.node.as_ref().ok_or_else(|| unexpected(node))
}

/// A field that the grammar always sets.
fn required<T>(field: &Option<T>) -> Checked<&T> {
    field.as_ref().ok_or_else(|| unsupported("this form of the statement", "Leave out its unusual clauses."))
}

/// The items of a node that is a list.
fn items(node: &Node) -> Checked<&[Node]> {
    match inner(node)? {
        NodeEnum::List(list) => Ok(&list.items),
        _ => Err(unexpected(node)),
    }
}

/// Refuses the first of the `clauses` that is present.
fn refuse(clauses: &[(bool, &str)], hint: &str) -> Checked<()> {
    clauses.iter().find(|(is_present, _)| *is_present).map_or(Ok(()), |(_, clause)| Err(unsupported(clause, hint)))
}

#[cold]
fn unexpected(node: &Node) -> SqlError {
    refused::node(node.node.as_ref())
}
