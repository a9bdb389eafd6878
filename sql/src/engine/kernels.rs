//! Computations on arrays that give PostgreSQL's result or an error. The optimizer cannot see into them.

use std::sync::Arc;

use datafusion::arrow::array::{Array, ArrayRef, AsArray, BinaryArray, Decimal128Array, Decimal256Array, StringArray};
use datafusion::arrow::compute::kernels::numeric;
use datafusion::arrow::compute::{CastOptions, cast_with_options, try_binary};
use datafusion::arrow::datatypes::{
    DECIMAL256_MAX_PRECISION, DataType, Decimal256Type, Float64Type, Int64Type, IntervalMonthDayNanoType, i256,
};
use datafusion::arrow::error::ArrowError;
use datafusion::common::exec_err;
use datafusion::error::Result;
use datafusion::logical_expr::{
    ColumnarValue, Expr, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};
use datafusion::physical_expr_common::datum;

use crate::json::ScaledNumber;

const NANOSECONDS_PER_DAY: i128 = 86_400_000_000_000;
/// As PostgreSQL assumes when it compares intervals.
const DAYS_PER_MONTH: i128 = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kernel {
    Add,
    Subtract,
    Multiply,
    /// Of two `Float64` or two `Decimal256` values.
    Divide,
    RoundingCast,
    /// A value that would be rounded is an error.
    ExactCast,
    CountNanoseconds,
    /// Rounds half to even.
    RoundFloat,
    /// Returns its argument. Zero or a negative number is an error.
    CheckLogarithmArgument,
    /// Replaces a negative array index, which DataFusion counts from the end, with 0.
    ClampIndex,
    /// From the replacement syntax of PostgreSQL's `regexp_replace` to that of the `regex` crate.
    ConvertReplacement,
    ParseBytea,
}

