//! Aggregates and window functions.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef};
use datafusion::error::DataFusionError;
use datafusion::functions_aggregate::min_max::{max_udaf, min_udaf};
use datafusion::logical_expr::expr::{AggregateFunction, WindowFunction};
use datafusion::logical_expr::function::{AccumulatorArgs, StateFieldsArgs};
use datafusion::logical_expr::utils::{AggregateOrderSensitivity, format_state_name};
use datafusion::logical_expr::{
    Accumulator, AggregateUDF, AggregateUDFImpl, Expr, Signature, WindowFunctionDefinition, cast, lit,
};
use datafusion::scalar::ScalarValue;

use super::expressions::create_case;
use super::{Binder, MAX_WINDOW_KEY_COUNT, Scope, check_list_length};
use crate::engine::checkpoints::CheckedAccumulator;
use crate::engine::distinct_count::DistinctTextCounter;
use crate::engine::operators::remove_duplicates;
use crate::engine::ordered_concatenation::OrderedConcatenation;
use crate::error::{ErrorKind, Result};
use crate::functions::{AGGREGATES, NumericType, Operation, SqlType, WINDOW_VALUE_CHECKS, refuse};
use crate::table::SUMMABLE_PRECISION;

/// The digits of the greatest 64-bit integer.
const INTEGER_TYPE: DataType = DataType::Decimal128(19, 0);
/// `string_agg` appends a whole batch before its memory is counted.
const MAX_DELIMITER_BYTES: usize = 256;

