//! Tells statements apart, and lowers those that write.

use sqlparser::ast;
use sqlparser::parser::Parser;
use sqlparser::tokenizer::Token;

use super::cursor::{Cursor, is_word};
use super::expression::{Lowering, refuse_foreign};
use super::names::{identifier, name};
use super::session::plain_value;
use super::tree::{Arbiter, Change, Data, Delete, Expr, From, Insert, InsertRows, OnConflict, Source, Statement};
use super::tree::{Target, Update};
use super::{alter, copy, ddl, refused};
use crate::error::{Checked, fail, sqlstate, syntax_error, unsupported};

pub fn parse_statement(text: &str) -> Checked<Statement> {
    super::LongInsert::of(text).map_or_else(|| parse_whole(text), |insert| insert.parse())
}

pub(super) fn parse_whole(text: &str) -> Checked<Statement> {
    Cursor::read(text, |cursor| {
        if let Some(statement) = crate::role::parse(cursor)? {
            Ok(Statement::Role(statement))
        } else if cursor.eat("create") {
            ddl::create(cursor).map(Statement::Schema)
        } else if cursor.eat("drop") {
            ddl::drop(cursor).map(Statement::Schema)
        } else if cursor.eat("alter") {
            alter::alter(cursor).map(Statement::Schema)
        } else if cursor.eat("explain") {
            explain(cursor).map(Statement::Explain)
        } else if cursor.eat("do") {
            ddl::anonymous_block(cursor).map(Statement::Do)
        } else if cursor.eat("copy") {
            Ok(Statement::Data(Data::Insert(Box::new(copy::insert(cursor)?))))
        } else {
            data(cursor).map(Statement::Data)
        }
    })
}

pub fn parse_expression(text: &str) -> Checked<Expr> {
    Cursor::read(text, expression)
}

pub fn expression(cursor: &mut Cursor) -> Checked<Expr> {
    Lowering::TOP.expr(cursor.parse(Parser::parse_expr)?)
}

pub fn data(cursor: &mut Cursor) -> Checked<Data> {
    refused::statement(cursor)?;
    let known =
        ["select", "values", "with", "insert into", "update", "delete from"].iter().any(|words| cursor.at(words));
    if !known && cursor.peek(0) != &Token::LParen {
        return Err(cursor.unexpected());
    }
    Lowering::TOP.statement(cursor.parse(Parser::parse_statement)?)
}

/// What follows the word `EXPLAIN`. There are no costs, and nothing more for `VERBOSE` to add.
fn explain(cursor: &mut Cursor) -> Checked<Data> {
    let hint = "EXPLAIN shows the plan as text, without running it.";
    if cursor.at("analyze") || cursor.at("analyse") {
        return Err(unsupported("EXPLAIN ANALYZE", hint));
    }
    let is_option =
        |token| !["select", "values", "with"].iter().any(|word| is_word(token, word)) && token != &Token::LParen;
    if !cursor.eat("verbose") && cursor.peek(0) == &Token::LParen && is_option(cursor.peek(1)) {
        cursor.bracketed(|cursor| {
            let option = cursor.identifier()?;
            let value =
                (!matches!(cursor.peek(0), Token::Comma | Token::RParen)).then(|| plain_value(cursor)).transpose()?;
            match (option.as_str(), value.as_deref()) {
                ("costs" | "verbose", _) | ("format", Some("text")) | (_, Some("off" | "false")) => Ok(()),
                _ => Err(unsupported(format!("the EXPLAIN option {option}"), hint)),
            }
        })?;
    }
    data(cursor)
}

impl Lowering {
    fn statement(self, statement: ast::Statement) -> Checked<Data> {
        use ast::SetExpr::{Delete, Insert, Update};
        match statement {
            ast::Statement::Query(query) => match *query.body {
                Insert(write) | Update(write) | Delete(write) => {
                    if query.order_by.is_some()
                        || query.limit_clause.is_some()
                        || query.fetch.is_some()
                        || !query.locks.is_empty()
                    {
                        return Err(syntax_error("syntax error: only a query can be sorted, limited or locked"));
                    }
                    Ok(Data::With(self.with(query.with)?, Box::new(self.statement(write)?)))
                }
                _ => self.query(*query).map(Data::Select),
            },
            ast::Statement::Insert(insert) => Ok(Data::Insert(Box::new(self.insert(insert)?))),
            ast::Statement::Update(update) => Ok(Data::Update(Box::new(self.update(update)?))),
            ast::Statement::Delete(delete) => Ok(Data::Delete(Box::new(self.delete(delete)?))),
            _ => Err(syntax_error("syntax error: not a statement")),
        }
    }

