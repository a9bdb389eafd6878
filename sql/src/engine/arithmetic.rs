//! Keeps numbers exact where DataFusion would wrap or round them without an error.

use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::Operator::{RegexIMatch, RegexMatch, RegexNotIMatch, RegexNotMatch};
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawAggregateExpr, RawWindowExpr};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, cast, lit,
};

use super::functions::rewrite_call;
use super::kernels::{Kernel, create_wide_decimal, get_scale};
use super::macros::{INTEGER_TYPE, Macro, QUOTIENT_SCALE, count_seconds, is_interval};
use crate::json::ScaledNumber;
use crate::table::SUMMABLE_PRECISION;

/// The digits that DataFusion adds to the scale of an average.
const AVERAGE_EXTRA_SCALE: i8 = 4;

/// Gives `sum` and `avg` an argument type in which the total cannot overflow, and `avg` the scale of a quotient.
#[derive(Debug)]
pub struct WideSums;

impl ExprPlanner for WideSums {
    fn plan_aggregate(&self, mut call: RawAggregateExpr) -> Result<PlannerResult<RawAggregateExpr>> {
        widen_arguments(call.func.name(), &mut call.args);
        Ok(PlannerResult::Original(call))
    }

    fn plan_window(&self, mut call: RawWindowExpr) -> Result<PlannerResult<RawWindowExpr>> {
        widen_arguments(call.func_def.name(), &mut call.args);
        Ok(PlannerResult::Original(call))
    }
}

fn widen_arguments(function_name: &str, arguments: &mut [Expr]) {
    if let ("sum" | "avg", [argument]) = (function_name, arguments) {
        let function =
            Widen { signature: Signature::any(1, Volatility::Immutable), is_average: function_name == "avg" };
        *argument = ScalarUDF::from(function).call(vec![argument.clone()]);
    }
}

/// Becomes a cast once the type of its argument is known.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Widen {
    signature: Signature,
    is_average: bool,
}

impl ScalarUDFImpl for Widen {
    fn name(&self) -> &str {
        "widen"
    }

    fn schema_name(&self, arguments: &[Expr]) -> Result<String> {
        Ok(arguments[0].schema_name().to_string())
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(match &types[0] {
            exact if self.is_average && (exact.is_integer() || exact.is_decimal()) => {
                create_wide_decimal(get_scale(exact).max(QUOTIENT_SCALE - AVERAGE_EXTRA_SCALE))
            }
            integer if integer.is_integer() => INTEGER_TYPE,
            DataType::Decimal128(precision, scale) if *precision > SUMMABLE_PRECISION => {
                DataType::Decimal256(*precision, *scale)
            }
            other => other.clone(),
        })
    }

