//! JSON numbers at any precision.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use serde::de::IgnoredAny;

use super::InvalidInput;

/// The greatest magnitude of the exponent after `e`. Adding a digit count to it cannot overflow.
const MAX_WRITTEN_EXPONENT: u64 = 10u64.pow(18) - 1;
/// No 64-bit integer has more digits.
const MAX_INTEGER_DIGITS: i64 = 19;

/// An exact number, for the bounds of an index scan. `50`, `50.0` and `5e1` are one value.
///
/// Parse it from the text of a JSON number, or convert it from an integer or a finite `f64`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Decimal {
    /// The value is `sign * 0.digits * 10^exponent`.
    pub(super) sign: i8,
    pub(super) exponent: i64,
    /// No leading or trailing zeros.
    pub(super) digits: String,
}

impl Decimal {
    /// `text` is valid JSON without surrounding whitespace. `None` if it is not a number, or if its
    /// exponent exceeds `MAX_WRITTEN_EXPONENT`.
    pub(super) fn from_json(text: &str) -> Option<Self> {
        let (sign, text) = text.strip_prefix('-').map_or((1, text), |magnitude| (-1, magnitude));
        text.starts_with(|first: char| first.is_ascii_digit()).then_some(())?;
        let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
        let digits = [whole, fraction].concat();
        let digits = digits.trim_start_matches('0');
        if digits.is_empty() {
            return Some(Self { sign: 0, exponent: 0, digits: String::new() });
        }
        let exponent =
            exponent.parse::<i64>().ok().filter(|exponent| exponent.unsigned_abs() <= MAX_WRITTEN_EXPONENT)?;
        let exponent = exponent + digits.len() as i64 - fraction.len() as i64;
        Some(Self { sign, exponent, digits: digits.trim_end_matches('0').to_owned() })
    }

    /// `None` unless the value equals a 64-bit integer.
    pub fn to_integer(&self) -> Option<i64> {
        i64::try_from(self.get_floor()).ok().filter(|_| !self.has_fraction())
    }

    /// The greatest integer that is not greater than the value. Saturates outside the 64-bit range.
    pub(super) fn get_floor(&self) -> i128 {
        if self.exponent > MAX_INTEGER_DIGITS {
            return i128::MAX * i128::from(self.sign);
        }
        let whole_digits = self.digits.bytes().chain(std::iter::repeat(b'0')).take(self.exponent.max(0) as usize);
        let whole = whole_digits.fold(0, |whole, digit| whole * 10 + i128::from(digit - b'0'));
        if self.sign < 0 { -whole - i128::from(self.has_fraction()) } else { whole }
    }

    fn has_fraction(&self) -> bool {
        self.digits.len() as i64 > self.exponent
    }
}

impl Ord for Decimal {
    fn cmp(&self, other: &Self) -> Ordering {
        let magnitude = (self.exponent, &self.digits).cmp(&(other.exponent, &other.digits));
        self.sign.cmp(&other.sign).then(if self.sign < 0 { magnitude.reverse() } else { magnitude })
    }
}

impl PartialOrd for Decimal {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for Decimal {
    type Err = InvalidInput;

    fn from_str(text: &str) -> Result<Self, InvalidInput> {
        let is_json = text.trim_ascii() == text && serde_json::from_str::<IgnoredAny>(text).is_ok();
        is_json.then(|| Self::from_json(text)).flatten().ok_or_else(|| {
            InvalidInput(format!("{text:.40} is not a JSON number with an exponent of at most 18 digits"))
        })
    }
}

/// The number that `serde_json` writes for `float`, so `0.1` equals a stored `0.1`.
impl TryFrom<f64> for Decimal {
    type Error = InvalidInput;

    fn try_from(float: f64) -> Result<Self, InvalidInput> {
        let number = serde_json::Number::from_f64(float);
        number.ok_or_else(|| InvalidInput(format!("{float} is not a JSON number")))?.to_string().parse()
    }
}

impl From<i128> for Decimal {
    fn from(integer: i128) -> Self {
        Self::from_json(&integer.to_string()).expect("an integer is a JSON number")
    }
}

/// A JSON number. It has an exponent only if the plain form would need many zeros.
impl fmt::Display for Decimal {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (sign, digits) = (if self.sign < 0 { "-" } else { "" }, &self.digits);
        let width = self.exponent.unsigned_abs() as usize;
        match self.exponent {
            _ if self.sign == 0 => formatter.write_str("0"),
            -6..=0 => write!(formatter, "{sign}0.{:0<width$}{digits}", ""),
            1..=40 if self.has_fraction() => write!(formatter, "{sign}{}.{}", &digits[..width], &digits[width..]),
            1..=40 => write!(formatter, "{sign}{digits:0<width$}"),
            exponent => write!(formatter, "{sign}0.{digits}e{exponent}"),
        }
    }
}
