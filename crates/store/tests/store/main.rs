//! The store's promises, checked from outside.

mod faults;
mod folder;
mod model;
mod random;
mod support;
