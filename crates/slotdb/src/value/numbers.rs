//! Finds the numbers of a JSON text that a decoder with 64-bit floats would change.

/// An `f64` keeps every decimal number of this many digits, unless its exponent is out of range.
const EXACT_DIGIT_COUNT: usize = f64::DIGITS as usize;

/// A number token and its byte offset in the JSON text.
#[derive(Clone, Copy, Debug)]
pub struct NumberToken<'a> {
    pub offset: usize,
    pub text: &'a str,
}

impl NumberToken<'_> {
    /// Whether the token has neither a fraction nor an exponent.
    pub fn is_integer(&self) -> bool {
        !self.text.bytes().any(|byte| matches!(byte, b'.' | b'e' | b'E'))
    }

    /// Whether parsing the token as an `f64` and printing that in the shortest form gives the same number.
    pub fn survives_f64(&self) -> bool {
        let Some(float) = self.text.parse::<f64>().ok().filter(|float| float.is_finite()) else { return false };
        let mut buffer = zmij::Buffer::new();
        let shortest_text = buffer.format_finite(float);
        // Both texts round to `float`, so with the same significant digits they have the same exponent.
        shortest_text == self.text || get_significant_digits(shortest_text).eq(get_significant_digits(self.text))
    }
}

/// The numbers in `json`, which must be valid, that have an exponent or more than 15 characters.
/// An `f64` holds every other one.
pub fn find_long_numbers(json: &[u8]) -> impl Iterator<Item = NumberToken<'_>> {
    let mut index = 0;
    std::iter::from_fn(move || {
        loop {
            let offset = index;
            index += 1;
            match json.get(offset)? {
                b'"' => index = find_string_end(json, index)?,
                b'-' | b'0'..=b'9' => {
                    let mut has_exponent = false;
                    while let Some(byte @ (b'0'..=b'9' | b'.' | b'e' | b'E' | b'+' | b'-')) = json.get(index) {
                        has_exponent |= *byte > b'9';
                        index += 1;
                    }
                    if has_exponent || index - offset > EXACT_DIGIT_COUNT {
                        return Some(NumberToken { offset, text: str::from_utf8(&json[offset..index]).ok()? });
                    }
                }
                _ => {}
            }
        }
    })
}

/// The offset after the closing quote of the string whose content starts at `index`.
fn find_string_end(json: &[u8], mut index: usize) -> Option<usize> {
    loop {
        index += memchr::memchr2(b'"', b'\\', json.get(index..)?)?;
        if json[index] == b'"' {
            return Some(index + 1);
        }
        index += 2;
    }
}

fn get_significant_digits(number: &str) -> impl Iterator<Item = u8> {
    let mantissa = number.split_once(['e', 'E']).map_or(number, |(mantissa, _)| mantissa);
    mantissa.trim_matches(['-', '0', '.']).bytes().filter(u8::is_ascii_digit)
}
