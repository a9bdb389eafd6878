//! A `WITH` query is evaluated for each use, and in PostgreSQL once. So one that is used twice must not depend on
//! the order in which its rows arrive.

use std::collections::{HashMap, HashSet};
use std::ops::ControlFlow;

use datafusion::sql::sqlparser::ast::{Distinct, Expr, ObjectName, Query, Select, Visit, Visitor, WindowType};

use crate::error::Result;
use crate::functions::refuse;

pub fn check_repeated_uses(query: &Query) -> Result<()> {
    let mut inspector = Inspector::default();
    let _ = query.visit(&mut inspector);
    match inspector.unstable_names.iter().find(|name| inspector.use_counts.get(*name) > Some(&1)) {
        Some(name) => refuse(format!(
            "the WITH query {name} has LIMIT, DISTINCT ON, string_agg or a window that counts rows, so it can be used only once"
        )),
        None => Ok(()),
    }
}

#[derive(Default)]
struct Inspector {
    use_counts: HashMap<String, usize>,
    /// The `WITH` queries that have, or read from, an operation that depends on the order of rows.
    unstable_names: HashSet<String>,
    /// The `WITH` queries by address, and for each query being visited, whether it is unstable so far.
    names: HashMap<*const Query, String>,
    stack: Vec<bool>,
}

impl Inspector {
    fn mark_unstable_if(&mut self, condition: bool) -> ControlFlow<()> {
        self.stack.last_mut().into_iter().for_each(|is_unstable| *is_unstable |= condition);
        ControlFlow::Continue(())
    }
}

impl Visitor for Inspector {
    type Break = ();

    fn pre_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let tables = query.with.iter().flat_map(|with| &with.cte_tables);
        self.names.extend(tables.map(|table| (&raw const *table.query, table.alias.name.value.clone())));
        self.stack.push(query.limit_clause.is_some());
        ControlFlow::Continue(())
    }

    fn post_visit_query(&mut self, query: &Query) -> ControlFlow<()> {
        let is_unstable = self.stack.pop() == Some(true);
        self.unstable_names.extend(self.names.get(&(&raw const *query)).filter(|_| is_unstable).cloned());
        self.mark_unstable_if(is_unstable)
    }

    fn pre_visit_select(&mut self, select: &Select) -> ControlFlow<()> {
        self.mark_unstable_if(matches!(select.distinct, Some(Distinct::On(_))))
    }

    fn pre_visit_relation(&mut self, relation: &ObjectName) -> ControlFlow<()> {
        let name =
            relation.0.last().and_then(|part| part.as_ident()).map(|name| name.value.clone()).unwrap_or_default();
        *self.use_counts.entry(name.clone()).or_default() += 1;
        self.mark_unstable_if(self.unstable_names.contains(&name))
    }

    fn pre_visit_expr(&mut self, expression: &Expr) -> ControlFlow<()> {
        let Expr::Function(call) = expression else { return ControlFlow::Continue(()) };
        let name = call.name.to_string().to_ascii_lowercase();
        let has_frame = matches!(&call.over, Some(WindowType::WindowSpec(window)) if window.window_frame.is_some());
        let is_ordered = ["string_agg", "row_number", "lag", "lead", "first_value", "last_value"].contains(&&*name);
        self.mark_unstable_if(has_frame || is_ordered)
    }
}
