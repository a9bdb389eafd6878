//! `numeric` and `float8`.
//!
//! In PostgreSQL each `numeric` value has its own scale, which decides its text and the digits of a quotient. An Arrow
//! column has one scale, so a value read from a column of mixed scales has only bounds for its own. An operation whose
//! result depends on that scale then fails.

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, Pow, RoundingMode, Signed, ToPrimitive, Zero};
use datafusion::arrow::datatypes::{DataType, i256};

use super::{fail, refuse};
use crate::error::Result;

/// A sum of ten billion values of this precision cannot overflow 256 bits.
const MAX_PRECISION: u8 = 65;
pub const MAX_SCALE: i8 = 40;
/// Of text that is cast to `numeric` without a scale. A greater bound would leave the digits of its quotients unknown.
pub const PARSED_TEXT_SCALE: i8 = 10;
/// Bounds the work of one operation.
const MAX_EXPONENT: i64 = 400;
const MIN_QUOTIENT_DIGITS: i64 = 16;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NumericType {
    pub scale: i8,
    /// Every value has `scale` in PostgreSQL. Otherwise `scale` is an upper bound.
    pub is_fixed: bool,
}

impl NumericType {
    pub const fn fixed(scale: i8) -> Self {
        Self { scale, is_fixed: true }
    }

    pub const fn variable(scale: i8) -> Self {
        Self { scale, is_fixed: false }
    }

    /// Any type but a decimal has the scale 0.
    pub fn from_arrow(data_type: &DataType) -> Self {
        match *data_type {
            DataType::Decimal128(_, scale) => Self::fixed(scale),
            DataType::Decimal256(precision, scale) => Self { scale, is_fixed: precision % 2 == MAX_PRECISION % 2 },
            _ => Self::fixed(0),
        }
    }

    /// The parity of the precision stores `is_fixed`, which so passes through every operator and `sum`.
    pub fn to_arrow(self) -> DataType {
        let is_fixed = self.is_fixed && self.scale <= MAX_SCALE;
        DataType::Decimal256(MAX_PRECISION + u8::from(!is_fixed), self.scale.min(MAX_SCALE))
    }

    /// The type of a column that has values of both types.
    pub fn merge(self, other: Self) -> Self {
        Self { scale: self.scale.max(other.scale), is_fixed: self.is_fixed && self == other }
    }
}

#[derive(Clone, Debug)]
pub struct Numeric {
    /// Its scale is not negative, and is the lower bound of PostgreSQL's.
    number: BigDecimal,
    max_scale: i64,
    /// A quotient of which PostgreSQL may compute more digits. Only [`Self::round`] can use it.
    is_approximate: bool,
}

impl From<BigDecimal> for Numeric {
    fn from(number: BigDecimal) -> Self {
        let scale = number.fractional_digit_count();
        let number = if scale < 0 { number.with_scale(0) } else { number };
        Self { number, max_scale: scale.max(0), is_approximate: false }
    }
}

impl From<i64> for Numeric {
    fn from(integer: i64) -> Self {
        BigDecimal::from(integer).into()
    }
}

impl Numeric {
    pub fn new(mantissa: i128, scale: i64) -> Self {
        BigDecimal::new(mantissa.into(), scale).into()
    }

    pub fn from_mantissa(mantissa: i256, NumericType { scale, is_fixed }: NumericType) -> Self {
        let number = BigDecimal::new(BigInt::from_signed_bytes_le(&mantissa.to_le_bytes()), scale.into());
        Self { max_scale: scale.into(), ..Self::from(if is_fixed { number } else { number.normalized() }) }
    }

    pub fn parse(text: &str) -> Result<Self> {
        let is_short = |number: &BigDecimal| number.fractional_digit_count().abs() <= MAX_EXPONENT;
        match check_number_syntax(text).and_then(|text| text.parse().ok()).filter(is_short) {
            Some(number) => Ok(BigDecimal::into(number)),
            None => fail(format!("'{text:.60}' is not a finite numeric")),
        }
    }

    pub fn from_float(float: f64) -> Result<Self> {
        Ok(Self::parse(&format!("{float:.14e}"))?.number.normalized().into())
    }

    pub fn get_type(&self) -> NumericType {
        NumericType { scale: self.max_scale.min(i8::MAX.into()) as i8, is_fixed: self.get_scale() == self.max_scale }
    }

    fn get_scale(&self) -> i64 {
        self.number.fractional_digit_count()
    }

