//! Properties of the object and wire decoders on random bytes and on mutations of real encodings.

use std::sync::LazyLock;

use bytes::Bytes;
use proptest::prelude::*;
use proptest::sample::Index;
use slotdb_format::ids::SlotNumber;
use slotdb_format::log::Slot;
use slotdb_sim::decoders::{check_decoders, collect_samples};

static SAMPLES: LazyLock<Vec<Vec<u8>>> = LazyLock::new(|| collect_samples(0..4));

fn create_config() -> ProptestConfig {
    ProptestConfig { cases: 30_000, failure_persistence: None, ..ProptestConfig::default() }
}

proptest! {
    #![proptest_config(create_config())]

    #[test]
    fn random_bytes_never_panic(input in prop::collection::vec(prop_oneof![any::<u8>(), 0..8u8], 0..80)) {
        check_decoders(&input);
    }

    #[test]
    fn mutated_encodings_never_panic(
        sample: Index,
        edits in prop::collection::vec((any::<Index>(), 0..3usize, prop::collection::vec(any::<u8>(), 0..3)), 1..3),
    ) {
        let mut input = sample.get(&SAMPLES).clone();
        for (offset, removed_count, inserted) in edits {
            let start = offset.index(input.len() + 1);
            input.splice(start..(start + removed_count).min(input.len()), inserted);
        }
        check_decoders(&input);
    }
}

#[test]
fn most_real_encodings_reach_a_decoder() {
    // Leases are among the samples and have no decoder in the check.
    let accepted_count = SAMPLES.iter().filter(|sample| check_decoders(sample) > 0).count();
    assert!(accepted_count * 100 > SAMPLES.len() * 95, "{accepted_count} of {} samples decode", SAMPLES.len());
}

#[test]
fn every_truncation_and_bit_flip_of_a_slot_is_an_error() {
    let decode = |slot_number, bytes: &[u8]| Slot::decode(slot_number, &Bytes::copy_from_slice(bytes));
    let find_number = |sample: &[u8]| (0..200).map(SlotNumber).find(|number| decode(*number, sample).is_ok());
    let slots: Vec<_> =
        SAMPLES.iter().filter_map(|sample| Some((find_number(sample)?, sample))).step_by(4).take(40).collect();
    assert!(slots.len() >= 20, "only {} samples are slots", slots.len());
    for (slot_number, bytes) in slots {
        for length in 0..bytes.len() {
            assert!(decode(slot_number, &bytes[..length]).is_err(), "slot {slot_number} cut to {length} bytes decodes");
        }
        for bit in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(decode(slot_number, &damaged).is_err(), "slot {slot_number} decodes with bit {bit} flipped");
        }
    }
}
