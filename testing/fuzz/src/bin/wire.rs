//! Runs [`sixfold_fuzz::wire`] under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| sixfold_fuzz::wire(bytes));
