//! Benchmarks that see only the public API.