    fn simplify(&self, mut arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        let Some(argument) = arguments.pop() else { return internal_err!("widen has no argument") };
        let wide_type = self.return_type(&[context.get_data_type(&argument)?])?;
        Ok(ExprSimplifyResult::Simplified(cast(argument, wide_type)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        call.args[0].cast_to(call.return_type(), None)
    }
}

/// Expands macros, and makes an integer overflow or an implicit rounding an error.
#[derive(Debug)]
pub struct ExactOperators;

impl FunctionRewrite for ExactOperators {
    fn name(&self) -> &str {
        "exact_operators"
    }

    fn rewrite(&self, mut expression: Expr, schema: &DFSchema, _config: &ConfigOptions) -> Result<Transformed<Expr>> {
        rewrite_call(&mut expression, schema)?;
        match &mut expression {
            Expr::BinaryExpr(BinaryExpr { op: Operator::Plus | Operator::Minus | Operator::Multiply, .. }) => {
                return Ok(check_overflow(expression, schema));
            }
            Expr::ScalarFunction(call) if let Some(kind) = Macro::find_in(&call.func) => {
                expression = check_overflow(kind.expand(&call.args, schema)?, schema).data;
            }
            // The casts that a statement spells out are macros, so this one is the planner's, as in VALUES.
            Expr::Cast(call) if can_round(&call.expr.get_type(schema)?, call.field.data_type()) => {
                expression = Kernel::ExactCast.call(vec![(*call.expr).clone()], call.field.data_type().clone());
            }
            Expr::Cast(call) if call.field.data_type().is_binary() && call.expr.get_type(schema)?.is_string() => {
                *call.expr = parse_bytea(std::mem::take(&mut call.expr));
            }
            // The optimizer would merge two lists into a constant, although the result is NULL for NULL.
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::And | Operator::Or, right })
                if let (Expr::InList(first), Expr::InList(second)) = (&**left, &**right)
                    && first.expr == second.expr =>
            {
                **right = Kernel::RoundingCast.call(vec![(**right).clone()], DataType::Boolean);
            }
            // The optimizer would make the match false for NULL. The empty pattern also matches any text.
            Expr::BinaryExpr(BinaryExpr {
                op: RegexMatch | RegexIMatch | RegexNotMatch | RegexNotIMatch,
                right,
                ..
            }) if right.as_literal().and_then(ScalarValue::try_as_str) == Some(Some(".*")) => {
                **right = lit("(?:)");
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
                convert_compared_operands([&mut **left, right], schema)?;
            }
            Expr::BinaryExpr(BinaryExpr { left, op: Operator::StringConcat, right })
                if let types = [left.get_type(schema)?, right.get_type(schema)?]
                    && types.iter().any(DataType::is_binary)
                    && types.iter().any(DataType::is_string) =>
            {
                return not_impl_err!("|| of bytea and text is not supported; cast the text to bytea");
            }
            Expr::Between(between) => {
                convert_compared_operands([&mut *between.expr, &mut between.low, &mut between.high], schema)?;
            }
            Expr::InList(in_list) => {
                convert_compared_operands([&mut *in_list.expr].into_iter().chain(&mut in_list.list), schema)?;
            }
            Expr::InSubquery(in_subquery) => {
                let column_type = in_subquery.subquery.subquery.schema().field(0).data_type();
                let mut column = cast(lit(ScalarValue::Null), column_type.clone());
                convert_text_operands([&mut *in_subquery.expr, &mut column], schema)?;
            }
            Expr::ScalarFunction(call)
                if matches!(call.name(), "coalesce" | "nvl" | "nullif" | "greatest" | "least") =>
            {
                convert_text_operands(&mut call.args, schema)?;
            }
            // The scale of the result changes when the optimizer folds the second argument, but CASE keeps the old one.
            Expr::ScalarFunction(call) if matches!(call.name(), "round" | "trunc") => {
                let data_type = expression.get_type(schema)?;
                if data_type.is_decimal() {
                    expression = Kernel::RoundingCast.call(vec![expression], data_type);
                }
            }
            // DataFusion would return a pattern of PostgreSQL unchanged.
            Expr::ScalarFunction(call)
                if call.name() == "to_char"
                    && let Some(Some(pattern)) =
                        call.args.get(1).and_then(|pattern| pattern.as_literal()?.try_as_str())
                    && !pattern.contains('%') =>
            {
                return not_impl_err!("to_char takes a strftime pattern, such as '%Y-%m-%d'");
            }
            // DataFusion casts the default to the type of the value.
            Expr::WindowFunction(call)
                if matches!(call.fun.name(), "lag" | "lead")
                    && let [value, _, default] = &call.params.args[..]
                    && let value_type = value.get_type(schema)?
                    && can_round(&default.get_type(schema)?, &value_type) =>
            {
                return plan_err!(
                    "the default of {} has more decimal places than its value; cast the value",
                    call.fun.name()
                );
            }
            _ => {}
        }
        Ok(Transformed::yes(expression))
    }
}

