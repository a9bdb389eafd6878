//! Searches with a regular expression, and calls [`check_limits`] while it does.
//!
//! A search can take the product of the text's and the pattern's lengths, so this steps the library's automata itself.

use std::ops::Range;

use regex_automata::hybrid::LazyStateID;
use regex_automata::hybrid::dfa::{Cache, DFA};
use regex_automata::hybrid::regex::{self, Regex};
use regex_automata::nfa::thompson;
use regex_automata::util::syntax;
use regex_automata::{Anchored, Input};

use crate::error::Result;
use crate::limits::check_limits;

const MAX_AUTOMATON_BYTES: usize = 1 << 20;
const CHECK_INTERVAL_BYTES: usize = 256;
const SEARCH_INVARIANT: &str = "the automaton has no quit bytes, and no limit on clearing its cache";

pub struct Matcher {
    regex: Regex,
    cache: regex::Cache,
}

impl Matcher {
    /// `None` if `source` is invalid or too large.
    pub fn new(source: &str) -> Option<Self> {
        let regex = Regex::builder()
            .syntax(syntax::Config::new().dot_matches_new_line(true))
            .thompson(thompson::Config::new().nfa_size_limit(Some(MAX_AUTOMATON_BYTES)))
            .dfa(DFA::config().skip_cache_capacity_check(true))
            .build(source)
            .ok()?;
        Some(Self { cache: regex.create_cache(), regex })
    }

    pub fn is_match(&mut self, text: &str) -> Result<bool> {
        Ok(self.find_end(text, 0, true)?.is_some())
    }

    /// The leftmost match that starts at or after the offset `start`.
    pub fn find_match(&mut self, text: &str, start: usize) -> Result<Option<Range<usize>>> {
        let Some(end) = self.find_end(text, start, false)? else { return Ok(None) };
        let (automaton, cache) = (self.regex.reverse(), self.cache.reverse_mut());
        let input = Input::new(text).range(start..end).anchored(Anchored::Yes);
        let state = automaton.start_state_reverse(cache, &input).expect(SEARCH_INVARIANT);
        let bytes = text.as_bytes()[..end].iter().rev().map(Some).chain([None]).take(end - start + 1);
        Ok(find_length(automaton, cache, state, bytes, false)?.map(|length| end - length..end))
    }

    fn find_end(&mut self, text: &str, start: usize, is_earliest: bool) -> Result<Option<usize>> {
        let (automaton, cache) = (self.regex.forward(), self.cache.forward_mut());
        let state = automaton.start_state_forward(cache, &Input::new(text).range(start..)).expect(SEARCH_INVARIANT);
        let bytes = text.as_bytes()[start..].iter().map(Some).chain([None]);
        Ok(find_length(automaton, cache, state, bytes, is_earliest)?.map(|length| start + length))
    }
}

/// The count of bytes up to the first or the last match. An automaton reports a match one byte after its end, and
/// `None` is the byte after the text.
fn find_length<'a>(
    automaton: &DFA,
    cache: &mut Cache,
    mut state: LazyStateID,
    bytes: impl Iterator<Item = Option<&'a u8>>,
    is_earliest: bool,
) -> Result<Option<usize>> {
    let mut length = None;
    for (index, byte) in bytes.enumerate() {
        if index.is_multiple_of(CHECK_INTERVAL_BYTES) {
            check_limits()?;
        }
        let next_state = match byte {
            Some(byte) => automaton.next_state(cache, state, *byte),
            None => automaton.next_eoi_state(cache, state),
        };
        state = next_state.expect(SEARCH_INVARIANT);
        if state.is_match() {
            length = Some(index);
        }
        if state.is_dead() || is_earliest && length.is_some() {
            break;
        }
    }
    Ok(length)
}