impl Binder<'_> {
    pub(super) fn bind_aggregate(&self, mut call: AggregateFunction, scope: &Scope<'_>) -> Result<Expr> {
        let parameters = &mut call.params;
        parameters.args = self.bind_aggregated(call.func.name(), std::mem::take(&mut parameters.args), scope)?;
        self.bind_sort_keys(&mut parameters.order_by, scope)?;
        if parameters.distinct {
            self.check_key(parameters.args[0].clone(), scope)?;
            let distinct_key = self.make_comparable(parameters.args[0].clone(), scope)?;
            if parameters.order_by.iter().any(|key| key.expr != distinct_key) {
                return Err(
                    ErrorKind::Planning.with_message("an aggregate with DISTINCT can be ordered only by its argument")
                );
            }
            if call.func.name() == "count" {
                parameters.args[0] = distinct_key;
            }
        }
        if call.func.name() != "string_agg" {
            parameters.order_by.clear();
        } else if parameters.distinct && parameters.order_by.is_empty() {
            // PostgreSQL removes duplicates by sorting.
            parameters.order_by.push(self.copy_operand(&parameters.args[0])?.sort(true, false));
        }
        let counts_distinct_text = parameters.distinct
            && call.func.name() == "count"
            && matches!(scope.get_type(&parameters.args[0])?, Some(SqlType::Text | SqlType::Bytea));
        if counts_distinct_text || !parameters.order_by.is_empty() {
            call.func = Arc::new(UnorderedAggregate(call.func).into());
        }
        let operands =
            parameters.args.iter_mut().take(1).chain(parameters.order_by.iter_mut().map(|key| &mut key.expr));
        self.apply_filter(parameters.filter.take(), operands, scope)?;
        Ok(Expr::AggregateFunction(call))
    }

    /// Every aggregate ignores NULL, and CASE does not evaluate `operands` for the rows that `filter` excludes.
    /// DataFusion's own FILTER would.
    fn apply_filter<'o>(
        &self,
        filter: Option<Box<Expr>>,
        operands: impl Iterator<Item = &'o mut Expr>,
        scope: &Scope<'_>,
    ) -> Result<()> {
        let Some(filter) = filter else { return Ok(()) };
        let condition = self.bind_condition(*filter, scope)?;
        for (index, operand) in operands.enumerate() {
            let condition = if index == 0 { condition.clone() } else { self.copy_operand(&condition)? };
            let null = lit(ScalarValue::try_from(scope.get_arrow_type(operand)?)?);
            *operand = create_case(vec![condition], vec![std::mem::take(operand), null]);
        }
        Ok(())
    }

    fn bind_aggregated(&self, name: &str, arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Vec<Expr>> {
        let mut arguments = self.bind_all(arguments, scope)?;
        if name == "count" && arguments.len() == 1 {
            return Ok(vec![self.count_text(self.resolve_literal(arguments.remove(0), scope)?, scope)?]);
        }
        if let [argument] = &arguments[..]
            && scope.get_type(argument)? == Some(SqlType::Interval)
        {
            return refuse("sum, avg, min and max of intervals are not supported; use extract(epoch FROM x)");
        }
        let overloads = AGGREGATES.iter().filter(|(aggregate_name, ..)| *aggregate_name == name);
        let signatures = Vec::from_iter(overloads.map(|(_, parameters, _)| *parameters));
        let (_, mut arguments) = self.choose_overload(name, &signatures, arguments, scope)?;
        match name {
            "sum" => arguments = vec![self.widen_summand(arguments.remove(0), scope)?],
            "string_agg" => {
                let delimiter = arguments[1].as_literal().and_then(|delimiter| delimiter.try_as_str()?);
                if !self.is_non_null_constant(&arguments[1]) || delimiter.map_or(0, str::len) > MAX_DELIMITER_BYTES {
                    return refuse(format!(
                        "the delimiter of string_agg must be a constant of at most {MAX_DELIMITER_BYTES} bytes"
                    ));
                }
            }
            _ => {}
        }
        arguments[0] = self.count_text(std::mem::take(&mut arguments[0]), scope)?;
        Ok(arguments)
    }

    /// DataFusion's sums wrap, so the type must leave room for billions of rows.
    fn widen_summand(&self, summand: Expr, scope: &Scope<'_>) -> Result<Expr> {
        Ok(match scope.get_arrow_type(&summand)? {
            DataType::Int32 => cast(summand, DataType::Int64),
            DataType::Int64 => cast(summand, INTEGER_TYPE),
            DataType::Decimal128(..=SUMMABLE_PRECISION, _) => summand,
            data_type => match NumericType::from_arrow(&data_type).to_arrow() {
                wide_type if wide_type == data_type => summand,
                wide_type => self.call_kernel(Operation::Argument, vec![summand], wide_type)?,
            },
        })
    }

    pub(super) fn bind_window_function(&self, mut call: WindowFunction, scope: &Scope<'_>) -> Result<WindowFunction> {
        let (name, parameters) = (call.fun.name(), &mut call.params);
        let key_count = parameters.partition_by.len() + parameters.order_by.len();
        check_list_length("the list of a window's keys", key_count, MAX_WINDOW_KEY_COUNT)?;
        let arguments = std::mem::take(&mut parameters.args);
        parameters.args = match (name, arguments.len()) {
            ("row_number" | "rank" | "dense_rank", 0) => arguments,
            ("first_value" | "last_value", 1) | ("lag" | "lead", 1..=3) => self.bind_shifted(name, arguments, scope)?,
            ("string_agg", _) => return refuse("string_agg as a window function is not supported; use GROUP BY"),
            _ => self.bind_aggregated(name, arguments, scope)?,
        };
        for argument in parameters.args.iter_mut().filter(|_| name != "count") {
            let sql_type = scope.get_type(argument)?;
            if let Some(check) = WINDOW_VALUE_CHECKS.iter().find(|check| Some(check.result) == sql_type) {
                *argument = self.call_function(check, vec![std::mem::take(argument)], scope)?;
            }
        }
        for key in &mut parameters.partition_by {
            *key = self.make_comparable(self.check_key(self.bind(std::mem::take(key), scope)?, scope)?, scope)?;
        }
        parameters.partition_by = remove_duplicates(std::mem::take(&mut parameters.partition_by));
        self.apply_filter(parameters.filter.take(), parameters.args.iter_mut().take(1), scope)?;
        self.bind_sort_keys(&mut parameters.order_by, scope)?;
        // DataFusion types the bounds of RANGE by the first key even if they have no offset, which fails for `bytea`.
        if let Some(key) = parameters.order_by.first()
            && scope.get_type(&key.expr)? == Some(SqlType::Bytea)
        {
            parameters.order_by.insert(0, lit(true).sort(true, false));
        }
        parameters.window_frame.regularize_order_bys(&mut parameters.order_by)?;
        if let WindowFunctionDefinition::AggregateUDF(function) = &mut call.fun {
            let sliding_function = match function.name() {
                // These cannot remove a row from a moving frame.
                "bool_and" => min_udaf(),
                "bool_or" => max_udaf(),
                _ => function.clone(),
            };
            *function = Arc::new(UnorderedAggregate(sliding_function).into());
        }
        Ok(call)
    }

    /// The arguments are a value, and optionally an offset and a default.
    fn bind_shifted(&self, name: &str, arguments: Vec<Expr>, scope: &Scope<'_>) -> Result<Vec<Expr>> {
        let mut arguments = self.bind_all(arguments, scope)?;
        let offset =
            (arguments.len() > 1).then(|| self.convert_implicitly(arguments.remove(1), SqlType::Integer, scope));
        let mut arguments = self.unify(arguments, name, scope)?;
        if let Some(offset) = offset.transpose()? {
            if !self.is_non_null_constant(&offset)
                || arguments[1..].iter().any(|default| default.as_literal().is_none())
            {
                return refuse(format!("the offset and the default of {name} must be constants; use coalesce"));
            }
            arguments.insert(1, self.cast(offset, SqlType::Bigint, scope)?);
        }
        Ok(arguments)
    }
}

