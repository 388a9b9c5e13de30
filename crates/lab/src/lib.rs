//! A five-region cluster on one machine, behind an emulated WAN.
