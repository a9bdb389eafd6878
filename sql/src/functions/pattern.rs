//! `LIKE`, and the regular expressions that mean the same to PostgreSQL and to the `regex` crates.

use std::cell::RefCell;
use std::iter::Peekable;
use std::str::Chars;

use super::matcher::Matcher;
use super::text::check_length;
use super::{fail, refuse};
use crate::error::Result;

const CACHED_PATTERN_COUNT: usize = 8;
const MAX_PATTERN_BYTES: usize = 4096;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Syntax {
    Like,
    Regex,
    CaseInsensitiveRegex,
    /// A pattern whose greedy match is also its longest, which PostgreSQL takes.
    ReplacedRegex,
}

thread_local! {
    static CACHE: RefCell<Vec<(Syntax, String, Matcher)>> = RefCell::default();
}

pub fn is_match(text: &str, pattern: &str, syntax: Syntax) -> Result<bool> {
    use_matcher(pattern, syntax, |matcher| matcher.is_match(text))
}

pub fn replace_matches(text: &str, pattern: &str, replacement: &str, flags: &str) -> Result<String> {
    if replacement.contains('\\') || !matches!(flags, "" | "g") {
        return refuse("regexp_replace supports only the flag 'g', and no backslash in its replacement");
    }
    use_matcher(pattern, Syntax::ReplacedRegex, |matcher| {
        let (mut result, mut offset) = (String::new(), 0);
        // No match is empty, so `offset` is 0 only before the first.
        while (flags == "g" || offset == 0)
            && let Some(range) = matcher.find_match(text, offset)?
        {
            result.extend([&text[offset..range.start], replacement]);
            offset = range.end;
            check_length(result.len())?;
        }
        check_length(result.len() + text.len() - offset)?;
        Ok(result + &text[offset..])
    })
}

fn use_matcher<T>(pattern: &str, syntax: Syntax, search: impl FnOnce(&mut Matcher) -> Result<T>) -> Result<T> {
    CACHE.with_borrow_mut(|cache| {
        if let Some((.., matcher)) = cache.iter_mut().find(|entry| entry.0 == syntax && entry.1 == pattern) {
            return search(matcher);
        }
        if pattern.len() > MAX_PATTERN_BYTES {
            return refuse(format!("a pattern has {} bytes; the limit is {MAX_PATTERN_BYTES}", pattern.len()));
        }
        let source = if syntax == Syntax::Like { translate_like(pattern)? } else { translate_regex(pattern, syntax)? };
        let Some(matcher) = Matcher::new(&source) else {
            return fail(format!("the pattern '{pattern:.60}' is invalid or too large"));
        };
        cache.truncate(CACHED_PATTERN_COUNT - 1);
        cache.insert(0, (syntax, pattern.to_owned(), matcher));
        search(&mut cache[0].2)
    })
}

fn escape_character(character: char) -> String {
    format!("\\x{{{:x}}}", u32::from(character))
}

fn translate_like(pattern: &str) -> Result<String> {
    let (mut source, mut characters) = ("^".to_owned(), pattern.chars());
    while let Some(character) = characters.next() {
        source += &match character {
            '%' => ".*".to_owned(),
            '_' => ".".to_owned(),
            '\\' => match characters.next() {
                Some(character) => escape_character(character),
                None => return fail("a LIKE pattern must not end with a backslash"),
            },
            _ => escape_character(character),
        };
    }
    Ok(source + "$")
}

fn translate_regex(pattern: &str, syntax: Syntax) -> Result<String> {
    let is_case_insensitive = syntax == Syntax::CaseInsensitiveRegex;
    if is_case_insensitive && !pattern.is_ascii() {
        return refuse("~* supports only ASCII patterns; use lower(text) ~ pattern");
    }
    match scan_regex(pattern, is_case_insensitive) {
        None => refuse(format!(
            "the regular expression '{pattern:.60}' is not supported; use only characters, ., ^, $, |, (...), [a-z], \
             [^a-z], \\d, *, +, ?, {{m,n}} and escaped punctuation"
        )),
        Some((_, false)) if syntax == Syntax::ReplacedRegex => refuse(
            "the pattern of regexp_replace must match at least one character, and have no group, no | and at most \
             one quantifier",
        ),
        Some((source, _)) => Ok(source),
    }
}