    fn get_exact(&self) -> Result<&BigDecimal> {
        if self.is_approximate {
            return refuse(
                "the last digits of this quotient or average depend on the scale of each operand, which varies; \
                 round the result, or cast the operands to numeric(precision, scale)",
            );
        }
        Ok(&self.number)
    }

    /// Fails if a digit would be lost.
    pub fn to_mantissa(&self, precision: u8, scale: i8) -> Result<i256> {
        let number = self.get_exact()?;
        let rescaled = number.with_scale(scale.into());
        if self.get_scale() > scale.into() && rescaled != *number {
            return refuse(format!(
                "{self:.60} has more than {scale} decimal places; round it, or cast it to numeric(precision, scale)"
            ));
        }
        if rescaled.digits() > precision.into() {
            return fail(format!(
                "numeric overflow: {self:.60} has more than {} whole digits",
                precision as i8 - scale
            ));
        }
        let (mantissa, _) = rescaled.into_bigint_and_scale();
        let (mut bytes, digits) = ([if mantissa.is_negative() { 0xFF } else { 0 }; 32], mantissa.to_signed_bytes_le());
        bytes[..digits.len()].copy_from_slice(&digits);
        Ok(i256::from_le_bytes(bytes))
    }

    pub fn pad_scale(&self, scale: i8) -> Self {
        self.number.with_scale(self.get_scale().max(scale.into())).into()
    }

    pub fn to_integer(&self) -> Result<Option<i64>> {
        Ok(self.round(0, RoundingMode::HalfUp)?.number.to_i64())
    }

    pub fn to_float(&self) -> Result<f64> {
        parse_float(&self.get_exact()?.to_plain_string())
    }

    pub fn to_text(&self) -> Result<String> {
        if !self.get_type().is_fixed {
            return refuse("the text of this numeric depends on its scale, which varies; write round(x, places)::text");
        }
        Ok(self.get_exact()?.to_plain_string())
    }

    /// For an operation whose result has the greater of its operands' scales.
    pub fn combine(&self, other: &Self, operation: fn(BigInt, BigInt) -> BigInt) -> Result<Self> {
        let scale = self.get_scale().max(other.get_scale());
        let align = |operand: &BigDecimal| operand.with_scale(scale).into_bigint_and_scale().0;
        let number = BigDecimal::new(operation(align(self.get_exact()?), align(other.get_exact()?)), scale);
        Ok(Self { max_scale: self.max_scale.max(other.max_scale), ..number.into() })
    }

    pub fn map(&self, operation: fn(&BigDecimal) -> BigDecimal) -> Self {
        Self { number: operation(&self.number), ..*self }
    }

    pub fn get_sign(&self) -> Result<Self> {
        Ok(self.get_exact()?.signum().into())
    }

    pub fn multiply(&self, other: &Self) -> Result<Self> {
        let (left, right) = (self.get_exact()?.as_bigint_and_scale(), other.get_exact()?.as_bigint_and_scale());
        let product = BigDecimal::new(&*left.0 * &*right.0, left.1 + right.1);
        if product.digits().max((left.1 + right.1) as u64) > MAX_EXPONENT as u64 {
            return fail(format!("numeric overflow: a product has more than {MAX_EXPONENT} digits"));
        }
        Ok(Self { max_scale: self.max_scale + other.max_scale, ..product.into() })
    }

    pub fn compute_remainder(&self, divisor: &Self) -> Result<Self> {
        check_divisor(divisor.number.is_zero())?;
        self.combine(divisor, |dividend, divisor| dividend % divisor)
    }

    /// Chooses the scale as PostgreSQL's `select_div_scale` does.
    pub fn divide(&self, divisor: &Self) -> Result<Self> {
        let (left, right) = (self.get_exact()?, divisor.get_exact()?);
        check_divisor(right.is_zero())?;
        let ((left_weight, left_digit), (right_weight, right_digit)) = (get_first_digit(left), get_first_digit(right));
        let weight = left_weight - right_weight - i64::from(left_digit <= right_digit);
        let scale = (MIN_QUOTIENT_DIGITS - weight * 4).max(self.get_scale()).max(divisor.get_scale());
        if scale.max(weight * 4) > MAX_EXPONENT {
            return fail(format!("numeric overflow: a quotient has more than {MAX_EXPONENT} digits"));
        }
        let dividend = left.with_scale(scale + divisor.get_scale()).into_bigint_and_scale().0;
        let mantissa = right.as_bigint_and_scale().0;
        // Adding half of the divisor rounds half away from zero.
        let quotient = (&dividend + mantissa.abs() / 2 * dividend.signum()) / &*mantissa;
        let max_scale = scale.max(self.max_scale).max(divisor.max_scale);
        let is_approximate = max_scale > scale && !(dividend % &*mantissa).is_zero();
        Ok(Self { number: BigDecimal::new(quotient, scale), max_scale, is_approximate })
    }