/// Hides what DataFusion knows about the order of an aggregate. It would misplace the leading NULLs of a running `min`
/// or `max`, which it takes for sorted, and give one `string_agg` the order of another. It also replaces the
/// accumulators that would ignore the limits of a statement.
#[derive(Debug, PartialEq, Eq, Hash)]
struct UnorderedAggregate(Arc<AggregateUDF>);

impl AggregateUDFImpl for UnorderedAggregate {
    fn name(&self) -> &str {
        self.0.name()
    }

    fn signature(&self) -> &Signature {
        self.0.signature()
    }

    fn coerce_types(&self, types: &[DataType]) -> Result<Vec<DataType>, DataFusionError> {
        self.0.coerce_types(types)
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType, DataFusionError> {
        self.0.return_type(types)
    }

    fn state_fields(&self, arguments: StateFieldsArgs<'_>) -> Result<Vec<FieldRef>, DataFusionError> {
        if !arguments.is_distinct && !arguments.ordering_fields.is_empty() {
            let name = format_state_name(arguments.name, "entries");
            return Ok(vec![Field::new(name, DataType::LargeBinary, true).into()]);
        }
        self.0.state_fields(arguments)
    }

    /// The accumulator sorts its own values.
    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        AggregateOrderSensitivity::Beneficial
    }

    fn default_value(&self, data_type: &DataType) -> Result<ScalarValue, DataFusionError> {
        self.0.default_value(data_type)
    }

    fn accumulator(&self, arguments: AccumulatorArgs<'_>) -> Result<Box<dyn Accumulator>, DataFusionError> {
        if arguments.is_distinct && self.name() == "count" {
            let counter = DistinctTextCounter::new(arguments.expr_fields[0].data_type().clone());
            return Ok(Box::new(CheckedAccumulator(Box::new(counter))));
        }
        if !arguments.is_distinct && !arguments.order_bys.is_empty() {
            return Ok(Box::new(CheckedAccumulator(Box::new(OrderedConcatenation::new(&arguments)?))));
        }
        Ok(Box::new(CheckedAccumulator(self.0.accumulator(arguments)?)))
    }

    fn create_sliding_accumulator(
        &self,
        arguments: AccumulatorArgs<'_>,
    ) -> Result<Box<dyn Accumulator>, DataFusionError> {
        Ok(Box::new(CheckedAccumulator(self.0.create_sliding_accumulator(arguments)?)))
    }
}
