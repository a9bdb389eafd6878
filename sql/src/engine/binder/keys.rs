//! The keys of ORDER BY, DISTINCT ON and GROUP BY. A position or a bare name can refer to an output column, whereas a
//! name inside an expression always refers to a column of FROM.

use datafusion::logical_expr::Expr;
use datafusion::sql::sqlparser::ast::{self, Value};

use super::Binder;
use super::names::{Label, Namespace, find_column};
use crate::engine::syntax::remove_parentheses;
use crate::error::{ErrorKind, Result};
use crate::functions::refuse;

impl Binder<'_> {
    pub(super) fn resolve_sort_key(
        &self,
        key: &ast::Expr,
        labels: &[Label],
        outputs: &[Expr],
        namespace: &Namespace<'_>,
    ) -> Result<Expr> {
        match find_output_index(key, labels, outputs)? {
            Some(index) => self.copy_operand(&outputs[index]),
            None => self.resolve(key, namespace),
        }
    }

    /// A column of FROM hides an output column.
    pub(super) fn resolve_group_key(
        &self,
        key: &ast::Expr,
        labels: &[Label],
        outputs: &[Expr],
        namespace: &Namespace<'_>,
    ) -> Result<Expr> {
        if let ast::Expr::Identifier(name) = remove_parentheses(key) {
            self.record_name(&name.value, namespace);
            if let Some(column) = find_column(namespace.columns, None, &name.value)? {
                return Ok(column.to_expression());
            }
        }
        self.resolve_sort_key(key, labels, outputs, namespace)
    }
}

pub fn find_output_index(key: &ast::Expr, labels: &[Label], outputs: &[Expr]) -> Result<Option<usize>> {
    match remove_parentheses(key) {
        ast::Expr::Value(value) if let Value::Number(text, _) = &value.value => match text.parse::<usize>() {
            Ok(position) if (1..=outputs.len()).contains(&position) => Ok(Some(position - 1)),
            _ => Err(ErrorKind::Planning.with_message(format!("the position {text} is not in the select list"))),
        },
        ast::Expr::Identifier(name) => {
            let differs_in_case =
                |label: &Label| label.name != name.value && label.name.eq_ignore_ascii_case(&name.value);
            if name.quote_style.is_none() && labels.iter().any(differs_in_case) {
                return refuse(format!("{name} differs from the name of an output column only in case; quote it"));
            }
            let mut indexes = (0..labels.len()).filter(|index| labels[*index].name == name.value);
            let Some(first_index) = indexes.next() else { return Ok(None) };
            if indexes.any(|index| outputs[index] != outputs[first_index]) {
                return Err(ErrorKind::Planning
                    .with_message(format!("several output columns are named {name}; rename them with AS")));
            }
            Ok(Some(first_index))
        }
        _ => Ok(None),
    }
}
