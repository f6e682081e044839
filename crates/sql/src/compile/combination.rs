//! `UNION`, `INTERSECT` and `EXCEPT`: two queries, whose columns are brought to common types.

use tidemark_value::{Cast, CastContext, Modifier, Type, common_type};

use super::aggregate::require_order;
use super::outside::Outside;
use super::{Compiler, Typed};
use crate::Column;
use crate::error::{Checked, Result, syntax_error};
use crate::plan::{Branch, Combination, Expr, Select};
use crate::syntax::tree::{self, SetOperator};

/// As hints, these leave a literal's or a parameter's type open, for the other branch to settle.
static OPEN: [Type; super::output::OUTPUTS_MAX] = [Type::Unknown; _];

impl Compiler<'_> {
    pub fn combination(&mut self, written: &tree::Combination) -> Result<(Combination, Vec<Column>)> {
        let &tree::Combination { operator, all, ref left, ref right } = written;
        let (left, left_columns) = self.query(left, &OPEN, &Outside::default())?;
        let (right, right_columns) = self.query(right, &OPEN, &Outside::default())?;
        if left_columns.len() != right_columns.len() {
            let message = format!("each {} query must have the same number of columns", operator.word());
            return Err(syntax_error(message).into());
        }
        let common = |(one, other): (&Column, &Column)| {
            let of = common_type(operator.word(), &[one.of, other.of])?;
            if !(all && operator == SetOperator::Union) {
                require_order(of)?;
            }
            let modifier = if one.modifier == other.modifier { one.modifier } else { Modifier::None };
            let shape = one.shape.clone().filter(|_| one.shape == other.shape);
            Ok(Column { modifier, shape, ..Column::new(&one.name, of) })
        };
        let columns = left_columns.iter().zip(&right_columns).map(common).collect::<Checked<Vec<_>>>()?;
        let branches = [self.branch(left, &left_columns, &columns)?, self.branch(right, &right_columns, &columns)?];
        Ok((Combination { operator, all, branches }, columns))
    }

    fn branch(&mut self, mut select: Select, given: &[Column], wanted: &[Column]) -> Result<Branch> {
        let mut casts = Vec::new();
        for (index, (given, wanted)) in given.iter().zip(wanted).enumerate() {
            if given.of == Type::Unknown {
                let open = Typed::new(std::mem::replace(&mut select.outputs[index], Expr::NULL), Type::Unknown);
                select.outputs[index] = self.convert(open, wanted.of, CastContext::Implicit)?;
                self.outlines.replace_output(&select, index, |_| select.outputs[index].clone());
            } else if given.of != wanted.of {
                self.note_conversion(given.of, wanted.of);
                casts.push((index, Cast::explicit(given.of, wanted.of)?));
            }
        }
        self.outlines.cast(&select, &casts);
        Ok(Branch { select, casts })
    }
}
