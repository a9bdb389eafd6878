//! Comparison of JSON texts by value. Number notation, escapes, whitespace and member order do not count.

use std::borrow::Cow;
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::mem::discriminant;

use super::tokens::{decode_string, iter_tokens};
use crate::model::{Comparison, Decimal};

/// Numbers and strings are ordered. Any other pair of values is only equal or not equal.
pub fn evaluate_comparison(field: &str, comparison: Comparison, operand: &str) -> bool {
    compare_values(&ParsedValue::new(field), comparison, &ParsedValue::new(operand))
}

/// A JSON text that is parsed once for any number of comparisons.
pub(crate) struct ParsedValue<'a>(Option<Node<'a>>);

impl<'a> ParsedValue<'a> {
    pub fn new(text: &'a str) -> Self {
        Self(Node::parse(&mut iter_tokens(text)))
    }

    /// The decoded content, if this value is a string.
    #[inline]
    pub fn get_string(&self) -> Option<&[u8]> {
        if let Some(Node::String(content)) = &self.0 { Some(content) } else { None }
    }

    /// Whether this value is not null, and has another JSON type than `other`.
    pub fn has_other_type(&self, other: &Self) -> bool {
        match (&self.0, &other.0) {
            (Some(Node::Literal("null")), _) => false,
            (Some(Node::Literal(own)), Some(Node::Literal(other))) => {
                ![own, other].iter().all(|literal| matches!(**literal, "true" | "false"))
            }
            (own, other) => own.as_ref().map(discriminant) != other.as_ref().map(discriminant),
        }
    }
}

/// As [`evaluate_comparison`].
pub(crate) fn compare_values<'a>(
    ParsedValue(field): &ParsedValue<'a>,
    comparison: Comparison,
    ParsedValue(operand): &ParsedValue<'a>,
) -> bool {
    let ordering = match (field, operand) {
        (Some(Node::Number(field)), Some(Node::Number(operand))) => Some(field.cmp(operand)),
        (Some(Node::String(field)), Some(Node::String(operand))) => Some(field.cmp(operand)),
        _ => None,
    };
    match comparison {
        Comparison::Equal => field == operand,
        Comparison::NotEqual => field != operand,
        Comparison::Less => ordering.is_some_and(Ordering::is_lt),
        Comparison::LessOrEqual => ordering.is_some_and(Ordering::is_le),
        Comparison::Greater => ordering.is_some_and(Ordering::is_gt),
        Comparison::GreaterOrEqual => ordering.is_some_and(Ordering::is_ge),
    }
}

#[derive(PartialEq)]
enum Node<'a> {
    Number(Decimal),
    String(Cow<'a, [u8]>),
    Array(Vec<Self>),
    Object(BTreeMap<Cow<'a, [u8]>, Self>),
    /// `true`, `false`, `null`, or a format 1 number whose exponent is too long for a [`Decimal`].
    Literal(&'a str),
}

impl<'a> Node<'a> {
    /// Consumes one value of `tokens`. `None` at the end of the enclosing array or object.
    fn parse(tokens: &mut impl Iterator<Item = &'a str>) -> Option<Self> {
        Some(match tokens.next()? {
            "]" | "}" => return None,
            "[" => Self::Array(std::iter::from_fn(|| Self::parse(tokens)).collect()),
            "{" => {
                let mut members = BTreeMap::new();
                while let Some(Self::String(name)) = Self::parse(tokens) {
                    members.insert(name, Self::parse(tokens)?);
                }
                Self::Object(members)
            }
            token => Self::parse_scalar(token),
        })
    }

    fn parse_scalar(token: &'a str) -> Self {
        let scalar = decode_string(token).map(Self::String).or_else(|| Decimal::from_json(token).map(Self::Number));
        scalar.unwrap_or(Self::Literal(token))
    }
}
