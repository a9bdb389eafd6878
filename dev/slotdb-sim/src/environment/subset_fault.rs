//! A fault of any subset of some nodes' requests, selected by method, name and size.

use std::ops::Range;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use super::request_faults::RequestFailure;
use super::{Bucket, Command, Random};

/// The directories and objects of the regional bucket, and the directory of all zonal ones.
const PATH_PREFIXES: [&str; 10] =
    ["log", "inbox", "tables", "checkpoints", "archive", "segments", "aborts", "floor", "lease", "zones"];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SubsetEffect {
    Failure(RequestFailure),
    Delay(Duration),
    /// The request has no effect, and fails at the driver's timeout.
    Stall,
}

#[derive(Clone, Debug)]
pub struct SubsetFault {
    pub node_indexes: Vec<usize>,
    pub methods: Vec<&'static str>,
    /// The empty text selects every path.
    pub path_prefixes: Vec<&'static str>,
    /// One in this many names is selected.
    pub name_divisor: u64,
    /// Of the body of a PUT, or of the response to a GET.
    pub size_range: Range<usize>,
    /// With which a selected request is affected.
    pub probability: f64,
    pub effect: SubsetEffect,
}

impl SubsetFault {
    pub fn draw(node_indexes: Vec<usize>, random: &mut Random) -> Self {
        let mut draw_subset = |values: &[&'static str]| {
            let first = random.choose(values);
            values.iter().copied().filter(|value| *value == first || random.draw_bool(0.4)).collect()
        };
        let (methods, path_prefixes) = (draw_subset(&["GET", "PUT", "LIST", "DELETE"]), draw_subset(&PATH_PREFIXES));
        let size_bytes = random.choose(&[1, 200, 1000]);
        let delay = SubsetEffect::Delay(Duration::from_millis(random.choose(&[300, 2500])));
        let failure = SubsetEffect::Failure(random.choose(&RequestFailure::ALL));
        Self {
            node_indexes,
            methods,
            path_prefixes: if random.draw_bool(0.4) { vec![""] } else { path_prefixes },
            name_divisor: random.choose(&[1, 1, 1, 2, 8]),
            size_range: random.choose(&[0..usize::MAX, 0..usize::MAX, 0..size_bytes, size_bytes..usize::MAX]),
            probability: random.choose(&[1.0, 1.0, 0.9, 0.5, 0.1]),
            effect: random.choose(&[delay, SubsetEffect::Stall, failure, failure]),
        }
    }

    pub(super) fn selects_command(&self, node_index: usize, command: &Command, bucket: &Bucket) -> bool {
        let (method, path, size_bytes) = match command {
            Command::Put { path, bytes, .. } => ("PUT", &**path, bytes.len()),
            Command::Get { path, .. } => ("GET", &**path, bucket.get_bytes(path).map_or(0, |bytes| bytes.len())),
            Command::Delete { paths } => ("DELETE", paths.first().map_or("", |path| path), 0),
            Command::List { directory, .. } => ("LIST", &**directory, 0),
        };
        self.node_indexes.contains(&node_index)
            && self.methods.contains(&method)
            && self.path_prefixes.iter().any(|prefix| path.starts_with(prefix))
            && xxh3_64(path.as_bytes()).is_multiple_of(self.name_divisor)
            && self.size_range.contains(&size_bytes)
            && !matches!(self.effect, SubsetEffect::Failure(failure) if !failure.applies_to(method))
    }
}
