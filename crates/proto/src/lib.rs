//! What clients and servers agree on.
