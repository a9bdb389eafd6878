//! A thread-modular search, for bounds in which the combinations of the processes' states are too many.
//!
//! A step reads and changes one process and the *shared state*: the bucket, the checkpoint and the oracle's log. A follow
//! also reads a leader's stream. For each shared state, the search keeps one set of the states of single processes.
//! When a process changes the shared state, all states of the other processes are copied to the new one.
//!
//! By induction on an interleaving, each process's state is in the set of the shared state. The search therefore checks
//! every step that [`super::check_model`] does. It may also check steps that no interleaving has.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::Hash;

use slotdb_format::collections::{HashMap, HashSet};
use slotdb_format::log::LogCursor;

use super::Bounds;
use super::observation::Observation;
use super::process::Decision;
use super::search::{Counterexample, compute_digest};
use super::system::{Collection, ProcessState, Step, System};

/// Numbers distinct values from 0.
#[derive(Default)]
struct Interner(HashMap<u128, u32>);

impl Interner {
    /// Also returns whether `value` is new.
    fn intern_value(&mut self, value: &impl Hash) -> (u32, bool) {
        let next_id = self.0.len() as u32;
        let id = *self.0.entry(compute_digest(value)).or_insert(next_id);
        (id, id == next_id)
    }
}

/// With its observations, this determines the next state of a process.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Input {
    Decision(Decision),
    Response { request_index: u16, response_id: u32 },
    Stream { stream_id: u32 },
}

struct Transition {
    input: Input,
    observations_id: u32,
    successor_id: u32,
}

struct ProcessNode {
    state: ProcessState,
    process_index: usize,
    request_ids: Vec<u32>,
    /// `Some` for an active leader.
    stream_id: Option<u32>,
    /// The steps that have run from this state, beside any shared state.
    transitions: Vec<Transition>,
}

/// [`System::count_irreversible_steps`], and an id. No step lowers the count.
type SharedKey = (usize, u32);

struct SharedNode {
    /// Has no process.
    system: System,
    state_ids: Vec<u32>,
    known_state_ids: HashSet<u32>,
    /// The steps of this prefix of `state_ids` have been taken.
    expanded_count: usize,
    /// By successor and index of the process that causes it, the prefix of `state_ids` that has been copied.
    copied_counts: BTreeMap<(SharedKey, usize), usize>,
}

impl SharedNode {
    fn add_state(&mut self, state_id: u32) -> bool {
        let is_new = self.known_state_ids.insert(state_id);
        self.state_ids.extend(is_new.then_some(state_id));
        is_new
    }
}

#[derive(PartialEq, Eq, Hash)]
enum SharedStep {
    Serve { request_id: u32, collection: Collection, loses_response: bool },
    Checkpoint { cursor: Box<LogCursor>, raises_floor: bool },
}

/// The shared state whose steps are being taken, and the results that depend only on it.
struct Expansion {
    key: SharedKey,
    node: SharedNode,
    /// The next shared state, and the id of the response if one is delivered.
    results: HashMap<SharedStep, (SharedKey, Option<u32>)>,
    /// By id, whether a list of observations is true here.
    matches: HashMap<u32, bool>,
}

#[derive(Default)]
struct Search {
    process_ids: Interner,
    process_nodes: Vec<ProcessNode>,
    observation_ids: Interner,
    observations: Vec<Vec<Observation>>,
    /// Of requests, responses, streams and shared states.
    value_ids: Interner,
    shared_nodes: HashMap<SharedKey, SharedNode>,
    pending_keys: BTreeSet<SharedKey>,
}

