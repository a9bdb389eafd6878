//! The properties of the decoders on arbitrary bytes, shared by the property tests and the fuzz target.
//!
//! No input may panic. Whatever decodes must survive a round trip, and a request or a batch that passes
//! validation must be safe to evaluate or apply.

use std::fmt::Debug;
use std::sync::Arc;

use bytes::Bytes;
use futures::executor::block_on;
use serde::Serialize;
use serde::de::DeserializeOwned;
use slotdb_checkpoint::{CheckpointRecord, Span, decode_block};
use slotdb_client::Request;
use slotdb_cluster::wire::PeerMessage;
use slotdb_cluster::wire::requests::{PeerRequest, PeerResult};
use slotdb_format::codec::{ObjectKind, decode_object, decode_value, encode_value, take_value};
use slotdb_format::ids::{CheckpointNumber, EpochId, IntentId, NodeId, Sequence, SlotNumber, WriterId};
use slotdb_format::log::{Batch, Entries, Entry, Floor, LogCursor, LogHead, SealedBatch, Slot};
use slotdb_format::model::{Intent, Query, Submission};
use slotdb_format::time::Timestamp;
use slotdb_format::wire::{ClientRequest, ClientResponse, Hello, HelloResponse};
use slotdb_txn::{Checkpoint, KeyProbe, LoadedRecords, Sequencer, State, collect_changes, decode_batch};
use xxhash_rust::xxh3::xxh3_64;

use crate::simulation::{Scenario, Simulation};
use crate::workload::{create_live_indexes, create_schema};

/// The offsets of an envelope's body length and of its body.
const LENGTH_OFFSET: usize = 7;
const BODY_OFFSET: usize = 11;

/// The distinct messages and objects of the seeds' runs, as starting points for mutation.
pub fn collect_samples(seeds: std::ops::Range<u64>) -> Vec<Vec<u8>> {
    let mut samples = Vec::new();
    for seed in seeds {
        let mut simulation = Simulation::new(Scenario::from_seed(seed));
        simulation.samples = Some(Vec::new());
        simulation.run_to_end().unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        samples.extend(simulation.samples.into_iter().flatten().filter(|sample| !sample.is_empty()));
    }
    // One sample of each kind and size keeps heartbeats from outnumbering everything else.
    let get_shape = |sample: &Vec<u8>| (sample[0], sample.len());
    samples.sort_by_key(get_shape);
    samples.dedup_by_key(|sample| get_shape(sample));
    samples
}

/// Panics if a property fails. Returns how many decoders accepted `input`.
pub fn check_decoders(input: &[u8]) -> usize {
    let request = check_round_trip::<ClientRequest>(input);
    request.iter().for_each(evaluate_request);
    let object = repair_checksum(input);
    let accepted = [
        request.is_some(),
        check_round_trip::<ClientResponse>(input).is_some(),
        check_round_trip::<PeerMessage>(input).is_some(),
        check_round_trip::<HelloResponse>(input).is_some(),
        check_round_trip::<PeerRequest>(input).is_some(),
        check_round_trip::<PeerResult>(input).is_some(),
        check_round_trip::<Vec<Entry>>(input).is_some(),
        check_batch(input),
        decode_value::<Hello>(input).is_ok(),
        check_slot(&object),
        Floor::decode(&object).is_ok(),
        check_checkpoint(&object),
        decode_block(&object).is_ok(),
        decode_object::<Vec<Span>>(ObjectKind::Archive, &object).is_ok(),
        decode_object::<Vec<Submission>>(ObjectKind::Inbox, &object).is_ok(),
    ];
    accepted.into_iter().filter(|is_accepted| *is_accepted).count()
}

fn check_round_trip<T: Serialize + DeserializeOwned + PartialEq + Debug>(input: &[u8]) -> Option<T> {
    let value: T = decode_value(input).ok()?;
    assert_eq!(decode_value::<T>(&encode_value(&value)).as_ref(), Ok(&value));
    Some(value)
}

/// Applies `entries` as a batch with a valid hash, and collects the changes of the checkpoint after it.
fn check_batch(entries: &[u8]) -> bool {
    let Some(entries) = Entries::decode(Bytes::copy_from_slice(entries)).ok().filter(|entries| !entries.is_empty())
    else {
        return false;
    };
    let mut state = create_state(None);
    let head = LogHead { position: state.get_position(), ..LogHead::default() };
    let epoch_id = EpochId { claim_slot: SlotNumber(0), node_id: NodeId(1) };
    let Ok(sealed) = decode_batch(SealedBatch::seal(epoch_id, head, Timestamp(1), entries).encoded) else {
        return false;
    };
    state.apply_committed((&sealed).into());
    state.seal_layer(LogCursor { head: sealed.get_head(), ..LogCursor::default() });
    _ = block_on(collect_changes(state.get_checkpoint(), &state.get_sealed_layers()));
    true
}

