//! Real nodes in this process, used through their sockets and directories.

#![allow(clippy::unwrap_used, reason = "helper functions of tests")]

mod committee;
mod config;
mod documents;
mod handshake;
mod http;
mod limits;
mod openapi;
mod progress;
mod rounds;
mod shards;
mod uploads;
