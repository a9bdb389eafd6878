//! Paged listing. A page costs one index seek per entry, independent of the keys it skips.

use std::ops::Bound::{Excluded, Included};
use std::sync::Arc;

use super::{ObjectMetadata, Storage};

/// All strings are paths, which start with the bucket name.
pub struct ListQuery<'a> {
    pub prefix: &'a str,
    pub delimiter: Option<&'a str>,
    pub start_after: Option<&'a str>,
    /// The path of the last entry of the previous page.
    pub resume_from: Option<&'a str>,
    pub is_descending: bool,
    pub max_entries: usize,
}

pub struct ListEntry {
    pub path: String,
    /// `None` for a common prefix.
    pub metadata: Option<Arc<ObjectMetadata>>,
}

impl Storage {
    /// Returns one page and whether more entries follow it.
    pub fn list_objects(&self, query: &ListQuery) -> (Vec<ListEntry>, bool) {
        // The entries that remain to be listed are in `start..end`.
        let mut start = query.prefix.to_owned();
        let mut end = compute_prefix_end(query.prefix);
        if let Some(path) = query.start_after {
            start = start.max(format!("{path}\0"));
        }
        let skip_entry = |path: &str, start: &mut String, end: &mut String| {
            let common_prefix = query.find_common_prefix(path);
            match (query.is_descending, common_prefix) {
                (true, _) => *end = common_prefix.unwrap_or(path).min(end.as_str()).to_owned(),
                (false, Some(prefix)) => *start = compute_prefix_end(prefix).max(std::mem::take(start)),
                (false, None) => *start = format!("{path}\0").max(std::mem::take(start)),
            }
        };
        if let Some(path) = query.resume_from {
            skip_entry(path, &mut start, &mut end);
        }

        let index = self.index.read();
        let mut entries = Vec::new();
        while start < end {
            let mut range = index.objects.range::<str, _>((Included(start.as_str()), Excluded(end.as_str())));
            let next = if query.is_descending { range.next_back() } else { range.next() };
            let Some((path, object)) = next else { break };
            if entries.len() == query.max_entries {
                return (entries, true);
            }
            entries.push(match query.find_common_prefix(path) {
                Some(prefix) => ListEntry { path: prefix.to_owned(), metadata: None },
                None => ListEntry { path: path.clone(), metadata: Some(object.metadata.clone()) },
            });
            skip_entry(path, &mut start, &mut end);
        }
        (entries, false)
    }
}

impl ListQuery<'_> {
    fn find_common_prefix<'p>(&self, path: &'p str) -> Option<&'p str> {
        let delimiter = self.delimiter?;
        let offset = path.strip_prefix(self.prefix)?.find(delimiter)?;
        Some(&path[..self.prefix.len() + offset + delimiter.len()])
    }
}

/// Returns the least string that is greater than every string starting with `prefix`.
fn compute_prefix_end(prefix: &str) -> String {
    let mut end = prefix.trim_end_matches(char::MAX).to_owned();
    let last = end.pop().expect("a path contains the separator after its bucket");
    end.extend((last..=char::MAX).nth(1));
    end
}
