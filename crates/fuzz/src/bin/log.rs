//! Runs [`sixfold_fuzz::log`] under libFuzzer.

#![no_main]

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| sixfold_fuzz::log(bytes));
