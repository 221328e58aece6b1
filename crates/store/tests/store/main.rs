//! The store's promises, checked from outside.

mod bounds;
mod drives;
mod faults;
mod folder;
mod forgery;
mod kept_copies;
mod kept_versions;
mod levels;
mod losses;
mod model;
mod power_cuts;
mod random;
mod support;
