//! `LIKE`, and the regular expressions that mean the same to PostgreSQL and to the `regex` crate.

use std::cell::RefCell;
use std::iter::Peekable;
use std::rc::Rc;
use std::str::Chars;

use regex::{NoExpand, Regex, RegexBuilder};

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
    static CACHE: RefCell<Vec<(Syntax, String, Rc<Regex>)>> = RefCell::default();
}

pub fn is_match(text: &str, pattern: &str, syntax: Syntax) -> Result<bool> {
    Ok(compile_pattern(pattern, syntax)?.is_match(text))
}

pub fn replace_matches(text: &str, pattern: &str, replacement: &str, flags: &str) -> Result<String> {
    if replacement.contains('\\') || !matches!(flags, "" | "g") {
        return refuse("regexp_replace supports only the flag 'g', and no backslash in its replacement");
    }
    let regex = compile_pattern(pattern, Syntax::ReplacedRegex)?;
    let max_count = if flags == "g" { usize::MAX } else { 1 };
    check_length(text.len() + regex.find_iter(text).take(max_count).count() * replacement.len())?;
    Ok(regex.replacen(text, max_count, NoExpand(replacement)).into_owned())
}

fn compile_pattern(pattern: &str, syntax: Syntax) -> Result<Rc<Regex>> {
    CACHE.with_borrow_mut(|cache| {
        if let Some((.., regex)) = cache.iter().find(|entry| entry.0 == syntax && entry.1 == pattern) {
            return Ok(regex.clone());
        }
        if pattern.len() > MAX_PATTERN_BYTES {
            return refuse(format!("a pattern has {} bytes; the limit is {MAX_PATTERN_BYTES}", pattern.len()));
        }
        let source = if syntax == Syntax::Like { translate_like(pattern)? } else { translate_regex(pattern, syntax)? };
        let Ok(regex) = RegexBuilder::new(&source).dot_matches_new_line(true).size_limit(1 << 20).build() else {
            return fail(format!("the pattern '{pattern:.60}' is invalid or too large"));
        };
        cache.truncate(CACHED_PATTERN_COUNT - 1);
        cache.insert(0, (syntax, pattern.to_owned(), Rc::new(regex)));
        Ok(cache[0].2.clone())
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
