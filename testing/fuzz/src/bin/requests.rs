//! Runs [`sixfold_fuzz::requests`] under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    sixfold_fuzz::requests(bytes);
});
