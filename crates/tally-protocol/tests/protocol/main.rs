//! Tests of the signed types against `docs/spec/protocol.md`.

mod award_counts;
mod blinding;
mod certificates;
mod committee;
mod decoders;
mod excerpts;
mod fixture;
mod manifest;
mod merkle;
mod placement;
mod prices;
mod results;
mod shards;
mod signatures;
mod submissions;
mod succession;
mod vectors;
