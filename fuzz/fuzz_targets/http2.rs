//! Any frames of HTTP/2 from a client.

#![no_main]

#[path = "../../crates/http2/tests/any_frames/script.rs"]
mod script;

libfuzzer_sys::fuzz_target!(|steps: &[u8]| script::check(steps));
