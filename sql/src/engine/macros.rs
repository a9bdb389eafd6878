//! Functions that expand to other expressions once the types of their arguments, parameters included, are known.

use std::sync::Arc;

use datafusion::arrow::datatypes::{DataType, Field, FieldRef, IntervalUnit, TimeUnit};
use datafusion::common::{DFSchema, ScalarValue, internal_err, not_impl_err, plan_err};
use datafusion::error::Result;
use datafusion::functions::datetime::expr_fn::{date_part, to_local_time};
use datafusion::logical_expr::planner::{ExprPlanner, PlannerResult, RawBinaryExpr};
use datafusion::logical_expr::simplify::{ExprSimplifyResult, SimplifyContext};
use datafusion::logical_expr::{
    ColumnarValue, Expr, ExprSchemable, Operator, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl,
    Signature, Volatility, binary_expr, cast, lit,
};
use datafusion::sql::sqlparser::ast::BinaryOperator;

use super::kernels::{Kernel, create_wide_decimal, get_scale};

/// The least scale of a quotient.
pub const QUOTIENT_SCALE: i8 = 20;
/// The digits of the greatest 64-bit integer.
pub const INTEGER_TYPE: DataType = DataType::Decimal128(20, 0);
/// The type of text that is cast to `numeric` without a scale.
const PARSED_TEXT_TYPE: DataType = DataType::Decimal128(38, 10);
/// In the epoch of an interval, a year has 365.25 days, which is 5.25 more than 12 months of 30 days.
const EXTRA_SECONDS_PER_YEAR: i128 = 453_600;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Macro {
    Divide,
    AddInterval,
    SubtractInterval,
    /// A cast to the type of the second argument.
    CastNumber,
    /// A cast to `numeric` without a scale.
    CastNumeric,
    AtTimeZone,
    Extract,
    DatePart,
}

impl Macro {
    /// Those that a statement calls by name.
    pub const NAMED: [Self; 5] = [Self::CastNumber, Self::CastNumeric, Self::AtTimeZone, Self::Extract, Self::DatePart];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Divide => "divide",
            Self::AddInterval => "add_interval",
            Self::SubtractInterval => "subtract_interval",
            Self::CastNumber => "cast_number",
            Self::CastNumeric => "cast_numeric",
            Self::AtTimeZone => "at_time_zone",
            Self::Extract => "extract_part",
            Self::DatePart => "date_part",
        }
    }

    pub fn create_function(self) -> ScalarUDF {
        let argument_count = if self == Self::CastNumeric { 1 } else { 2 };
        MacroFunction { kind: self, signature: Signature::any(argument_count, Volatility::Immutable) }.into()
    }

    pub fn find_in(function: &ScalarUDF) -> Option<Self> {
        function.inner().downcast_ref::<MacroFunction>().map(|function| function.kind)
    }

    pub fn expand(self, arguments: &[Expr], schema: &DFSchema) -> Result<Expr> {
        let (Some(left), Some(right)) = (arguments.first().cloned(), arguments.last().cloned()) else {
            return plan_err!("{} has no argument", self.get_name());
        };
        let (left_type, right_type) = (left.get_type(schema)?, right.get_type(schema)?);
        let convert_date = |operand, data_type| match data_type {
            DataType::Date32 => cast(operand, DataType::Timestamp(TimeUnit::Microsecond, None)),
            _ => operand,
        };
        let has_interval = [&left_type, &right_type].into_iter().any(is_interval);
        Ok(match self {
            Self::Divide => expand_division((left, left_type), (right, right_type)),
            Self::AddInterval if has_interval => convert_date(left, left_type) + convert_date(right, right_type),
            Self::SubtractInterval if has_interval => convert_date(left, left_type) - right,
            Self::AddInterval => left + right,
            Self::SubtractInterval => left - right,
            Self::CastNumber => Kernel::RoundingCast.call(vec![left], right_type),
            Self::CastNumeric if left_type.is_decimal() => left,
            Self::CastNumeric if left_type.is_integer() => cast(left, INTEGER_TYPE),
            Self::CastNumeric if left_type.is_floating() => {
                Kernel::RoundingCast.call(vec![left], create_wide_decimal(QUOTIENT_SCALE))
            }
            Self::CastNumeric => Kernel::ExactCast.call(vec![cast(left, DataType::Utf8)], PARSED_TEXT_TYPE),
            Self::AtTimeZone => expand_time_zone(left, &left_type, get_text(&right)?)?,
            Self::Extract => expand_extraction(get_text(&left)?, right, &right_type)?,
            Self::DatePart => cast(expand_extraction(get_text(&left)?, right, &right_type)?, DataType::Float64),
        })
    }
}

pub fn is_interval(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Interval(_) | DataType::Duration(_))
}

/// The length of `interval`, as a decimal.
pub fn count_seconds(interval: Expr) -> Expr {
    let interval = cast(interval, DataType::Interval(IntervalUnit::MonthDayNano));
    Kernel::CountNanoseconds.call(vec![interval], DataType::Decimal128(28, 9))
}

fn get_text(argument: &Expr) -> Result<&str> {
    match argument.as_literal().and_then(ScalarValue::try_as_str) {
        Some(Some(text)) => Ok(text),
        _ => not_impl_err!("a time zone or the name of a date's part must be a text literal"),
    }
}

