//! Reads JSON as text, so that a number keeps all of its digits.

use std::borrow::Cow;
use std::fmt;

use serde::Deserialize;
use serde::de::{Deserializer, MapAccess, Visitor};
use slotdb::json::JsonText;

#[derive(Deserialize)]
struct JsonString<'a>(#[serde(borrow)] Cow<'a, str>);

/// Calls `visit` with the name and the text of each member, in order. A `text` that is not an object has none.
pub fn visit_members<'a>(text: &'a str, visit: impl FnMut(&str, &'a str)) -> serde_json::Result<()> {
    if !text.trim_ascii_start().starts_with('{') {
        return serde_json::from_str(text).map(|serde::de::IgnoredAny| ());
    }
    let mut deserializer = serde_json::Deserializer::from_str(text);
    deserializer.deserialize_map(MemberVisitor(visit))?;
    deserializer.end()
}

/// The text of each element. A `text` that is not an array has none.
pub fn list_elements(text: &str) -> serde_json::Result<Vec<&str>> {
    if !text.trim_ascii_start().starts_with('[') {
        return serde_json::from_str(text).map(|serde::de::IgnoredAny| Vec::new());
    }
    Ok(serde_json::from_str::<Vec<JsonText<&str>>>(text)?.into_iter().map(JsonText::into_inner).collect())
}

/// `None` if `text` is not a JSON string.
pub fn decode_string(text: &str) -> Option<Cow<'_, str>> {
    match text.strip_prefix('"')?.strip_suffix('"') {
        Some(content) if !content.bytes().any(|byte| matches!(byte, ..b' ' | b'"' | b'\\')) => Some(content.into()),
        _ => serde_json::from_str(text).ok().map(|JsonString(content)| content),
    }
}

/// A number as `mantissa / 10^scale`, with the least scale that is not negative.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ScaledNumber {
    pub mantissa: i128,
    pub scale: u32,
}

impl ScaledNumber {
    /// `None` if `text` is not a number, or if the mantissa overflows.
    pub fn parse(text: &str) -> Option<Self> {
        Self::parse_short(text).or_else(|| Self::parse_long(text))
    }

    /// Accepts only a number without an exponent that fits in 64 bits.
    fn parse_short(text: &str) -> Option<Self> {
        let digits = text.strip_prefix('-').unwrap_or(text).as_bytes();
        (digits.len() <= 18 && digits.first()?.is_ascii_digit()).then_some(())?;
        let (mut mantissa, mut scale) = (0i64, 0);
        for (index, byte) in digits.iter().enumerate() {
            match byte {
                b'0'..=b'9' => mantissa = mantissa * 10 + i64::from(byte - b'0'),
                b'.' if scale == 0 => scale = (digits.len() - index - 1) as u32,
                _ => return None,
            }
        }
        while scale > 0 && mantissa % 10 == 0 {
            (mantissa, scale) = (mantissa / 10, scale - 1);
        }
        Some(Self { mantissa: if text.starts_with('-') { -mantissa } else { mantissa }.into(), scale })
    }

    fn parse_long(text: &str) -> Option<Self> {
        let (digits, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
        let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let fraction = fraction.trim_end_matches('0');
        let mut mantissa: i128 =
            if fraction.is_empty() { whole.parse() } else { [whole, fraction].concat().parse() }.ok()?;
        let mut scale = (fraction.len() as i64).checked_sub(exponent.parse().ok()?)?;
        if mantissa == 0 {
            scale = 0;
        }
        while scale > 0 && mantissa % 10 == 0 {
            (mantissa, scale) = (mantissa / 10, scale - 1);
        }
        let factor = 10i128.checked_pow(scale.min(0).unsigned_abs().try_into().ok()?)?;
        Some(Self { mantissa: mantissa.checked_mul(factor)?, scale: scale.max(0).try_into().ok()? })
    }

    /// The mantissa at `scale`. `None` if a digit would be lost, or if it has more than `precision` digits.
    pub fn rescale(self, precision: u8, scale: u32) -> Option<i128> {
        let mantissa = self.mantissa.checked_mul(10i128.checked_pow(scale.checked_sub(self.scale)?)?)?;
        (mantissa.unsigned_abs() < 10u128.pow(precision.into())).then_some(mantissa)
    }

    pub fn count_whole_digits(self) -> u32 {
        self.mantissa.unsigned_abs().checked_ilog10().map_or(0, |exponent| exponent + 1).saturating_sub(self.scale)
    }
}

struct MemberVisitor<F>(F);

impl<'a, F: FnMut(&str, &'a str)> Visitor<'a> for MemberVisitor<F> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON object")
    }

    fn visit_map<A: MapAccess<'a>>(mut self, mut map: A) -> Result<(), A::Error> {
        while let Some((JsonString(name), text)) = map.next_entry::<_, JsonText<&str>>()? {
            (self.0)(&name, text.into_inner());
        }
        Ok(())
    }
}
