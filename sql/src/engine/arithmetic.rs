//! Keeps numbers exact where DataFusion would wrap or round them without an error.

use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::datatypes::DataType;
use datafusion::common::tree_node::{Transformed, TreeNodeRecursion};
use datafusion::common::{DFSchema, ScalarValue, internal_err, plan_err};
use datafusion::config::ConfigOptions;
use datafusion::error::Result;
use datafusion::logical_expr::expr_rewriter::FunctionRewrite;
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawAggregateExpr, RawWindowExpr};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    BinaryExpr, ColumnarValue, Expr, ExprSchemable, LogicalPlan, Operator, ScalarFunctionArgs, ScalarUDF,
    ScalarUDFImpl, Signature, Volatility, cast, lit,
};
use datafusion::physical_expr_common::datum;

use crate::json::ScaledNumber;
use crate::table::SUMMABLE_PRECISION;

/// The digits of the greatest 64-bit integer.
const INTEGER_PRECISION: u8 = 20;

/// Gives `sum` and `avg` an argument type in which the total cannot overflow.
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
        // The average of integers is computed in floating point, which does not wrap.
        let widens_integers = function_name == "sum";
        let function = Widen { signature: Signature::any(1, Volatility::Immutable), widens_integers };
        *argument = ScalarUDF::from(function).call(vec![argument.clone()]);
    }
}

/// Becomes a cast once the type of its argument is known.
#[derive(Debug, PartialEq, Eq, Hash)]
struct Widen {
    signature: Signature,
    widens_integers: bool,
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
            integer if integer.is_integer() && self.widens_integers => DataType::Decimal128(INTEGER_PRECISION, 0),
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

/// Makes an integer overflow an error, and keeps text from being rounded to the scale of a decimal beside it.
#[derive(Debug)]
pub struct ExactOperators;

impl FunctionRewrite for ExactOperators {
    fn name(&self) -> &str {
        "exact_operators"
    }

    fn rewrite(&self, mut expression: Expr, schema: &DFSchema, _config: &ConfigOptions) -> Result<Transformed<Expr>> {
        match &mut expression {
            Expr::BinaryExpr(BinaryExpr { op: Operator::Plus | Operator::Minus | Operator::Multiply, .. }) => {
                return Ok(check_overflow(expression, schema));
            }
            Expr::BinaryExpr(BinaryExpr { left, op, right }) if op.negate().is_some() => {
                convert_text_operands([&mut **left, right], schema)?;
            }
            Expr::Between(between) => {
                convert_text_operands([&mut *between.expr, &mut between.low, &mut between.high], schema)?;
            }
            Expr::InList(in_list) => {
                convert_text_operands([&mut *in_list.expr].into_iter().chain(&mut in_list.list), schema)?;
            }
            Expr::InSubquery(in_subquery) => {
                let column_type = in_subquery.subquery.subquery.schema().field(0).data_type();
                let mut column = cast(lit(ScalarValue::Null), column_type.clone());
                convert_text_operands([&mut *in_subquery.expr, &mut column], schema)?;
            }
            Expr::Case(case) => {
                let conditions = case.when_then_expr.iter_mut().map(|(condition, _)| &mut **condition);
                convert_text_operands(conditions.chain(case.expr.as_deref_mut()), schema)?;
                let results = case.when_then_expr.iter_mut().map(|(_, result)| &mut **result);
                convert_text_operands(results.chain(case.else_expr.as_deref_mut()), schema)?;
            }
            Expr::ScalarFunction(call)
                if matches!(call.name(), "coalesce" | "nvl" | "nullif" | "greatest" | "least") =>
            {
                convert_text_operands(&mut call.args, schema)?;
            }
            _ => return Ok(Transformed::no(expression)),
        }
        Ok(Transformed::yes(expression))
    }
}

/// The columns of `USING` are compared outside any expression, so [`ExactOperators`] does not see them together.
pub fn check_join_keys(plan: &LogicalPlan) -> Result<()> {
    let result = plan.apply_with_subqueries(|plan| {
        if let LogicalPlan::Join(join) = plan {
            for (mut left, mut right) in join.on.iter().cloned() {
                convert_text_operands([&mut left, &mut right], &join.schema)?;
            }
        }
        Ok(TreeNodeRecursion::Continue)
    });
    result.map(drop)
}

/// `operands` will get one type. If one is a decimal, a text literal becomes its exact number, and other text is an error.
fn convert_text_operands<'a>(operands: impl IntoIterator<Item = &'a mut Expr>, schema: &DFSchema) -> Result<()> {
    let operands =
        Vec::from_iter(operands.into_iter().filter_map(|operand| Some((operand.get_type(schema).ok()?, operand))));
    if operands.iter().any(|(data_type, _)| data_type.is_decimal()) {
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
        (Ok(data_type), Expr::BinaryExpr(BinaryExpr { left, op, right })) if data_type.is_integer() => {
            let signature = Signature::exact(vec![data_type.clone(); 2], Volatility::Immutable);
            let function = ScalarUDF::from(CheckedOperator { signature, operator: op });
            Transformed::yes(function.call(vec![cast(*left, data_type.clone()), cast(*right, data_type)]))
        }
        (_, expression) => Transformed::no(expression),
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct CheckedOperator {
    signature: Signature,
    operator: Operator,
}

impl ScalarUDFImpl for CheckedOperator {
    fn name(&self) -> &str {
        match self.operator {
            Operator::Plus => "checked_add",
            Operator::Minus => "checked_subtract",
            _ => "checked_multiply",
        }
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, types: &[DataType]) -> Result<DataType> {
        Ok(types[0].clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let kernel = match self.operator {
            Operator::Plus => numeric::add,
            Operator::Minus => numeric::sub,
            _ => numeric::mul,
        };
        datum::apply(&call.args[0], &call.args[1], kernel)
    }
}
