//! Deleting the objects of a directory whose names start with a number in a range.

use std::ops::Range;
use std::pin::pin;

use futures::TryStreamExt;

use crate::ports::{CheckpointBucket, ListedObject, StorageError};

/// Bounds memory. The bucket spreads each deletion over time, so it should get all that there is to delete.
pub(crate) const MAX_PATHS_PER_DELETE: usize = 100_000;
/// A listing counts as ordered, and is cut short, after this many ascending names past the bound.
/// A wrong guess only postpones a deletion.
const ORDERED_NAME_COUNT: usize = 32;
/// Every collected name starts with a decimal number of this width.
const NUMBER_WIDTH: usize = 20;

/// Deletes the objects of `directory` whose names start with one of `numbers` and that satisfy `is_dead`.
/// It continues after a failed deletion, or one locked object would keep all later ones.
pub(crate) async fn delete_numbered_objects(
    bucket: &impl CheckpointBucket,
    directory: &str,
    numbers: Range<u64>,
    mut is_dead: impl FnMut(u64, &ListedObject) -> bool,
) -> Result<(), StorageError> {
    if numbers.is_empty() {
        return Ok(());
    }
    let start_after = numbers.start.checked_sub(1).map(|number| format!("{directory}/{number:0NUMBER_WIDTH$}"));
    let mut objects = pin!(bucket.list_objects(directory, start_after));
    let (mut dead_paths, mut result) = (Vec::new(), Ok(()));
    let (mut previous_number, mut is_ordered, mut past_bound_count) = (0, true, 0);
    while !(is_ordered && past_bound_count >= ORDERED_NAME_COUNT)
        && let Some(object) = objects.try_next().await?
    {
        let Some(number) = parse_number(directory, &object.path) else { continue };
        is_ordered &= std::mem::replace(&mut previous_number, number) <= number;
        past_bound_count += usize::from(number >= numbers.end);
        if numbers.contains(&number) && is_dead(number, &object) {
            dead_paths.push(object.path);
        }
        if dead_paths.len() == MAX_PATHS_PER_DELETE {
            result = result.and(bucket.delete_objects(std::mem::take(&mut dead_paths)).await);
        }
    }
    if dead_paths.is_empty() { result } else { result.and(bucket.delete_objects(dead_paths).await) }
}

/// `None` for an object that this database did not write, such as one of a database under a nested prefix.
pub(crate) fn parse_number(directory: &str, path: &str) -> Option<u64> {
    let name = path.strip_prefix(directory)?.strip_prefix('/').filter(|name| !name.contains('/'))?;
    name.get(..NUMBER_WIDTH)?.parse().ok()
}

/// The number and the id in the path of an archive object or of a base.
pub(crate) fn parse_name_with_id(directory: &str, path: &str) -> Option<(u64, u128)> {
    Some((parse_number(directory, path)?, u128::from_str_radix(path.split_once('-')?.1, 16).ok()?))
}

/// Continues after a failed deletion, as [`delete_numbered_objects`] does.
pub(crate) async fn delete_paths(bucket: &impl CheckpointBucket, paths: Vec<String>) -> Result<(), StorageError> {
    let mut result = Ok(());
    for paths in paths.chunks(MAX_PATHS_PER_DELETE) {
        result = result.and(bucket.delete_objects(paths.to_vec()).await);
    }
    result
}
