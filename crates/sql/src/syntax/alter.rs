//! `ALTER TABLE`, `CREATE INDEX` and `UNIQUE`.

use sqlparser::tokenizer::Token;

use super::cursor::Cursor;
use super::ddl::{CONSTRAINTS_HINT, OTHER_CONSTRAINTS, check, column, default};
use super::refused;
use super::schema_tree::{Alteration, CreateTable, IndexDefinition, IndexKind, Schema};
use super::tree::Name;
use crate::error::{Checked, unsupported};

const ALTER_HINT: &str = "ALTER TABLE can ADD COLUMN, ADD UNIQUE, ADD CHECK ... NOT VALID, DROP CONSTRAINT, and SET DEFAULT, DROP DEFAULT or DROP NOT NULL on a column.";
const INDEX_HINT: &str = "An index is a list of columns.";

/// What follows the word `ALTER`.
pub fn alter(cursor: &mut Cursor) -> Checked<Schema> {
    if !cursor.eat("table") {
        return Err(refused::object(cursor, "ALTER"));
    }
    let if_exists = cursor.eat("if exists");
    cursor.eat("only");
    let name = cursor.name()?;
    let alterations = cursor.list(|cursor| alteration(cursor, &name))?;
    Ok(Schema::AlterTable { name, if_exists, alterations })
}

/// What follows `CREATE [UNIQUE] INDEX`.
pub fn create_index(cursor: &mut Cursor, kind: IndexKind) -> Checked<Schema> {
    let concurrently = cursor.eat("concurrently");
    let if_not_exists = cursor.eat("if not exists");
    let name = (if_not_exists || !cursor.at("on")).then(|| cursor.identifier()).transpose()?;
    cursor.expect("on")?;
    cursor.eat("only");
    let table = cursor.name()?;
    cursor.eat("using btree");
    if cursor.at("using") {
        return Err(unsupported("an index method other than btree", "Leave out USING."));
    }
    let columns = columns(cursor, |cursor| {
        let name = (cursor.peek(0) != &Token::LParen).then(|| cursor.identifier()).transpose()?;
        // An index is read either way, and the order in which it is kept changes no answer.
        cursor.eat_any(&["asc", "desc"]);
        cursor.eat_any(&["nulls first", "nulls last"]);
        name.filter(|_| !matches!(cursor.peek(0), Token::LParen | Token::Word(_)))
            .ok_or_else(|| unsupported("an expression, collation or operator class in an index", INDEX_HINT))
    })?;
    cursor.eat("nulls distinct");
    if cursor.at("where") {
        let hint = "Leave out WHERE. For a partial UNIQUE, index a column that is NULL in the rows that do not count.";
        return Err(unsupported("a partial index", hint));
    }
    if let Some(words) = cursor.eat_any(&["include", "nulls not distinct", "with", "tablespace"]) {
        return Err(unsupported(format!("CREATE INDEX ... {}", words.to_uppercase()), INDEX_HINT));
    }
    Ok(Schema::CreateIndex { table, if_not_exists, concurrently, index: IndexDefinition { name, columns, kind } })
}

/// What follows the word `UNIQUE`, which may stand after a `column` of its own.
pub fn unique(cursor: &mut Cursor, name: Option<String>, column: Option<&str>) -> Checked<IndexDefinition> {
    cursor.eat("nulls distinct");
    cursor.refuse_any(&["nulls not distinct", "using index"], "Leave it out.")?;
    let columns = column.map_or_else(|| columns(cursor, Cursor::identifier), |column| Ok(vec![column.to_owned()]))?;
    Ok(IndexDefinition { name, columns, kind: IndexKind::Constraint })
}

fn columns<'text>(
    cursor: &mut Cursor<'text>,
    column: impl FnMut(&mut Cursor<'text>) -> Checked<String>,
) -> Checked<Vec<String>> {
    cursor.expect_token(Token::LParen)?;
    let columns = cursor.list(column)?;
    cursor.expect_token(Token::RParen).map(|()| columns)
}

fn alteration(cursor: &mut Cursor, table: &Name) -> Checked<Alteration> {
    if cursor.eat("drop constraint") {
        let (if_exists, name) = (cursor.eat("if exists"), cursor.identifier()?);
        cursor.eat_any(&["cascade", "restrict"]);
        return Ok(Alteration::DropConstraint { name, if_exists });
    }
    if cursor.eat("alter") {
        return column_alteration(cursor);
    }
    if !cursor.eat("add") {
        return Err(match cursor.peek(0) {
            Token::Word(word) => unsupported(format!("ALTER TABLE ... {:.63}", word.value.to_uppercase()), ALTER_HINT),
            _ => cursor.unexpected(),
        });
    }
    let name = cursor.eat("constraint").then(|| cursor.identifier()).transpose()?;
    if let Some(words) = cursor.eat_any(&["primary key", "foreign key", "exclude using"]) {
        return Err(unsupported(format!("ALTER TABLE ... ADD {}", words.to_uppercase()), ALTER_HINT));
    }
    let alteration = match name {
        _ if cursor.eat("unique") => Alteration::AddUnique(unique(cursor, name, None)?),
        _ if cursor.eat("check") => {
            let check = check(cursor, name)?;
            if !cursor.eat("not valid") {
                let hint =
                    "Older rows at other sites cannot be checked from here. Add NOT VALID to check only new writes.";
                return Err(unsupported("ALTER TABLE ... ADD CHECK", hint));
            }
            Alteration::AddCheck(check)
        }
        Some(_) => return Err(cursor.unexpected()),
        None => {
            cursor.eat("column");
            let (if_not_exists, mut added) = (cursor.eat("if not exists"), CreateTable::empty(table.clone()));
            column(cursor, &mut added)?;
            if !added.primary_keys.is_empty() {
                return Err(unsupported("adding a column to the primary key", ALTER_HINT));
            }
            let (column, checks, uniques) = (added.columns.remove(0), added.checks, added.uniques);
            Alteration::AddColumn { column, if_not_exists, checks, uniques }
        }
    };
    cursor.refuse_any(OTHER_CONSTRAINTS, CONSTRAINTS_HINT).map(|()| alteration)
}

/// What follows `ALTER [COLUMN]`. Only what no existing row can contradict.
fn column_alteration(cursor: &mut Cursor) -> Checked<Alteration> {
    cursor.eat("column");
    let column = cursor.identifier()?;
    match cursor.eat_any(&["set default", "drop default", "drop not null"]) {
        Some("set default") => Ok(Alteration::SetDefault { column, default: Some(default(cursor)?) }),
        Some("drop default") => Ok(Alteration::SetDefault { column, default: None }),
        Some(_) => Ok(Alteration::DropNotNull { column }),
        None => Err(unsupported("this change to a column", ALTER_HINT)),
    }
}
