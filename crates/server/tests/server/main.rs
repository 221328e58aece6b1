//! One real server, with everybody else played by the test, so that each order of events is exact.

mod cold;
mod eviction;
mod gc;
mod hostile;
mod locks;
mod quarantine;
mod queries;
mod reads;
mod repair;
mod revocations;
mod rig;
mod stalls;