/// The pattern in the syntax of the `regex` crate, and whether it is a valid [`Syntax::ReplacedRegex`].
fn scan_regex(pattern: &str, is_case_insensitive: bool) -> Option<(String, bool)> {
    let (mut source, mut characters) = (String::new(), pattern.chars().peekable());
    let (mut follows_atom, mut has_group, mut quantifier_count, mut min_length) = (false, false, 0, 0);
    let format_class = |ranges: &[(char, char)], is_negated| format_class(ranges, is_negated, is_case_insensitive);
    while let Some(character) = characters.next() {
        let is_quantifier = matches!(character, '*' | '+' | '?' | '{');
        let is_atom = !is_quantifier && !matches!(character, '^' | '$' | '(' | '|');
        has_group |= matches!(character, '(' | '|');
        quantifier_count += usize::from(is_quantifier);
        min_length += i32::from(is_atom) - i32::from(is_quantifier && character != '+');
        source += &match character {
            _ if is_quantifier && !follows_atom => return None,
            '{' => {
                let bounds = String::from_iter(std::iter::from_fn(|| characters.next_if(|next| *next != '}')));
                let (min, max) = bounds.split_once(',').unwrap_or((&bounds, ""));
                let is_bound = |bound: &str| !bound.starts_with('+') && bound.parse::<u8>().is_ok();
                characters.next().filter(|_| is_bound(min) && (max.is_empty() || is_bound(max)))?;
                min_length += min.parse::<i32>().ok()?;
                format!("{{{bounds}}}")
            }
            '*' | '+' | '?' | '^' | '$' | '(' | ')' | '|' | '.' => character.to_string(),
            '[' => {
                let is_negated = characters.next_if_eq(&'^').is_some();
                format_class(&scan_class(&mut characters)?, is_negated)
            }
            '\\' => format_class(&[scan_escape(&mut characters)?], false),
            _ => format_class(&[(character, character)], false),
        };
        follows_atom = is_atom;
    }
    Some((source, !has_group && quantifier_count <= 1 && min_length > 0))
}

fn scan_escape(characters: &mut Peekable<Chars<'_>>) -> Option<(char, char)> {
    match characters.next()? {
        'd' => Some(('0', '9')),
        character => character.is_ascii_punctuation().then_some((character, character)),
    }
}

/// The ranges up to the closing bracket.
fn scan_class(characters: &mut Peekable<Chars<'_>>) -> Option<Vec<(char, char)>> {
    let mut ranges = Vec::new();
    loop {
        let range = match characters.next()? {
            ']' => return (!ranges.is_empty()).then_some(ranges),
            '[' => return None,
            '-' if !ranges.is_empty() && characters.peek() != Some(&']') => return None,
            '\\' => scan_escape(characters)?,
            first if first.is_ascii_alphanumeric() && characters.clone().take(2).eq(['-', ']']) => (first, first),
            first if first.is_ascii_alphanumeric() && characters.next_if_eq(&'-').is_some() => {
                (first, characters.next().filter(|last| last.is_ascii_alphanumeric() && *last >= first)?)
            }
            character => (character, character),
        };
        ranges.push(range);
    }
}

fn format_class(ranges: &[(char, char)], is_negated: bool, is_case_insensitive: bool) -> String {
    let characters = ranges.iter().flat_map(|(first, last)| *first..=*last).flat_map(|character| {
        let cases = [character.to_ascii_lowercase(), character.to_ascii_uppercase()];
        if is_case_insensitive { cases } else { [character; 2] }
    });
    format!("[{}{}]", if is_negated { "^" } else { "" }, String::from_iter(characters.map(escape_character)))
}
