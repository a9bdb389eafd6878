//! Depth-first search of a model's states, which it identifies by a 128-bit hash, and random walks through them.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::rc::Rc;

use slotdb_format::collections::HashSet;
use xxhash_rust::xxh3::xxh3_128;

use crate::oracle::{CheckResult, Violation};

const MAX_WALK_STEPS: usize = 1000;

pub(super) trait Model: Clone + Hash {
    type Bounds;
    type Step: Copy;

    fn list_steps(&self, bounds: &Self::Bounds) -> Vec<Self::Step>;
    fn apply_step(&mut self, step: Self::Step) -> CheckResult;
    fn describe_step(&self, step: Self::Step) -> String;
}

/// A part of a state. It is copied and hashed again only if a step changes it.
#[derive(Clone, Debug, Default)]
pub(super) struct Shared<T> {
    value: Rc<T>,
    digest: OnceCell<u128>,
}

impl<T: Clone> Shared<T> {
    pub fn new(value: T) -> Self {
        Self { value: Rc::new(value), digest: OnceCell::new() }
    }

    pub fn make_mut(&mut self) -> &mut T {
        self.digest.take();
        Rc::make_mut(&mut self.value)
    }
}

impl<T> Deref for Shared<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

impl<T: Hash> Hash for Shared<T> {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u128(*self.digest.get_or_init(|| compute_digest(&self.value)));
    }
}

/// Collects the bytes first, because a streaming hash is several times slower on many small fields.
pub(super) fn compute_digest(value: &impl Hash) -> u128 {
    struct ByteCollector(Vec<u8>);

    impl Hasher for ByteCollector {
        fn write(&mut self, bytes: &[u8]) {
            self.0.extend_from_slice(bytes);
        }

        fn finish(&self) -> u64 {
            xxh3_128(&self.0) as u64
        }
    }

    let mut collector = ByteCollector(Vec::with_capacity(4096));
    value.hash(&mut collector);
    xxh3_128(&collector.0)
}

#[derive(Debug, thiserror::Error)]
#[error("{violation}, after:\n  {}", steps.join("\n  "))]
pub struct Counterexample {
    pub violation: Violation,
    pub steps: Vec<String>,
}

/// Calls `visit` once for each state that follows `initial`, and returns their number.
pub(super) fn search_states<M: Model>(
    initial: M,
    bounds: &M::Bounds,
    mut visit: impl FnMut(&M),
) -> Result<usize, Counterexample> {
    let mut visited: HashSet<u128> = HashSet::default();
    // The last step of each frame's list is the one being explored.
    let mut stack = vec![(initial.list_steps(bounds), initial)];
    while let Some((steps, system)) = stack.last_mut() {
        let Some(&step) = steps.last() else {
            stack.pop();
            stack.last_mut().and_then(|(steps, _)| steps.pop());
            continue;
        };
        let mut successor = system.clone();
        if let Err(violation) = successor.apply_step(step) {
            let steps = stack.iter().filter_map(|(steps, system)| Some(system.describe_step(*steps.last()?))).collect();
            return Err(Counterexample { violation, steps });
        }
        if visited.insert(compute_digest(&successor)) {
            visit(&successor);
            stack.push((successor.list_steps(bounds), successor));
        } else {
            steps.pop();
        }
    }
    Ok(visited.len())
}

/// Takes one random walk from `initial` for each of `seeds`, calls `visit` with its last state, and returns the number
/// of steps of all walks. A step's weight is the product of the random weights of its classes.
pub(super) fn sample_states<M: Model, Class: Ord, const CLASS_COUNT: usize>(
    initial: M,
    bounds: &M::Bounds,
    seeds: std::ops::Range<u64>,
    classify_step: impl Fn(&M, M::Step) -> [Class; CLASS_COUNT],
    mut visit: impl FnMut(&M),
) -> Result<usize, Counterexample> {
    let mut step_count = 0;
    for seed in seeds {
        let (mut random, mut system) = (fastrand::Rng::with_seed(seed), initial.clone());
        let (mut weights, mut taken_steps) = (BTreeMap::new(), Vec::new());
        let change_interval = 4 << random.u32(..5);
        for _ in 0..MAX_WALK_STEPS {
            if random.u32(..change_interval) == 0 {
                weights.retain(|_, _| random.bool());
            }
            let mut get_weight = |class| *weights.entry(class).or_insert_with(|| 30f64.powi(-random.i32(0..3)));
            let steps = system.list_steps(bounds).into_iter();
            let weighted: Vec<_> = steps
                .map(|step| (step, classify_step(&system, step).map(&mut get_weight).iter().product::<f64>()))
                .collect();
            let mut remaining = random.f64() * weighted.iter().map(|(_, weight)| weight).sum::<f64>();
            let Some(&(step, _)) = weighted.iter().find(|(_, weight)| {
                remaining -= weight;
                remaining <= 0.0
            }) else {
                break;
            };
            taken_steps.push(step);
            if let Err(violation) = system.apply_step(step) {
                return Err(Counterexample { violation, steps: describe_walk(initial, &taken_steps) });
            }
        }
        visit(&system);
        step_count += taken_steps.len();
    }
    Ok(step_count)
}

fn describe_walk<M: Model>(mut system: M, steps: &[M::Step]) -> Vec<String> {
    let describe_step = |&step| {
        let description = system.describe_step(step);
        system
            .apply_step(step)
            .map_or_else(|_| format!("{description}, which violates the property"), |()| description.clone())
    };
    steps.iter().map(describe_step).collect()
}
