//! The simulated mirror's bucket. It is a directory of the one [`super::Bucket`].
use super::{Command, CommandResult};

const PATH_PREFIX: &str = "mirror/";

/// The path in the simulated bucket of `path` in the mirror.
pub fn join_mirror_path(path: &str) -> String {
    format!("{PATH_PREFIX}{path}")
}

/// The inverse of [`join_mirror_path`]. `None` for an object of the primary.
pub fn split_mirror_path(path: &str) -> Option<&str> {
    path.strip_prefix(PATH_PREFIX)
}

impl Command {
    pub fn redirect_to_mirror(mut self) -> Self {
        let paths: Vec<&mut String> = match &mut self {
            Self::Put { path, .. } | Self::Get { path, .. } => vec![path],
            Self::Delete { paths } => paths.iter_mut().collect(),
            Self::List { directory, start_after } => [directory].into_iter().chain(start_after).collect(),
        };
        paths.into_iter().for_each(|path| *path = join_mirror_path(path));
        self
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
