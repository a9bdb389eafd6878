//! The simulated mirror's bucket. It is a directory of the one [`super::Bucket`].
use super::{Command, CommandResult};

const PATH_PREFIX: &str = "mirror/";
/// Within the mirror's directory, the empty bucket that a node with a wrong endpoint reaches in its place.
pub const WRONG_BUCKET_PREFIX: &str = "wrong-bucket/";
/// The only object of the third bucket.
pub const THIRD_WITNESS_PATH: &str = "third/witness";

/// The path in the simulated bucket of `path` in the mirror.
pub fn join_mirror_path(path: &str) -> String {
    format!("{PATH_PREFIX}{path}")
}

/// The inverse of [`join_mirror_path`]. `None` for an object of the primary.
pub fn split_mirror_path(path: &str) -> Option<&str> {
    path.strip_prefix(PATH_PREFIX)
}

impl Command {
    /// A command for the third bucket stays as it is.
    pub fn redirect_to_mirror(self) -> Self {
        if self.get_path() == Some(THIRD_WITNESS_PATH) { self } else { self.map_paths(join_mirror_path) }
    }

    pub fn redirect_to_third_bucket(self) -> Self {
        self.map_paths(|_| THIRD_WITNESS_PATH.to_owned())
    }

    /// Any other command than one for the mirror stays as it is.
    pub(super) fn redirect_to_wrong_bucket(self) -> Self {
        let map_path = |path: &str| path.replacen(PATH_PREFIX, &join_mirror_path(WRONG_BUCKET_PREFIX), 1);
        if self.is_for_mirror() { self.map_paths(map_path) } else { self }
    }

    fn map_paths(mut self, map_path: fn(&str) -> String) -> Self {
        let paths: Vec<&mut String> = match &mut self {
            Self::Put { path, .. } | Self::Get { path, .. } => vec![path],
            Self::Delete { paths } => paths.iter_mut().collect(),
            Self::List { directory, start_after } => [directory].into_iter().chain(start_after).collect(),
        };
        paths.into_iter().for_each(|path| *path = map_path(path));
        self
    }

    /// Whether it is for the mirror or the third bucket.
    pub fn is_remote(&self) -> bool {
        self.is_for_mirror() || self.get_path() == Some(THIRD_WITNESS_PATH)
    }

    /// Whether a node of the primary sends it to either witness. Such a request has no routes.
    pub fn is_for_witness(&self) -> bool {
        self.is_remote() && self.get_path().is_some_and(|path| path.ends_with("/witness"))
    }

    pub fn is_for_mirror(&self) -> bool {
        self.get_path().and_then(split_mirror_path).is_some()
    }
}

impl CommandResult {
    /// Makes the paths in a listing of the mirror relative to it.
    pub fn remove_mirror_directory(&mut self) {
        if let Self::Listed(objects) = self {
            for object in objects {
                object.path = split_mirror_path(&object.path).unwrap_or(&object.path).to_owned();
            }
        }
    }
}