fn check_checkpoint(object: &[u8]) -> bool {
    let number: CheckpointNumber = take_value(object.get(BODY_OFFSET..).unwrap_or_default()).unwrap_or_default().0;
    CheckpointRecord::decode(number, object).is_ok_and(|record| record.decode_manifest().is_ok())
}

fn check_slot(object: &Bytes) -> bool {
    // A slot's number follows its variant, as a varint.
    let number_bytes = object.get(BODY_OFFSET + 1..).unwrap_or_default();
    let mut prefixes = (1..=number_bytes.len().min(10)).map(|length| &number_bytes[..length]);
    let slot_number: SlotNumber = prefixes.find_map(|prefix| decode_value(prefix).ok()).unwrap_or_default();
    let Ok(slot) = Slot::decode(slot_number, object) else { return false };
    assert_eq!(Slot::decode(slot_number, &slot.encode().concat().into()).as_ref(), Ok(&slot));
    slot.get_batches().iter().all(|batch| batch.clone().decode().is_ok())
}

/// Adds the bytes by which `object` has grown from `previous_length` to the body length in its envelope.
pub(crate) fn add_body_length(object: &mut [u8], previous_length: usize) {
    let added_bytes = object.len().wrapping_sub(previous_length) as u32;
    if let Some(length) = object.get_mut(LENGTH_OFFSET..).and_then(<[u8]>::first_chunk_mut) {
        *length = u32::from_le_bytes(*length).wrapping_add(added_bytes).to_le_bytes();
    }
}

/// Makes the envelope's checksum match, so that a mutation reaches the code behind it.
pub(crate) fn repair_checksum(input: &[u8]) -> Bytes {
    let mut object = input.to_vec();
    if let Some(length) = input.get(LENGTH_OFFSET..).and_then(<[u8]>::first_chunk)
        && let Some((covered, suffix)) = object.split_at_mut_checked(BODY_OFFSET + u32::from_le_bytes(*length) as usize)
        && let Some(checksum) = suffix.first_chunk_mut()
    {
        *checksum = xxh3_64(covered).to_le_bytes();
    }
    object.into()
}

/// Runs a valid request on a database with the workload's schema.
fn evaluate_request(request: &ClientRequest) {
    match request {
        ClientRequest::Submit { submission, .. }
        | ClientRequest::SubmitWithTimeout { submission, .. }
        | ClientRequest::AbortUnstored { submission, .. }
            if submission.validate().is_ok() =>
        {
            drop(create_state(Some(submission)))
        }
        ClientRequest::Read { request, .. } | ClientRequest::OpenWatch { request, .. }
            if request.validate().is_ok() =>
        {
            let snapshot = create_state(None).get_snapshot();
            // Either may be an error, for example for an unknown table.
            let _result = match &request.query {
                query @ (Query::Changes { .. } | Query::Watch(_)) => {
                    snapshot.collect_changes(query, &[]).and_then(slotdb_txn::ChangePage::into_response)
                }
                query => block_on(snapshot.execute_query(query, &request.unfolded)),
            };
        }
        _ => {}
    }
}

fn create_state(last_submission: Option<&Submission>) -> State {
    let mut state = State::new(Checkpoint::empty());
    let mut sequencer = Sequencer::new(&state);
    let schema = (0..).zip(create_schema().into_iter().chain(create_live_indexes())).map(|(sequence, request)| {
        let Request::Write { operation, .. } = request else { unreachable!("the schema consists of writes") };
        let id = IntentId { writer_id: WriterId(1), sequence: Sequence(sequence) };
        Submission { unfolded: Vec::new(), intent: Intent { id, settled_below: Sequence(0), operation } }
    });
    for submission in schema.chain(last_submission.cloned()) {
        let mut sequence =
            |loaded| sequencer.sequence_submission(&submission, KeyProbe::default(), &loaded, Timestamp(1));
        let result =
            sequence(LoadedRecords::default()).or_else(|request| sequence(block_on(request.execute()).unwrap()));
        assert!(result.is_ok(), "an empty checkpoint needs at most the load of the range checks");
    }
    let (time, entries) = sequencer.take_batch().expect("the schema has entries");
    state.apply_batch(&Arc::new(Batch { first_position: state.get_position().next(), time, entries }));
    state
}
