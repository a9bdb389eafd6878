//! Recognizes common JSON in one loop, without the calls that `serde_json` makes for each token.
//!
//! It accepts only what [`super::validate_text`] does, and leaves every rare or invalid text to that function's parser.

use crate::limits::MAX_JSON_DEPTH;

/// One bit of an integer holds the kind of each open container.
const MAX_DEPTH: usize = if MAX_JSON_DEPTH < u64::BITS as usize { MAX_JSON_DEPTH } else { u64::BITS as usize };
/// An integer part of this length is within the range of a float.
const MAX_INTEGER_DIGITS: usize = 300;

/// `false` for an invalid text, and for one with an exponent, a surrogate escape, a huge number or deep nesting.
pub(super) fn is_common_json(text: &str) -> bool {
    skip_document(text.as_bytes()).is_some_and(|rest| rest.is_empty())
}

/// Each `skip_*` function returns the bytes after its part.
fn skip_document(mut bytes: &[u8]) -> Option<&[u8]> {
    // The lowest bit of `object_flags` is set while the innermost container is an object.
    let (mut depth, mut object_flags) = (0, 0_u64);
    loop {
        bytes = match skip_whitespace(bytes) {
            [b'"', rest @ ..] => skip_string_content(rest)?,
            [opening @ (b'{' | b'['), rest @ ..] if depth < MAX_DEPTH => match (opening, skip_whitespace(rest)) {
                (b'{', [b'}', rest @ ..]) | (b'[', [b']', rest @ ..]) => rest,
                (_, rest) => {
                    let is_object = *opening == b'{';
                    (depth, object_flags) = (depth + 1, object_flags << 1 | u64::from(is_object));
                    bytes = if is_object { skip_member_name(rest)? } else { rest };
                    continue;
                }
            },
            [b't', b'r', b'u', b'e', rest @ ..]
            | [b'f', b'a', b'l', b's', b'e', rest @ ..]
            | [b'n', b'u', b'l', b'l', rest @ ..] => rest,
            [b'-', rest @ ..] | rest => skip_unsigned_number(rest)?,
        };
        // Closes containers until another value follows.
        loop {
            match (skip_whitespace(bytes), object_flags & 1 == 1) {
                (rest, _) if depth == 0 => return Some(rest),
                ([b',', rest @ ..], is_object) => {
                    bytes = if is_object { skip_member_name(rest)? } else { rest };
                    break;
                }
                ([b'}', rest @ ..], true) | ([b']', rest @ ..], false) => {
                    (bytes, depth, object_flags) = (rest, depth - 1, object_flags >> 1);
                }
                _ => return None,
            }
        }
    }
}

#[inline(always)]
fn skip_whitespace(mut bytes: &[u8]) -> &[u8] {
    while let [b' ' | b'\n' | b'\r' | b'\t', rest @ ..] = bytes {
        bytes = rest;
    }
    bytes
}

/// Includes the colon.
#[inline(always)]
fn skip_member_name(bytes: &[u8]) -> Option<&[u8]> {
    skip_whitespace(skip_string_content(skip_whitespace(bytes).strip_prefix(b"\"")?)?).strip_prefix(b":")
}

/// Includes the closing quote.
#[inline(always)]
fn skip_string_content(mut bytes: &[u8]) -> Option<&[u8]> {
    const LOW_BITS: u64 = u64::from_le_bytes([1; 8]);
    loop {
        while let Some((chunk, rest)) = bytes.split_first_chunk() {
            let word = u64::from_le_bytes(*chunk);
            // The lowest byte of `word` below `limit` gets its high bit set, and no byte before it does.
            let mark_below = |word: u64, limit: u64| word.wrapping_sub(LOW_BITS * limit) & !word & (LOW_BITS * 0x80);
            let mark_equal = |byte: u8| mark_below(word ^ (LOW_BITS * u64::from(byte)), 1);
            let marks = mark_below(word, 0x20) | mark_equal(b'"') | mark_equal(b'\\');
            if marks != 0 {
                bytes = &bytes[marks.trailing_zeros() as usize / 8..];
                break;
            }
            bytes = rest;
        }
        bytes = match bytes {
            [b'"', rest @ ..] => return Some(rest),
            [b'\\', rest @ ..] => skip_escape(rest)?,
            [0x20..=0xff, rest @ ..] => rest,
            _ => return None,
        };
    }
}

