//! Runs [`sixfold_fuzz::wal`] under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| sixfold_fuzz::wal(bytes));
