//! Tests of one replica, whose peers are played by the test. `tally-sim` tests whole committees.

mod consensus;
mod encoding;
mod floods;
mod harness;
mod mempool;
