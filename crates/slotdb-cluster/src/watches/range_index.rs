//! Finds the key ranges that contain a key: a treap by start, in which each node has the greatest end of its subtree.

use bytes::Bytes;
use slotdb_format::key_prefix::KeyPrefix;
use slotdb_format::model::KeyRange;
use xxhash_rust::xxh3::xxh3_64;

type Subtree = Option<Box<Node>>;

/// A range's `id` must differ from that of every other range with the same start.
#[derive(Default)]
pub(super) struct RangeIndex {
    root: Subtree,
}

struct Node {
    start: Bound,
    end: Bound,
    id: u64,
    priority: u64,
    max_end: Bound,
    left: Subtree,
    right: Subtree,
}

/// Most comparisons end in `prefix`, without following a pointer.
#[derive(Clone)]
struct Bound {
    prefix: KeyPrefix,
    key: Bytes,
}

impl Bound {
    fn new(key: Bytes) -> Self {
        Self { prefix: KeyPrefix::new(&key), key }
    }

    #[inline]
    fn is_after(&self, (prefix, key): (KeyPrefix, &[u8])) -> bool {
        self.prefix.compare(prefix, || self.key[..].cmp(key)).is_gt()
    }
}

impl RangeIndex {
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn insert(&mut self, range: KeyRange, id: u64) {
        let (left, right) = split_tree(self.root.take(), (&range.start, id));
        let (priority, [start, end]) = (xxh3_64(&id.to_le_bytes()), [range.start, range.end].map(Bound::new));
        let node = Box::new(Node { max_end: end.clone(), start, end, id, priority, left: None, right: None });
        self.root = merge_trees(merge_trees(left, Some(node)), right);
    }

    pub fn remove(&mut self, range: &KeyRange, id: u64) {
        remove_node(&mut self.root, (&range.start, id));
    }

    /// Calls `visit` with the id of each range that contains `key`.
    pub fn visit_matches(&self, key: &[u8], visit: &mut impl FnMut(u64)) {
        visit_subtree(&self.root, (KeyPrefix::new(key), key), visit);
    }
}

impl Node {
    fn get_order(&self) -> (&[u8], u64) {
        (&self.start.key, self.id)
    }

    fn update_max_end(&mut self) {
        let child_ends = [&self.left, &self.right].into_iter().flatten().map(|child| &child.max_end);
        let max_end = child_ends.fold(&self.end, |left, right| std::cmp::max_by_key(left, right, |end| &end.key));
        if max_end.key != self.max_end.key {
            self.max_end = max_end.clone();
        }
    }
}

fn visit_subtree(mut subtree: &Subtree, key: (KeyPrefix, &[u8]), visit: &mut impl FnMut(u64)) {
    while let Some(node) = subtree.as_ref().filter(|node| node.max_end.is_after(key)) {
        if node.start.is_after(key) {
            subtree = &node.left;
            continue;
        }
        visit_subtree(&node.left, key, visit);
        if node.end.is_after(key) {
            visit(node.id);
        }
        subtree = &node.right;
    }
}

/// The nodes before `order`, and the others.
fn split_tree(subtree: Subtree, order: (&[u8], u64)) -> (Subtree, Subtree) {
    let Some(mut node) = subtree else { return (None, None) };
    if node.get_order() < order {
        let right;
        (node.right, right) = split_tree(node.right.take(), order);
        node.update_max_end();
        (Some(node), right)
    } else {
        let left;
        (left, node.left) = split_tree(node.left.take(), order);
        node.update_max_end();
        (left, Some(node))
    }
}

/// Every node of `left` is before those of `right`.
fn merge_trees(left: Subtree, right: Subtree) -> Subtree {
    let mut root = match (left, right) {
        (None, subtree) | (subtree, None) => return subtree,
        (Some(mut left), Some(right)) if left.priority > right.priority => {
            left.right = merge_trees(left.right.take(), Some(right));
            left
        }
        (left, Some(mut right)) => {
            right.left = merge_trees(left, right.left.take());
            right
        }
    };
    root.update_max_end();
    Some(root)
}

fn remove_node(subtree: &mut Subtree, order: (&[u8], u64)) {
    let Some(node) = subtree else { return };
    if order == node.get_order() {
        *subtree = merge_trees(node.left.take(), node.right.take());
    } else {
        remove_node(if order < node.get_order() { &mut node.left } else { &mut node.right }, order);
        node.update_max_end();
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn matches_equal_those_of_a_linear_search() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut index, mut ranges) = (RangeIndex::default(), Vec::new());
        // Some keys differ only beyond their `KeyPrefix`.
        let draw_key = |random: &mut StdRng| {
            let shared_bytes = std::iter::repeat_n(1, if random.random() { 14 } else { 0 });
            Bytes::from_iter(shared_bytes.chain((0..random.random_range(0..4)).map(|_| random.random_range(0..4u8))))
        };
        for id in 0..3000 {
            if ranges.is_empty() || random.random_bool(if id < 1500 { 0.7 } else { 0.3 }) {
                let range = KeyRange { start: draw_key(&mut random), end: draw_key(&mut random) };
                index.insert(range.clone(), id);
                ranges.push((range, id));
            } else {
                let (range, id) = ranges.remove(random.random_range(0..ranges.len()));
                index.remove(&range, id);
            }
            let (key, mut actual) = (draw_key(&mut random), Vec::new());
            index.visit_matches(&key, &mut |id| actual.push(id));
            actual.sort_unstable();
            let expected = ranges.iter().filter(|(range, _)| range.contains_encoded(&key)).map(|(_, id)| *id);
            assert_eq!(actual, Vec::from_iter(expected));
            assert_eq!(index.is_empty(), ranges.is_empty());
        }
    }
}