/// Calls `visit` at least once for each shared state, with new states of its processes. Returns the number of such pairs.
pub(super) fn search_processes(
    bounds: &Bounds,
    mut visit: impl FnMut(&System, &mut dyn Iterator<Item = &ProcessState>),
) -> Result<usize, Counterexample> {
    let (mut search, mut system) = (Search::default(), System::new(bounds));
    let states = system.take_processes();
    let (initial_key, mut pair_count, mut step_count) = (search.intern_shared(system), 0, 0);
    for (process_index, state) in states.into_iter().enumerate() {
        let state_id = search.intern_process(process_index, state);
        search.add_states(initial_key, [state_id]);
    }
    while let Some(key) = search.pending_keys.pop_first() {
        assert!(key.0 >= step_count, "a step has lowered count_irreversible_steps");
        if std::mem::replace(&mut step_count, key.0) < key.0 {
            search.shared_nodes.retain(|other, _| other.0 >= key.0);
        }
        let node = search.shared_nodes.remove(&key).expect("a pending key has a node");
        let first_index = node.expanded_count;
        let mut expansion = Expansion { key, node, results: HashMap::default(), matches: HashMap::default() };
        search.expand_states(&mut expansion, bounds)?;
        let mut node = expansion.node;
        search.copy_states(&mut node);
        let new_ids = &node.state_ids[first_index..];
        pair_count += new_ids.len();
        visit(&node.system, &mut new_ids.iter().map(|&id| &search.get_process(id).state));
        search.shared_nodes.insert(key, node);
    }
    Ok(pair_count)
}

impl Search {
    fn get_process(&self, state_id: u32) -> &ProcessNode {
        &self.process_nodes[state_id as usize]
    }

    fn intern_process(&mut self, process_index: usize, state: ProcessState) -> u32 {
        let (state_id, is_new) = self.process_ids.intern_value(&(process_index, &state));
        if is_new {
            let requests = state.process.requests.iter();
            let request_ids = requests.map(|(_, request)| self.value_ids.intern_value(request).0).collect();
            let stream_id = state.process.get_stream().map(|stream| self.value_ids.intern_value(&stream).0);
            self.process_nodes.push(ProcessNode {
                state,
                process_index,
                request_ids,
                stream_id,
                transitions: Vec::new(),
            });
        }
        state_id
    }

    fn intern_shared(&mut self, system: System) -> SharedKey {
        let (id, is_new) = self.value_ids.intern_value(&system);
        let key = (system.count_irreversible_steps(), id);
        if is_new {
            let (state_ids, known_state_ids, copied_counts) = Default::default();
            self.shared_nodes
                .insert(key, SharedNode { system, state_ids, known_state_ids, expanded_count: 0, copied_counts });
        }
        key
    }

    fn add_states(&mut self, key: SharedKey, state_ids: impl IntoIterator<Item = u32>) {
        let node = self.shared_nodes.get_mut(&key).expect("no step leads to a discarded shared state");
        for state_id in state_ids {
            if node.add_state(state_id) && node.state_ids.len() == node.expanded_count + 1 {
                self.pending_keys.insert(key);
            }
        }
    }

    fn copy_states(&mut self, node: &mut SharedNode) {
        for (&(successor_key, process_index), copied_count) in &mut node.copied_counts {
            let mut state_ids = node.state_ids[std::mem::replace(copied_count, node.state_ids.len())..].to_vec();
            state_ids.retain(|&id| self.get_process(id).process_index != process_index);
            self.add_states(successor_key, state_ids);
        }
    }

    fn expand_states(&mut self, expansion: &mut Expansion, bounds: &Bounds) -> Result<(), Counterexample> {
        let mut system = expansion.node.system.clone();
        while expansion.node.expanded_count < expansion.node.state_ids.len() {
            while let Some(&state_id) = expansion.node.state_ids.get(expansion.node.expanded_count) {
                expansion.node.expanded_count += 1;
                system.set_processes(&self.get_process(state_id).state, None);
                for step in system.list_steps(bounds) {
                    self.take_step(expansion, state_id, None, step)?;
                }
            }
            self.follow_leaders(expansion)?;
        }
        Ok(())
    }