    fn insert(self, insert: ast::Insert) -> Checked<Insert> {
        #[rustfmt::skip]
        let ast::Insert {
            table: ast::TableObject::TableName(table), table_alias, columns, source, on, returning, overriding,
            assignments, after_columns, multi_table_into_clauses, multi_table_when_clauses,
            insert_token: _, optimizer_hints: _, into: true, or: None, ignore: false, by_name: false, overwrite: false,
            partitioned: None, has_table_keyword: false, output: None, replace_into: false, priority: None,
            insert_alias: None, settings: None, format_clause: None, multi_table_insert_type: None,
            multi_table_else_clause: None,
        } = insert else { return Err(refuse_foreign("INSERT")) };
        let extras = assignments.len() + after_columns.len();
        if overriding.is_some() || extras + multi_table_into_clauses.len() + multi_table_when_clauses.len() > 0 {
            return Err(refuse_foreign("INSERT"));
        }
        let rows = match source.map(|query| self.query(*query)).transpose()? {
            None => InsertRows::Values(vec![vec![]]),
            Some(mut select) => {
                let plain = select.joins.is_empty()
                    && select.with.is_empty()
                    && select.order_by.is_empty()
                    && select.limit.is_none()
                    && select.offset.is_none();
                match &mut select.from {
                    Some(From { source: Source::Values(rows), .. }) if plain => {
                        InsertRows::Values(std::mem::take(rows))
                    }
                    _ => InsertRows::Select(select),
                }
            }
        };
        let alias = table_alias.map(|alias| identifier(alias.alias)).transpose()?;
        Ok(Insert {
            target: Target { table: name(table)?, alias, returning: self.items(returning.unwrap_or_default())? },
            columns: columns.into_iter().map(column_name).collect::<Checked<_>>()?,
            rows,
            on_conflict: on.map(|on| self.on_conflict(on)).transpose()?,
        })
    }

    fn on_conflict(self, on: ast::OnInsert) -> Checked<OnConflict> {
        let ast::OnInsert::OnConflict(ast::OnConflict { conflict_target, action }) = on else {
            return Err(unsupported("ON DUPLICATE KEY", "Use ON CONFLICT."));
        };
        let arbiter = match conflict_target {
            None => None,
            Some(ast::ConflictTarget::OnConstraint(constraint)) => Some(Arbiter::Constraint(column_name(constraint)?)),
            Some(ast::ConflictTarget::Columns { columns, predicate: None }) => {
                Some(Arbiter::Columns(columns.into_iter().map(identifier).collect::<Checked<_>>()?))
            }
            Some(_) => return Err(unsupported("ON CONFLICT with a predicate", "Name only the columns.")),
        };
        let update = match action {
            ast::OnConflictAction::DoNothing => None,
            ast::OnConflictAction::DoUpdate(_) if arbiter.is_none() => {
                return Err(syntax_error("ON CONFLICT DO UPDATE requires inference specification or constraint name"));
            }
            ast::OnConflictAction::DoUpdate(update) => Some(self.change(update.assignments, update.selection)?),
        };
        Ok(OnConflict { arbiter, update })
    }

    fn update(self, update: ast::Update) -> Checked<Update> {
        #[rustfmt::skip]
        let ast::Update {
            table, assignments, from, selection, returning, order_by,
            update_token: _, optimizer_hints: _, on_cluster: None, output: None, or: None, limit: None, settings: None,
        } = update else { return Err(refuse_foreign("UPDATE")) };
        let joins = match from {
            None if order_by.is_empty() => vec![],
            Some(ast::UpdateTableFromKind::AfterSet(from)) if order_by.is_empty() => self.joins(from)?,
            _ => return Err(refuse_foreign("UPDATE")),
        };
        Ok(Update { target: self.target(vec![table], returning)?, joins, change: self.change(assignments, selection)? })
    }

    fn delete(self, delete: ast::Delete) -> Checked<Delete> {
        #[rustfmt::skip]
        let ast::Delete {
            tables, from: ast::FromTable::WithFromKeyword(from), using, selection, returning, order_by,
            delete_token: _, optimizer_hints: _, on_cluster: None, output: None, limit: None, settings: None,
        } = delete else { return Err(refuse_foreign("DELETE")) };
        if !tables.is_empty() || !order_by.is_empty() {
            return Err(refuse_foreign("DELETE"));
        }
        let joins = self.joins(using.unwrap_or_default())?;
        Ok(Delete { target: self.target(from, returning)?, joins, filter: self.optional(selection)? })
    }

    fn target(self, from: Vec<ast::TableWithJoins>, returning: Option<Vec<ast::SelectItem>>) -> Checked<Target> {
        match self.from(from)? {
            (Some(From { source: Source::Table(table), alias, column_aliases }), joins)
                if column_aliases.is_empty() && joins.is_empty() =>
            {
                Ok(Target { table, alias, returning: self.items(returning.unwrap_or_default())? })
            }
            _ => Err(syntax_error("syntax error: only a table can be written")),
        }
    }

    fn change(self, written: Vec<ast::Assignment>, filter: Option<ast::Expr>) -> Checked<Change> {
        let mut assignments = Vec::new();
        for ast::Assignment { target, value } in written {
            match (target, self.expr(value)?) {
                (ast::AssignmentTarget::ColumnName(column), value) => assignments.push((column_name(column)?, value)),
                (ast::AssignmentTarget::Tuple(columns), Expr::Row(values)) => {
                    if columns.len() != values.len() {
                        return Err(syntax_error("number of columns does not match number of values"));
                    }
                    for (column, value) in columns.into_iter().zip(values) {
                        assignments.push((column_name(column)?, value));
                    }
                }
                _ => return Err(unsupported("assigning several columns from a query", "Assign each by itself.")),
            }
        }
        Ok(Change { assignments, filter: self.optional(filter)? })
    }
}

fn column_name(column: ast::ObjectName) -> Checked<String> {
    let column = name(column)?;
    match column.qualifier {
        None => Ok(column.name),
        Some(table) => Err(fail(sqlstate::UNDEFINED_COLUMN, format!("column \"{table}\" does not exist"))),
    }
}
