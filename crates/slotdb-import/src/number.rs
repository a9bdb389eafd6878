//! Numbers as locales and spreadsheets write them. Digits are copied, never rounded.

use std::borrow::Cow;

use serde_json::value::RawValue;

pub const CURRENCY_SYMBOLS: [char; 7] = ['$', '€', '£', '¥', '₹', '₩', '₽'];
/// A spreadsheet's default format shows an integer of this many digits, or more, with an exponent.
const ROUNDED_DIGIT_COUNT: usize = 12;

/// Returns `text` as a JSON number. Any other punctuation than `decimal_separator` must group thousands.
pub fn parse_number(text: &str, decimal_separator: char) -> Option<String> {
    let (sign, unsigned) = match text.strip_prefix(['-', '\u{2212}']) {
        Some(unsigned) => ("-", unsigned),
        None => ("", text.strip_prefix('+').unwrap_or(text)),
    };
    if !unsigned.starts_with(|first: char| first.is_ascii_digit() || first == decimal_separator) {
        return None;
    }
    let (mantissa, exponent) = unsigned.split_at(unsigned.find(['e', 'E']).unwrap_or(unsigned.len()));
    let (whole, fraction) = mantissa.split_once(decimal_separator).unwrap_or((mantissa, ""));
    let groups: Vec<&str> = whole.split([',', '.', '\'', '\u{2019}', ' ', '\u{a0}', '\u{202f}']).collect();
    let is_grouping_valid = groups.len() == 1
        || ((1..=3).contains(&groups[0].len())
            && !groups[0].starts_with('0')
            && groups[1..].iter().all(|group| group.len() == 3));
    let digits = groups.concat();
    let has_only_digits = digits.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
    let whole = Some(digits.trim_start_matches('0')).filter(|digits| !digits.is_empty()).unwrap_or("0");
    let number = [sign, whole, if fraction.is_empty() { "" } else { "." }, fraction, exponent].concat();
    let is_valid = is_grouping_valid
        && has_only_digits
        && digits.len() + fraction.len() > 0
        && serde_json::from_str::<&RawValue>(&number).is_ok();
    is_valid.then_some(number)
}

/// A digit or sign of East Asian input methods, such as `１`.
pub fn is_full_width(character: char) -> bool {
    ('＋'..='９').contains(&character)
}

/// Turns full-width characters into ASCII, and removes the format of an amount.
pub fn remove_number_format(text: &str) -> Cow<'_, str> {
    if text.is_ascii() || !text.contains(is_full_width) {
        return remove_amount_format(text);
    }
    let convert_character = |character: char| match is_full_width(character) {
        true => char::from(b'+' + (u32::from(character) - u32::from('＋')) as u8),
        false => character,
    };
    remove_amount_format(&text.chars().map(convert_character).collect::<String>()).into_owned().into()
}

/// Removes a currency symbol, and turns the accounting forms `(7.75)` and `7.75-` into `-7.75`.
fn remove_amount_format(text: &str) -> Cow<'_, str> {
    fn trim_symbols(text: &str) -> &str {
        text.trim_matches(|character: char| character.is_whitespace() || CURRENCY_SYMBOLS.contains(&character))
    }
    let text = trim_symbols(text);
    let magnitude = (text.strip_prefix('(').and_then(|rest| rest.strip_suffix(')')))
        .or_else(|| text.strip_suffix('-'))
        .or_else(|| text.strip_prefix('-').filter(|rest| rest.starts_with(CURRENCY_SYMBOLS)));
    magnitude.map_or(text.into(), |magnitude| format!("-{}", trim_symbols(magnitude)).into())
}

/// Such as `4.00638E+12`, which is how a spreadsheet saves the barcode 4006381333931.
pub fn may_be_rounded_integer(text: &str) -> bool {
    let Some((mantissa, exponent)) = text.split_once('E').filter(|(_, exponent)| exponent.starts_with('+')) else {
        return false;
    };
    let digit_count = mantissa.bytes().filter(u8::is_ascii_digit).count();
    ['.', ','].into_iter().any(|separator| parse_number(mantissa, separator).is_some())
        && exponent.parse().is_ok_and(|exponent: usize| exponent >= digit_count.max(ROUNDED_DIGIT_COUNT - 1))
}