/// `bytes` follow the backslash.
fn skip_escape(bytes: &[u8]) -> Option<&[u8]> {
    match bytes {
        [b'"' | b'\\' | b'/' | b'b' | b'f' | b'n' | b'r' | b't', rest @ ..] => Some(rest),
        [b'u', b'd' | b'D', b'8'..=0xff, ..] => None,
        [b'u', rest @ ..] => rest
            .split_at_checked(4)
            .filter(|(digits, _)| digits.iter().all(u8::is_ascii_hexdigit))
            .map(|(_, rest)| rest),
        _ => None,
    }
}

/// Leaves an exponent, which is no valid continuation for the caller.
#[inline(always)]
fn skip_unsigned_number(bytes: &[u8]) -> Option<&[u8]> {
    let rest = match bytes {
        [b'0', rest @ ..] => rest,
        _ => skip_digits(bytes).filter(|rest| bytes.len() - rest.len() <= MAX_INTEGER_DIGITS)?,
    };
    rest.strip_prefix(b".").map_or(Some(rest), skip_digits)
}

/// `None` unless there is one.
#[inline(always)]
fn skip_digits(bytes: &[u8]) -> Option<&[u8]> {
    let digit_count = bytes.iter().take_while(|byte| byte.is_ascii_digit()).count();
    (digit_count > 0).then(|| &bytes[digit_count..])
}

#[cfg(test)]
mod tests {
    use super::super::validation::validate_with_parser;
    use super::*;

    const DOCUMENT: &str = r#" {"id": -10.50, "":[true,false , null,{},[ ],0,[[1]],{"a":{"b":2}}],
        "a longer näme":"\"\\\/\b\f\n\r\t \u00e4\ud7ff and more than eight bytes","z":"x"} "#;

    fn assert_sound(text: &str) {
        assert!(!is_common_json(text) || validate_with_parser(text).is_ok(), "{text:?}");
    }

    #[test]
    fn every_change_of_one_character_is_judged_as_by_the_parser() {
        assert!(is_common_json(DOCUMENT));
        for (index, original) in DOCUMENT.char_indices() {
            let (head, tail) = (&DOCUMENT[..index], &DOCUMENT[index + original.len_utf8()..]);
            assert_sound(head);
            assert_sound(&format!("{head}{tail}"));
            for character in ('\0'..='\u{80}').chain(['\u{a2}', '\u{dc}', '\u{20ac}']) {
                for text in [format!("{head}{character}{tail}"), format!("{head}{character}{original}{tail}")] {
                    assert_sound(&text);
                    assert!(
                        is_common_json(&text) || matches!(character, 'e' | 'E') || validate_with_parser(&text).is_err()
                    );
                }
            }
        }
    }

    #[test]
    fn no_short_text_is_accepted_that_the_parser_refuses() {
        let tokens = ["{", "}", "[", "]", ",", ":", "\"", "\"a\"", "\\", "0", "1", "-", ".", "e", " "];
        for length in 0..=5 {
            for number in 0..tokens.len().pow(length) {
                let digits = (0..length).map(|index| number / tokens.len().pow(index) % tokens.len());
                assert_sound(&digits.map(|digit| tokens[digit]).collect::<String>());
            }
        }
    }

    #[test]
    fn the_limits_of_depth_and_magnitude_hold() {
        for count in 0..400 {
            assert_sound(&format!("{}{}", "[".repeat(count), "]".repeat(count)));
            assert_sound(&format!("{{\"a\":{}1{}]", "[".repeat(count), "]".repeat(count)));
            assert_sound(&format!("{}.5", "9".repeat(count)));
            assert_sound(&format!("0.{}1", "0".repeat(count * 10)));
        }
    }
}