    pub fn round(&self, scale: i32, mode: RoundingMode) -> Result<Self> {
        if i64::from(scale).abs() > MAX_SCALE.into() {
            return refuse(format!("rounding to {scale} decimal places is not supported; the limit is {MAX_SCALE}"));
        }
        let round = |number: &BigDecimal| number.with_scale_round(scale.into(), mode);
        let error = || BigDecimal::new(1.into(), self.get_scale());
        if self.is_approximate && round(&(&self.number - error())) != round(&(&self.number + error())) {
            self.get_exact()?;
        }
        Ok(round(&self.number).into())
    }

    /// The cast to `numeric(precision, scale)`.
    pub fn constrain(&self, precision: i32, scale: i32) -> Result<Self> {
        let rounded = self.round(scale, RoundingMode::HalfUp)?;
        if scale < 0 || precision < scale.max(1) || rounded.number.digits() > precision as u64 {
            return fail(format!("numeric overflow: {self:.60} does not fit numeric({precision}, {scale})"));
        }
        Ok(rounded)
    }
}

impl std::fmt::Display for Numeric {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.pad(&self.number.to_plain_string())
    }
}

/// The exponent and the value of the first digit in base 10,000.
fn get_first_digit(number: &BigDecimal) -> (i64, BigInt) {
    if number.is_zero() {
        return (0, BigInt::zero());
    }
    let (mantissa, scale) = number.as_bigint_and_scale();
    let weight = (number.digits() as i64 - 1 - scale).div_euclid(4);
    let shift = scale + weight * 4;
    let factor: BigInt = Pow::pow(BigInt::from(10), shift.unsigned_abs());
    (weight, if shift < 0 { mantissa.abs() * factor } else { mantissa.abs() / factor })
}

pub fn check_divisor(is_zero: bool) -> Result<()> {
    if is_zero { fail("division by zero") } else { Ok(()) }
}

/// Returns `text` without spaces, if it is a decimal number with an optional exponent.
fn check_number_syntax(text: &str) -> Option<&str> {
    let text = text.trim_ascii();
    let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let digits = digits.strip_prefix(['+', '-']).unwrap_or(digits).replacen('.', "", 1);
    let has_digits =
        (1..=MAX_EXPONENT as usize).contains(&digits.len()) && digits.bytes().all(|byte| byte.is_ascii_digit());
    (has_digits && exponent.parse::<i16>().is_ok()).then_some(text)
}

pub fn parse_float(text: &str) -> Result<f64> {
    match check_number_syntax(text).and_then(|text| text.parse().ok()) {
        Some(float) => check_float(float, float != 0.0 || Numeric::parse(text)?.number.is_zero()),
        None => fail(format!("'{text:.60}' is not a finite float8")),
    }
}

/// The shortest digits that identify `float`, in PostgreSQL's notation.
pub fn format_float(float: f64) -> String {
    let scientific_text = format!("{float:e}");
    let (digits, exponent) = scientific_text.split_once('e').expect("the float is finite");
    match exponent.parse::<i32>().expect("the exponent is an integer") {
        -4..15 => float.to_string(),
        exponent => format!("{digits}e{exponent:+03}"),
    }
}

pub fn check_float(float: f64, may_be_zero: bool) -> Result<f64> {
    if !float.is_finite() || float == 0.0 && !may_be_zero {
        return fail("float8 overflow or underflow: the value is out of range");
    }
    Ok(float)
}

pub fn check_integer<T: TryFrom<i64>>(integer: Option<impl Into<i64>>) -> Result<T> {
    match integer.and_then(|integer| integer.into().try_into().ok()) {
        Some(integer) => Ok(integer),
        None => fail(format!("integer overflow: the value does not fit {} bits", size_of::<T>() * 8)),
    }
}

pub fn parse_integer<T: TryFrom<i64>>(text: &str) -> Result<T> {
    match text.trim_ascii().parse::<i64>() {
        Ok(integer) => check_integer(Some(integer)),
        Err(_) => fail(format!("'{text:.60}' is not an integer of at most 64 bits")),
    }
}
