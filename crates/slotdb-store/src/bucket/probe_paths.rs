//! The names of the objects that probes and measurements write.

use object_store::path::Path;

pub(super) const PROBE_DIRECTORY: &str = "probe";

pub(super) fn create_probe_path() -> Path {
    get_probe_path(rand::random())
}

pub(super) fn get_probe_path(id: u128) -> Path {
    Path::from(format!("{PROBE_DIRECTORY}/{id:032x}"))
}

/// Excludes the objects of a database under a nested prefix.
pub(super) fn is_probe_path(path: &Path) -> bool {
    let name = path.as_ref().strip_prefix(PROBE_DIRECTORY).and_then(|name| name.strip_prefix('/'));
    name.is_some_and(|name| name.len() == 32 && u128::from_str_radix(name, 16).is_ok())
}
