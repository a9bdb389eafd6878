//! Replaces numbers in the peer messages, jobs and stored objects that the nodes of a running simulation receive.
//!
//! A mutated input may be false, so a node may then stop with an error or answer wrongly. It must not panic.

use std::collections::BTreeMap;

use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb_cluster::wire::requests::{PeerRequest, PeerResponse};
use slotdb_format::codec::{decode_value, encode_value};

use crate::decoders::{add_body_length, repair_checksum};
use crate::environment::{CommandResult, Packet, Random};
use crate::simulation::{PANIC_PREFIX, Scenario, Simulation};

const EXTREME_NUMBERS: [u64; 8] = [0, 1, 100_000, u32::MAX as u64, 1 << 62, i64::MAX as u64, u64::MAX - 1, u64::MAX];
/// The number of offsets at which the mutation of one message is tried, until the result decodes.
const MAX_ATTEMPTS: usize = 8;
/// The simulation's own network and checks of tables panic with these messages, where a server has an error.
const SIMULATION_PANICS: [&str; 4] = [
    "an address is a node index",
    "the adapter decodes its own messages",
    "the table is valid",
    "the engine encoded the manifest",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MutationTarget {
    /// The messages on links.
    PeerMessages,
    /// The requests between nodes, which include jobs, and their responses.
    PeerRequests,
    /// The responses to GETs. The checksum of an object's envelope is repaired.
    StoredObjects,
}

pub struct Mutator {
    target: MutationTarget,
    random: Random,
    /// The number of inputs so far, by the bytes that encode their kind.
    input_counts: BTreeMap<Vec<u8>, u64>,
    mutation_count: u64,
}

/// Runs the scenario of `seed` with mutations of `target`. Returns their number, or the message of a panic.
pub fn run_with_mutations(seed: u64, target: MutationTarget) -> Result<u64, String> {
    let mut simulation = Simulation::new(Scenario::from_seed(seed));
    simulation.mutator =
        Some(Mutator { target, random: Random::new(!seed), input_counts: BTreeMap::new(), mutation_count: 0 });
    let is_node_panic = |message: &str| {
        message
            .strip_prefix(PANIC_PREFIX)
            .is_some_and(|cause| !SIMULATION_PANICS.iter().any(|text| cause.starts_with(text)))
    };
    match simulation.run_workload() {
        Err(violation) if is_node_panic(&violation.message) => Err(violation.message),
        _ => Ok(simulation.mutator.map_or(0, |mutator| mutator.mutation_count)),
    }
}

impl Mutator {
    pub fn mutate_packet(&mut self, packet: &mut Packet) {
        match (self.target, packet) {
            (MutationTarget::PeerMessages, Packet::Peer(message)) => self.mutate_value(message, 1),
            // The simulation replaces the code that executes these requests and interprets their responses.
            (_, Packet::PeerRequest(request)) if matches!(**request, PeerRequest::Store(_)) => {}
            (_, Packet::PeerResponse(response)) if matches!(**response, Ok(PeerResponse::Store(_))) => {}
            (MutationTarget::PeerRequests, Packet::PeerRequest(request)) => self.mutate_value(request, 1),
            (MutationTarget::PeerRequests, Packet::PeerResponse(response)) => self.mutate_value(response, 2),
            _ => {}
        }
    }

    pub fn mutate_result(&mut self, result: &mut CommandResult) {
        if let (MutationTarget::StoredObjects, CommandResult::Read(Some(object))) = (self.target, result)
            && object.bytes.starts_with(b"SLDB")
            && self.select_input(&object.bytes[..object.bytes.len().min(7)])
        {
            let mut bytes = self.replace_number(&object.bytes);
            add_body_length(&mut bytes, object.bytes.len());
            object.bytes = repair_checksum(&bytes);
            self.mutation_count += 1;
        }
    }

    /// The first `kind_bytes` of the encoding of `value` are its kind.
    fn mutate_value<T: Serialize + DeserializeOwned>(&mut self, value: &mut T, kind_bytes: usize) {
        let bytes = encode_value(value);
        if self.select_input(&bytes[..kind_bytes])
            && let Some(mutated) = (0..MAX_ATTEMPTS).find_map(|_| decode_value(&self.replace_number(&bytes)).ok())
        {
            *value = mutated;
            self.mutation_count += 1;
        }
    }

    /// The probability falls with each input of `kind`, so that heartbeats do not outnumber the rare kinds.
    fn select_input(&mut self, kind: &[u8]) -> bool {
        let input_count = self.input_counts.entry(kind.to_vec()).or_default();
        *input_count += 1;
        self.random.draw_bool(1.0 / (*input_count + 10) as f64)
    }

    /// Replaces the varint at a random offset of `bytes`.
    fn replace_number(&mut self, bytes: &[u8]) -> Vec<u8> {
        // Most structure precedes the rows of a large input.
        let max_offset = bytes.len().min(self.random.choose(&[100, usize::MAX]));
        let (prefix, rest) = bytes.split_at(self.random.draw_index(max_offset));
        let suffix = rest.iter().position(|byte| *byte < 0x80).map_or(&[][..], |index| &rest[index + 1..]);
        [prefix, &encode_value(&self.random.choose(&EXTREME_NUMBERS)), suffix].concat()
    }
}
