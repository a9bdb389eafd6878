//! Coverage-guided fuzzing of the object and wire decoders.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    slotdb_sim::decoders::check_decoders(input);
});