fn expand_division((left, left_type): (Expr, DataType), (right, right_type): (Expr, DataType)) -> Expr {
    let types = [&left_type, &right_type];
    if types.into_iter().any(is_interval) {
        left / right
    } else if types.into_iter().any(DataType::is_floating) {
        Kernel::Divide.call(vec![cast(left, DataType::Float64), cast(right, DataType::Float64)], DataType::Float64)
    } else if types.into_iter().any(DataType::is_decimal) {
        let scale = QUOTIENT_SCALE.max(get_scale(&left_type)).max(get_scale(&right_type));
        let widen = |operand, data_type: DataType| match data_type.is_string() {
            true => Kernel::ExactCast.call(vec![operand], create_wide_decimal(QUOTIENT_SCALE)),
            false => cast(operand, create_wide_decimal(get_scale(&data_type))),
        };
        Kernel::Divide.call(vec![widen(left, left_type), widen(right, right_type)], create_wide_decimal(scale))
    } else {
        cast(left, DataType::Int64) / cast(right, DataType::Int64)
    }
}

/// A local time becomes an instant, and an instant becomes a local time.
fn expand_time_zone(time: Expr, data_type: &DataType, zone: &str) -> Result<Expr> {
    if zone.starts_with(['+', '-']) {
        return not_impl_err!("the sign of the time zone '{zone:.60}' is ambiguous; use a name such as 'Asia/Tokyo'");
    }
    let convert = |time, zone: &str| cast(time, DataType::Timestamp(TimeUnit::Nanosecond, Some(zone.into())));
    Ok(match data_type {
        DataType::Timestamp(_, None) => convert(convert(time, zone), "UTC"),
        _ => to_local_time(vec![convert(convert(time, "UTC"), zone)]),
    })
}

/// DataFusion's parts are integers without the fraction of a second, and its hours of a duration include the days.
fn expand_extraction(part: &str, time: Expr, data_type: &DataType) -> Result<Expr> {
    let part = part.to_ascii_lowercase();
    let extract = |part: &str, scale| cast(date_part(lit(part), time.clone()), DataType::Decimal128(20, scale));
    let scale_microseconds = |scale| extract("microsecond", 0) * lit(ScalarValue::Decimal128(Some(1), 6, scale));
    Ok(match (part.trim_end_matches('s'), data_type) {
        ("epoch", DataType::Duration(_)) => count_seconds(time),
        ("epoch", DataType::Interval(_)) => {
            let extra_seconds = lit(ScalarValue::Decimal128(Some(EXTRA_SECONDS_PER_YEAR), 6, 0));
            count_seconds(time.clone()) + extract("year", 0) * extra_seconds
        }
        ("epoch", _) => extract(&part, 6),
        (name, DataType::Duration(_)) if name != "day" => {
            return not_impl_err!("only the epoch and the days of a difference of times can be extracted");
        }
        ("second", _) => scale_microseconds(6),
        ("millisecond", _) => scale_microseconds(3),
        _ => extract(&part, 0),
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct MacroFunction {
    kind: Macro,
    signature: Signature,
}

impl ScalarUDFImpl for MacroFunction {
    fn name(&self) -> &str {
        self.kind.get_name()
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        internal_err!("the type of {} depends on its literals", self.name())
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs<'_>) -> Result<FieldRef> {
        let arguments = call.arg_fields.iter().zip(call.scalar_arguments).map(|(field, literal)| match literal {
            Some(literal) => lit((*literal).clone()),
            None => cast(lit(ScalarValue::Null), field.data_type().clone()),
        });
        let schema = DFSchema::empty();
        let data_type = self.kind.expand(&Vec::from_iter(arguments), &schema)?.get_type(&schema)?;
        Ok(Arc::new(Field::new(self.name(), data_type, true)))
    }

    /// The arguments of a table function are simplified without being analyzed.
    fn simplify(&self, arguments: Vec<Expr>, context: &SimplifyContext) -> Result<ExprSimplifyResult> {
        self.kind.expand(&arguments, context.schema()).map(ExprSimplifyResult::Simplified)
    }

    fn invoke_with_args(&self, _call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("{} was not expanded", self.name())
    }
}

/// Plans the operators whose type differs from DataFusion's.
#[derive(Debug)]
pub struct MacroOperators;

impl ExprPlanner for MacroOperators {
    fn plan_binary_op(&self, operation: RawBinaryExpr, schema: &DFSchema) -> Result<PlannerResult<RawBinaryExpr>> {
        let types =
            [&operation.left, &operation.right].map(|operand| operand.get_type(schema).unwrap_or(DataType::Null));
        // Two parameters have no type yet.
        let has_date = types.iter().all(DataType::is_null)
            || types.iter().any(|data_type| *data_type == DataType::Date32 || is_interval(data_type));
        let (kind, operator) = match operation.op {
            BinaryOperator::Divide => (Macro::Divide, Operator::Divide),
            BinaryOperator::Plus if has_date => (Macro::AddInterval, Operator::Plus),
            BinaryOperator::Minus if has_date => (Macro::SubtractInterval, Operator::Minus),
            _ => return Ok(PlannerResult::Original(operation)),
        };
        match binary_expr(operation.left, operator, operation.right).infer_placeholder_types(schema)?.0 {
            Expr::BinaryExpr(operation) => {
                Ok(PlannerResult::Planned(kind.create_function().call(vec![*operation.left, *operation.right])))
            }
            _ => internal_err!("inferring types replaced an operator"),
        }
    }
}
