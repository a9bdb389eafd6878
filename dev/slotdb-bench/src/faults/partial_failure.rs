//! A failure of some of a node's storage requests, as a wrong policy, a proxy or a failing partition causes it.

use std::collections::BTreeSet;

use rand::RngExt;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use slotdb_emulator::{Counters, Fault, FaultKind};

/// Draws some of the classes of request that `counters` has seen, and one way in which they fail. A class is an
/// operation on one directory of the database. The subset is not empty unless `counters` is.
pub fn choose_partial_failure(counters: &Counters, random: &mut SmallRng) -> Vec<Fault> {
    let classes = counters.directories.iter().flat_map(|(directory, operations)| {
        // The objects that are in no directory are represented by the lease.
        let substring = directory.split('/').nth(1).map_or("/lease".to_owned(), |name| format!("/{name}/"));
        operations.keys().map(move |&operation| (substring.clone(), operation))
    });
    let mut classes = Vec::from_iter(classes.collect::<BTreeSet<_>>());
    let Some(first) = classes.choose(random).cloned() else { return Vec::new() };
    match random.random_range(0..3) {
        0 => classes.retain(|(substring, _)| *substring == first.0),
        1 => classes.retain(|(_, operation)| *operation == first.1),
        _ => classes.retain(|class| *class == first || random.random()),
    }
    let kind = [FaultKind::InternalError, FaultKind::Refuse, FaultKind::Hang][random.random_range(0..3)];
    let create_fault =
        |(substring, operation)| Fault::new(kind).with_key_substring(substring).with_operation(operation);
    classes.into_iter().map(create_fault).collect()
}

pub fn describe_faults(faults: &[Fault]) -> String {
    let descriptions = faults.iter().filter_map(|fault| {
        Some(format!("{:?} on {:?} {}", fault.kind, fault.operation?, fault.key_substring.as_ref()?))
    });
    descriptions.collect::<Vec<_>>().join(", ")
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use slotdb_emulator::Operation;

    use super::*;

    #[test]
    fn the_seeds_draw_every_subset_of_the_requests_but_the_empty_one() {
        let operations = [Operation::Put, Operation::Get].map(|operation| (operation, Default::default()));
        let directories = ["db", "db/log/1", "db/log/2"].map(|directory| (directory.to_owned(), operations.into()));
        let counters = Counters { directories: directories.into(), ..Default::default() };
        let describe_seed =
            |seed| describe_faults(&choose_partial_failure(&counters, &mut SmallRng::seed_from_u64(seed)));
        let descriptions: BTreeSet<String> = (0..5_000).map(describe_seed).collect();
        assert_eq!(descriptions.len(), 3 * 15);
        assert!(descriptions.contains("Hang on Put /lease, Hang on Get /log/"), "{descriptions:?}");
    }
}