/// The columns of `USING` and of `UNION` meet outside any expression, so [`ExactOperators`] does not see them together.
pub fn check_column_pairs(plan: &LogicalPlan) -> Result<()> {
    let result = plan.apply_with_subqueries(|plan| {
        if let LogicalPlan::Join(join) = plan {
            for (mut left, mut right) in join.on.iter().cloned() {
                convert_text_operands([&mut left, &mut right], &join.schema)?;
            }
        }
        if let LogicalPlan::Union(union) = plan {
            for index in 0..union.schema.fields().len() {
                let types =
                    union.inputs.iter().filter_map(|input| Some(input.schema().fields().get(index)?.data_type()));
                if types.clone().any(DataType::is_string) && types.clone().any(DataType::is_numeric) {
                    return plan_err!("column {} of a UNION has both text and numbers; cast it", index + 1);
                }
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    result.map(drop)
}

fn can_round(source: &DataType, target: &DataType) -> bool {
    let has_more_digits = get_scale(source) > get_scale(target) || source.is_floating();
    target.is_decimal() && source.is_string() || (target.is_decimal() || target.is_integer()) && has_more_digits
}

/// Arrow compares the months of intervals first, then the days, so 1 day would exceed 1,000 hours.
fn convert_compared_operands<'a>(operands: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    let operands = Vec::from_iter(operands);
    if !operands.iter().any(|operand| operand.get_type(schema).is_ok_and(|data_type| is_interval(&data_type))) {
        return convert_text_operands(operands, schema);
    }
    operands.into_iter().for_each(|operand| *operand = count_seconds(std::mem::take(operand)));
    Ok(())
}

/// `operands` will get one type. If one is a decimal, a text literal becomes its exact number, and other text is an error.
/// If one is `bytea`, text is decoded.
pub fn convert_text_operands<'a>(operands: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    let operands =
        Vec::from_iter(operands.into_iter().filter_map(|operand| Some((operand.get_type(schema).ok()?, operand))));
    if operands.iter().any(|(data_type, _)| data_type.is_binary()) {
        for (_, operand) in operands.into_iter().filter(|(data_type, _)| data_type.is_string()) {
            *operand = parse_bytea(std::mem::take(operand));
        }
    } else if operands.iter().any(|(data_type, _)| data_type.is_decimal()) {
        for (_, operand) in operands.into_iter().filter(|(data_type, _)| data_type.is_string()) {
            match operand.as_literal().and_then(ScalarValue::try_as_str) {
                Some(Some(text)) => *operand = lit(parse_decimal(text)?),
                Some(None) => {}
                None => {
                    return plan_err!("text is used as a decimal number; cast it, as in (_value->>'price')::numeric");
                }
            }
        }
    }
    Ok(())
}

fn parse_bytea(text: Expr) -> Expr {
    Kernel::ParseBytea.call(vec![cast(text, DataType::Utf8)], DataType::Binary)
}

/// The narrowest decimal that equals the number in `text`.
pub fn parse_decimal(text: &str) -> Result<ScalarValue> {
    let number = ScaledNumber::parse(text.trim_ascii());
    match number.map(|number| (number, number.count_whole_digits().saturating_add(number.scale).max(1))) {
        Some((ScaledNumber { mantissa, scale }, precision @ ..=38)) => {
            Ok(ScalarValue::Decimal128(Some(mantissa), precision as u8, scale as i8))
        }
        _ => plan_err!("'{text:.60}' is not a number of at most 38 digits"),
    }
}

fn check_overflow(expression: Expr, schema: &DFSchema) -> Transformed<Expr> {
    match (expression.get_type(schema), expression) {
        (Ok(data_type), Expr::BinaryExpr(BinaryExpr { left, op, right }))
            if data_type.is_integer() && op != Operator::Divide =>
        {
            let kernel = match op {
                Operator::Plus => Kernel::Add,
                Operator::Minus => Kernel::Subtract,
                _ => Kernel::Multiply,
            };
            let operands = vec![cast(*left, data_type.clone()), cast(*right, data_type.clone())];
            Transformed::yes(kernel.call(operands, data_type))
        }
        (_, expression) => Transformed::no(expression),
    }
}
