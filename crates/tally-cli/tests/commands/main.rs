//! Runs the `tally` binary as its users do.

mod audit;
mod carrier;
mod exchange;
mod operators;
mod rounds;
mod scenarios;
#[cfg(target_os = "linux")]
mod sheets;
mod testnet;
mod workspace;