impl Kernel {
    pub fn call(self, arguments: Vec<Expr>, return_type: DataType) -> Expr {
        let signature = Signature::variadic_any(Volatility::Immutable);
        ScalarUDF::from(KernelFunction { kernel: self, name: format!("{self:?}"), signature, return_type })
            .call(arguments)
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct KernelFunction {
    kernel: Kernel,
    name: String,
    signature: Signature,
    return_type: DataType,
}

impl ScalarUDFImpl for KernelFunction {
    fn name(&self) -> &str {
        &self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, _types: &[DataType]) -> Result<DataType> {
        Ok(self.return_type.clone())
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> Result<ColumnarValue> {
        let get_array = |index: usize| call.args[index].to_array(call.number_rows);
        Ok(ColumnarValue::Array(match self.kernel {
            Kernel::Add => return datum::apply(&call.args[0], &call.args[1], numeric::add),
            Kernel::Subtract => return datum::apply(&call.args[0], &call.args[1], numeric::sub),
            Kernel::Multiply => return datum::apply(&call.args[0], &call.args[1], numeric::mul),
            Kernel::Divide => divide_arrays(&get_array(0)?, &get_array(1)?, &self.return_type)?,
            Kernel::RoundingCast => cast_rounding(&get_array(0)?, &self.return_type)?,
            Kernel::ExactCast => cast_exactly(&get_array(0)?, &self.return_type)?,
            Kernel::CountNanoseconds => count_nanoseconds(&get_array(0)?, &self.return_type),
            Kernel::RoundFloat => cast_array(&round_floats(&get_array(0)?)?, &self.return_type)?,
            Kernel::CheckLogarithmArgument => check_logarithm_arguments(get_array(0)?)?,
            Kernel::ClampIndex => {
                Arc::new(get_array(0)?.as_primitive::<Int64Type>().unary::<_, Int64Type>(|index| index.max(0)))
            }
            Kernel::ConvertReplacement => {
                let texts = get_array(0)?;
                Arc::new(StringArray::from_iter(
                    texts.as_string::<i32>().iter().map(|text| text.map(convert_replacement)),
                ))
            }
            Kernel::ParseBytea => {
                let texts = get_array(0)?;
                let values = texts.as_string::<i32>().iter().map(|text| text.map(decode_bytea).transpose());
                Arc::new(values.collect::<Result<BinaryArray>>()?)
            }
        }))
    }
}

/// A value that is out of range is an error, not NULL.
pub fn cast_array(array: &dyn Array, data_type: &DataType) -> Result<ArrayRef> {
    Ok(cast_with_options(array, data_type, &CastOptions { safe: false, ..CastOptions::default() })?)
}

/// The digits after the decimal point: 0 for any type but a decimal.
pub fn get_scale(data_type: &DataType) -> i8 {
    match data_type {
        DataType::Decimal128(_, scale) | DataType::Decimal256(_, scale) => (*scale).max(0),
        _ => 0,
    }
}

/// With 40 whole digits. More would leave no room for the scale of another operand.
pub fn create_wide_decimal(scale: i8) -> DataType {
    DataType::Decimal256(DECIMAL256_MAX_PRECISION.min(40 + scale.unsigned_abs()), scale)
}

fn divide_arrays(dividends: &ArrayRef, divisors: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    if let Some(dividends) = dividends.as_primitive_opt::<Float64Type>() {
        let divide = |dividend, divisor: f64| {
            if divisor == 0.0 { Err(ArrowError::DivideByZero) } else { Ok(dividend / divisor) }
        };
        return Ok(Arc::new(try_binary::<_, _, _, Float64Type>(
            dividends,
            divisors.as_primitive::<Float64Type>(),
            divide,
        )?));
    }
    let exponent = get_scale(data_type) as u32 + get_scale(divisors.data_type()) as u32;
    let factor = i256::from(10).checked_pow(exponent - get_scale(dividends.data_type()) as u32);
    let divide = |dividend: i256, divisor: i256| {
        // Adding half of the divisor rounds half away from zero.
        let half = divisor.wrapping_abs() / i256::from(2) * dividend.signum();
        let dividend = factor.and_then(|factor| dividend.checked_mul(factor)?.checked_add(half));
        let dividend = dividend.ok_or_else(|| ArrowError::ArithmeticOverflow("a quotient exceeds 76 digits".into()))?;
        dividend.checked_div(divisor).ok_or(ArrowError::DivideByZero)
    };
    let quotients: Decimal256Array =
        try_binary(dividends.as_primitive::<Decimal256Type>(), divisors.as_primitive::<Decimal256Type>(), divide)?;
    Ok(Arc::new(quotients.with_data_type(data_type.clone())))
}

/// Arrow truncates in a cast to an integer, and rounds the binary value of a float instead of its decimal digits.
fn cast_rounding(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    let source_type = array.data_type();
    let rounded: ArrayRef = if source_type.is_floating() {
        let floats = cast_array(array, &DataType::Float64)?;
        let floats = floats.as_primitive::<Float64Type>();
        if data_type.is_integer() {
            round_floats(array)?
        } else {
            let fraction_digits =
                if *source_type == DataType::Float64 { f64::DIGITS } else { f32::DIGITS } as usize - 1;
            let format = |float: f64| format!("{float:.fraction_digits$e}").parse().unwrap_or(float).to_string();
            Arc::new(StringArray::from_iter(floats.iter().map(|float| float.map(format))))
        }
    } else if source_type.is_decimal() && data_type.is_integer() {
        cast_array(array, &create_wide_decimal(0))?
    } else {
        array.clone()
    };
    cast_array(&rounded, data_type)
}

fn cast_exactly(array: &ArrayRef, data_type: &DataType) -> Result<ArrayRef> {
    let (result, scale) = (cast_array(array, data_type)?, get_scale(data_type));
    let is_exact = if array.data_type().is_string() {
        let texts = cast_array(array, &DataType::Utf8)?;
        let mut numbers = texts.as_string::<i32>().iter().flatten().map(|text| ScaledNumber::parse(text.trim_ascii()));
        numbers.all(|number| number.is_some_and(|number| number.scale <= scale as u32))
    } else {
        *cast_array(&result, array.data_type())? == **array
    };
    if !is_exact {
        return exec_err!("a value would be rounded to {scale} decimal places; cast it to numeric(precision, scale)");
    }
    Ok(result)
}

fn round_floats(array: &ArrayRef) -> Result<ArrayRef> {
    let floats = cast_array(array, &DataType::Float64)?;
    Ok(Arc::new(floats.as_primitive::<Float64Type>().unary::<_, Float64Type>(f64::round_ties_even)))
}

fn check_logarithm_arguments(array: ArrayRef) -> Result<ArrayRef> {
    let floats = cast_array(&array, &DataType::Float64)?;
    match floats.as_primitive::<Float64Type>().iter().flatten().find(|float| *float <= 0.0) {
        Some(float) => exec_err!("cannot take the logarithm of {float}; the argument must be greater than zero"),
        None => Ok(array),
    }
}

fn convert_replacement(replacement: &str) -> String {
    let (mut result, mut characters) = (String::new(), replacement.chars().peekable());
    while let Some(character) = characters.next() {
        match character {
            '$' => result.push_str("$$"),
            '\\' => match characters.next_if(|next| matches!(next, '1'..='9' | '&' | '\\')) {
                Some('&') => result.push_str("${0}"),
                Some(group @ '1'..='9') => result.extend(['$', '{', group, '}']),
                // DataFusion takes a backslash before a digit for a group. The undefined group expands to nothing.
                _ => result.push_str("\\${undefined}"),
            },
            _ => result.push(character),
        }
    }
    result
}

fn decode_bytea(text: &str) -> Result<Vec<u8>> {
    let bytes = match text.strip_prefix("\\x") {
        Some(digits) => {
            let parse_digit = |digit: &u8| char::from(*digit).to_digit(16);
            let parse_pair = |pair: &[u8]| Some((parse_digit(&pair[0])? * 16 + parse_digit(pair.get(1)?)?) as u8);
            digits.as_bytes().chunks(2).map(parse_pair).collect()
        }
        None => (!text.contains('\\')).then(|| text.into()),
    };
    match bytes {
        Some(bytes) => Ok(bytes),
        None => exec_err!("cannot cast '{text:.60}' to bytea; write \\x and pairs of hex digits, or no backslash"),
    }
}

fn count_nanoseconds(intervals: &ArrayRef, data_type: &DataType) -> ArrayRef {
    let counts: Decimal128Array = intervals.as_primitive::<IntervalMonthDayNanoType>().unary(|interval| {
        let day_count = i128::from(interval.months) * DAYS_PER_MONTH + i128::from(interval.days);
        day_count * NANOSECONDS_PER_DAY + i128::from(interval.nanoseconds)
    });
    Arc::new(counts.with_data_type(data_type.clone()))
}
