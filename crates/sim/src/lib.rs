//! A seeded simulator and scripts, over the real protocol.