    /// Lets each process follow each distinct stream of another one.
    fn follow_leaders(&mut self, expansion: &mut Expansion) -> Result<(), Counterexample> {
        let state_ids = expansion.node.state_ids.clone();
        let get_leader = |&id| Some(((self.get_process(id).process_index, self.get_process(id).stream_id?), id));
        for ((leader_index, _), leader_id) in state_ids.iter().filter_map(get_leader).collect::<BTreeMap<_, _>>() {
            for &state_id in &state_ids {
                let (follower, leader) = (self.get_process(state_id), self.get_process(leader_id));
                if follower.process_index != leader_index && follower.state.process.can_follow(&leader.state.process) {
                    let step = Step::Follow { process_index: 0, leader_index: 1 };
                    self.take_step(expansion, state_id, Some(leader_id), step)?;
                }
            }
        }
        Ok(())
    }

    /// In `step`, the process of `state_id` has index 0, and that of `leader_id` has index 1.
    fn take_step(
        &mut self,
        expansion: &mut Expansion,
        state_id: u32,
        leader_id: Option<u32>,
        step: Step,
    ) -> Result<(), Counterexample> {
        let (successor_key, successor_id) = match self.find_cached_result(expansion, state_id, leader_id, step) {
            Some(result) => result,
            None => self.run_step(expansion, state_id, leader_id, step)?,
        };
        if successor_key == expansion.key {
            expansion.node.add_state(successor_id);
        } else {
            expansion.node.copied_counts.entry((successor_key, self.get_process(state_id).process_index)).or_default();
            self.add_states(successor_key, [successor_id]);
        }
        Ok(())
    }

    /// `None` for a step that leaves the shared state unchanged and has no response.
    fn get_shared_step(&self, state_id: u32, step: Step) -> Option<SharedStep> {
        match step {
            Step::Serve { request_index, collection, loses_response, .. } => {
                let request_id = self.get_process(state_id).request_ids[request_index];
                Some(SharedStep::Serve { request_id, collection, loses_response })
            }
            Step::Checkpoint { cursor, raises_floor } => {
                Some(SharedStep::Checkpoint { cursor: cursor.into(), raises_floor })
            }
            Step::Decide { .. } | Step::DecideOld(_) | Step::Follow { .. } => None,
        }
    }

    /// `None` for a step that leaves the process unchanged, or whose observations are not recorded.
    fn get_input(&self, leader_id: Option<u32>, step: Step, response_id: Option<u32>) -> Option<Input> {
        match step {
            Step::Decide { decision, .. } => Some(Input::Decision(decision)),
            Step::Follow { .. } => Some(Input::Stream { stream_id: self.get_process(leader_id?).stream_id? }),
            Step::Serve { request_index, .. } => {
                Some(Input::Response { request_index: request_index.try_into().ok()?, response_id: response_id? })
            }
            Step::DecideOld(_) | Step::Checkpoint { .. } => None,
        }
    }

    fn find_cached_result(
        &self,
        expansion: &mut Expansion,
        state_id: u32,
        leader_id: Option<u32>,
        step: Step,
    ) -> Option<(SharedKey, u32)> {
        let (successor_key, response_id) = match self.get_shared_step(state_id, step) {
            Some(shared_step) => *expansion.results.get(&shared_step)?,
            None => (expansion.key, None),
        };
        if matches!(step, Step::Checkpoint { .. } | Step::Serve { loses_response: true, .. }) {
            return Some((successor_key, state_id));
        }
        // Observations from after a PUT are compared before it. A response observes only the checkpoint, `is_committed`
        // and `check_cursor`, and no PUT changes the checkpoint or invalidates a check that has passed.
        let (input, system) = (self.get_input(leader_id, step, response_id)?, &expansion.node.system);
        let mut is_match = |id: u32| {
            let observations = &self.observations[id as usize];
            *expansion
                .matches
                .entry(id)
                .or_insert_with(|| observations.iter().all(|item| system.confirms_observation(item)))
        };
        let mut transitions = self.get_process(state_id).transitions.iter();
        let transition =
            transitions.find(|transition| transition.input == input && is_match(transition.observations_id))?;
        Some((successor_key, transition.successor_id))
    }

