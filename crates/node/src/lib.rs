//! Drives the protocol: links, group commit, routing and membership.
