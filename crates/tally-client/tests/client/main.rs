//! The client against a model of the committee, and against mock nodes over HTTP.

#[cfg(feature = "http")]
mod archive;
mod arrival;
mod book;
mod burst;
mod calendar;
mod ending;
mod evidence;
mod failover;
mod fixture;
#[cfg(feature = "http")]
mod http;
mod isolation;
mod last_node;
mod late;
mod link;
mod model;
mod pipeline;
mod prepare;
#[cfg(feature = "http")]
mod shards;
#[cfg(feature = "http")]
mod transport;
mod uplink;
mod watch;