    fn run_step(
        &mut self,
        expansion: &mut Expansion,
        state_id: u32,
        leader_id: Option<u32>,
        step: Step,
    ) -> Result<(SharedKey, u32), Counterexample> {
        let mut system = expansion.node.system.clone();
        system.set_processes(&self.get_process(state_id).state, leader_id.map(|id| &self.get_process(id).state));
        let (mut successor, process_index) = (system.clone(), self.get_process(state_id).process_index);
        let (response, observations) = successor.apply_recorded_step(step).map_err(|violation| {
            let last_step = format!("{}, of process {process_index}", system.describe_step(step));
            Counterexample {
                violation,
                steps: vec!["steps that the modular search does not keep".to_owned(), last_step],
            }
        })?;
        let successor_id = self.intern_process(process_index, successor.take_processes().swap_remove(0));
        let successor_key = self.intern_shared(successor);
        let response_id = response.map(|response| self.value_ids.intern_value(&response).0);
        match self.get_shared_step(state_id, step) {
            Some(shared_step) => _ = expansion.results.insert(shared_step, (successor_key, response_id)),
            None => assert_eq!(successor_key, expansion.key, "{step:?} has changed the shared state"),
        }
        if let Some(input) = self.get_input(leader_id, step, response_id) {
            let (observations_id, is_new) = self.observation_ids.intern_value(&observations);
            self.observations.extend(is_new.then_some(observations));
            let transitions = &mut self.process_nodes[state_id as usize].transitions;
            if !transitions.iter().any(|known| (known.input, known.observations_id) == (input, observations_id)) {
                transitions.push(Transition { input, observations_id, successor_id });
            }
        }
        Ok((successor_key, successor_id))
    }
}

#[cfg(test)]
mod tests {
    use super::super::search::search_states;
    use super::super::{Assumption, OldReleaseBounds, ProcessBounds};
    use super::*;

    #[test]
    fn modular_search_reaches_every_state_of_every_interleaving() {
        let leader = ProcessBounds { window: 1, takeover_count: 1, data_slot_count: 1, ..ProcessBounds::default() };
        let standby = ProcessBounds { follow_count: 1, assumption: Assumption::NoLaterSlot, ..leader };
        let restarted = ProcessBounds { follow_count: 0, restart_count: 1, ..standby };
        let reader = ProcessBounds { read_round_count: 1, ..ProcessBounds::default() };
        let old_release = Some(OldReleaseBounds { window: 1, data_slot_count: 1, fence_count: 1, claim_count: 1 });
        let create_bounds = |processes: &[ProcessBounds], slot_count| Bounds {
            processes: processes.to_vec(),
            slot_count,
            floor_raise_count: 1,
            ..Bounds::default()
        };
        let prober = ProcessBounds { probe_count: 1, data_slot_count: 2, ..leader };
        for bounds in [
            Bounds { lost_response_count: 1, floor_raise_count: 2, ..create_bounds(&[prober, standby], 3) },
            Bounds { starts_with_leader: true, ..create_bounds(&[leader, standby, restarted], 3) },
            Bounds { old_release, checkpoint_count: 1, ..create_bounds(&[restarted], 4) },
            create_bounds(&[leader, reader], 2),
        ] {
            let mut digests = HashSet::default();
            let record_states = |shared: &System, states: &mut dyn Iterator<Item = &ProcessState>| {
                digests.extend(states.map(|state| compute_digest(&(shared, state))));
            };
            search_processes(&bounds, record_states).unwrap();
            let state_count = search_states(System::new(&bounds), &bounds, |system| {
                let mut shared = system.clone();
                for state in shared.take_processes() {
                    assert!(
                        digests.contains(&compute_digest(&(&shared, &state))),
                        "{state:?} is missing beside {shared:?}"
                    );
                }
            });
            assert!(state_count.unwrap() > 100, "{bounds:?}");
        }
    }
}
