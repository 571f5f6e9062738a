//! The bindings through which the browser page (web/) uses `tally-client` and `tally-sheets`.
//!
//! The page supplies the network, storage, time and display. Everything that is parsed, verified,
//! encrypted or signed is handled here. Times are milliseconds of `performance.now()`, unless a
//! name or comment says that they are Unix times.

/// Defines plain data for the page, with generated TypeScript declarations.
macro_rules! define_views {
    ($($(#[$attribute:meta])* pub struct $name:ident {
        $($(#[$field_attribute:meta])* $field:ident: $type:ty,)+
    })+) => {$(
        $(#[$attribute])*
        #[derive(Clone, Debug, PartialEq, serde::Serialize, tsify::Tsify)]
        #[serde(rename_all = "camelCase")]
        pub struct $name {
            $($(#[$field_attribute])* pub(crate) $field: $type,)+
        }
    )+};
}

mod award_proof;
mod awards;
mod book;
mod chain;
mod identity;
mod job;
mod network;
mod offer;
mod operation;
mod overview;
mod recovery;
mod request;
mod round;
mod routing;
mod views;

use std::time::Duration;

use wasm_bindgen::prelude::*;

/// The enums of tally-protocol that reach the page.
#[wasm_bindgen(typescript_custom_section)]
const PROTOCOL_TYPES: &str = r#"
export type Phase = "awaiting_manifest" | "key_generation" | "bidding" | "closing" | "decrypting"
  | "claiming" | "concluding" | "cancelled";
export type LaneStatus = "cleared" | "uncleared" | "withheld" | "no_bids" | "withdrawn";
export type ItemStatus = "accepted" | "refused" | "unknown";
export type Price = string;
"#;

/// Returns the browser's `crypto.getRandomValues`.
fn create_rng() -> impl rand_core::CryptoRng {
    rand_core::UnwrapErr(getrandom::SysRng)
}

fn convert_time(now_ms: f64) -> Duration {
    Duration::try_from_secs_f64(now_ms / 1e3).unwrap_or_default()
}
