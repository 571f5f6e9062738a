//! Runs the `tally` binary as its users do.

mod audit;
mod awards;
mod bidder_list;
mod carrier;
#[cfg(unix)]
mod containers;
mod devices;
mod ended_rounds;
#[cfg(unix)]
mod example;
mod exchange;
mod interruptions;
mod lanes;
mod machines;
mod management;
mod offline;
mod operators;
mod outages;
mod proposals;
mod proxy;
#[cfg(unix)]
mod report;
mod roster;
mod rounds;
mod scenarios;
mod selection;
mod sending;
mod service;
mod shard_faults;
#[cfg(unix)]
mod shards;
mod sheets;
mod size_limits;
mod stalls;
mod succession;
#[cfg(target_os = "linux")]
mod testnet;
mod unattended;
mod units;
mod unreliable_nodes;
mod workspace;
