//! The round's secrets, and the record of which set they were used on.

use std::sync::Arc;

use tally_crypto::threshold::{KeyShare, TransportSecret};
use tally_protocol::encoding::{PROTOCOL_VERSION, decode_versioned};
use tally_protocol::{Digest, NodeSet};
use zeroize::Zeroizing;

use crate::Write;
use crate::context::{Context, WriteTicket};
use crate::ledger::SealedSet;
use crate::stack::run_and_wipe_stack;

/// The secrets are on the heap, since each move of the replica would leave a copy of an inline one.
#[derive(Default)]
pub(crate) struct Secrets {
    /// The attempt of key generation that the secrets belong to.
    attempt: u32,
    transport_secret: Option<Arc<TransportSecret>>,
    /// The share, and the dealers whose key it is a share of.
    key_share: Option<(NodeSet, Arc<KeyShare>)>,
    /// The one closed set for which this node computes decryption shares.
    released_set: Option<Digest>,
    is_erased: bool,
    ticket: WriteTicket,
}

type Stored = (
    Option<[u8; 32]>,
    Option<(NodeSet, Vec<u8>)>,
    Option<Digest>,
    bool,
);

impl crate::StoredState {
    /// Returns whether [`Self::secrets`] include a key share.
    pub fn has_key_share(&self) -> bool {
        Secrets::load(self.secrets.clone()).key_share.is_some()
    }
}

impl Secrets {
    /// Unreadable secrets count as lost: the node's shares are then repaired.
    pub fn load(bytes: Option<Zeroizing<Vec<u8>>>) -> Self {
        run_and_wipe_stack(|| Self::decode(bytes))
    }

    fn decode(bytes: Option<Zeroizing<Vec<u8>>>) -> Self {
        // Erased secrets, and those of version 1, end before the attempt.
        let stored = bytes.and_then(|bytes| {
            let decode_version_1 = |_| decode_versioned(&bytes).map(|stored| (stored, 0));
            decode_versioned::<(Stored, u32)>(&bytes)
                .or_else(decode_version_1)
                .ok()
        });
        let ((transport_secret, key_share, released_set, is_erased), attempt) =
            stored.unwrap_or_default();
        Self {
            attempt,
            transport_secret: Zeroizing::new(transport_secret)
                .as_ref()
                .and_then(|bytes| TransportSecret::from_bytes(bytes).ok())
                .map(Arc::new),
            key_share: key_share.and_then(|(dealers, bytes)| {
                Some((
                    dealers,
                    Arc::new(KeyShare::from_bytes(&Zeroizing::new(bytes)).ok()?),
                ))
            }),
            released_set,
            is_erased,
            ticket: WriteTicket::default(),
        }
    }

    fn save(&mut self, context: &mut Context) {
        self.ticket = context.write(Write::Secrets(run_and_wipe_stack(|| self.encode())));
    }

    fn encode(&self) -> Zeroizing<Vec<u8>> {
        let transport_secret = self
            .transport_secret
            .as_deref()
            .map(TransportSecret::to_bytes);
        let key_share = self
            .key_share
            .as_ref()
            .map(|(dealers, share)| (dealers, share.to_bytes()));
        let key_share = key_share
            .as_ref()
            .map(|(dealers, bytes)| (dealers, &bytes[..]));
        // The buffer never grows, so it leaves no copy behind.
        let mut bytes = Zeroizing::new(Vec::with_capacity(
            key_share.map_or(0, |(_, bytes)| bytes.len()) + 128,
        ));
        let stored = (
            transport_secret.as_deref(),
            key_share,
            self.released_set,
            self.is_erased,
        );
        borsh::to_writer(&mut *bytes, &(PROTOCOL_VERSION, stored))
            .expect("writing to memory cannot fail");
        if !self.is_erased {
            bytes.extend(self.attempt.to_le_bytes());
        }
        bytes
    }

    pub fn is_synced(&self, context: &Context) -> bool {
        context.is_synced(self.ticket)
    }

    pub fn is_erased(&self) -> bool {
        self.is_erased
    }

    pub fn attempt(&self) -> u32 {
        self.attempt
    }

    /// Discards the secrets of an attempt before `attempt`.
    pub fn enter_attempt(&mut self, context: &mut Context, attempt: u32) {
        if attempt > self.attempt && !self.is_erased {
            (self.attempt, self.transport_secret, self.key_share) = (attempt, None, None);
            self.save(context);
        }
    }

    pub fn transport_secret(&self) -> Option<&Arc<TransportSecret>> {
        self.transport_secret.as_ref()
    }

    pub fn create_transport_secret(&mut self, context: &mut Context) {
        let generate_secret = || Arc::new(TransportSecret::generate(&mut *context.rng));
        self.transport_secret = Some(run_and_wipe_stack(generate_secret));
        self.save(context);
    }

    /// Returns this node's share of the key that `dealers` generated.
    pub fn get_key_share(&self, dealers: NodeSet) -> Option<&Arc<KeyShare>> {
        self.key_share
            .as_ref()
            .filter(|(share_dealers, _)| *share_dealers == dealers)
            .map(|(_, share)| share)
    }

    pub fn set_key_share(&mut self, context: &mut Context, dealers: NodeSet, share: KeyShare) {
        if !self.is_erased {
            self.key_share = Some((dealers, Arc::new(share)));
            self.save(context);
        }
    }

    /// Returns whether shares for `set` may leave: it is the first set of this round, and that
    /// fact is synced.
    pub fn try_release(&mut self, context: &mut Context, _: &SealedSet, set: Digest) -> bool {
        if self.released_set.is_none() {
            self.released_set = Some(set);
            self.save(context);
        }
        self.released_set == Some(set) && self.is_synced(context)
    }

    /// Ciphertexts are permanently public, so nothing that could open them outlives the result.
    pub fn erase(&mut self, context: &mut Context) {
        if !self.is_erased {
            (self.transport_secret, self.key_share, self.is_erased) = (None, None, true);
            self.save(context);
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::hint::black_box;

    use super::*;
    use crate::stack::count_stack_copies;

    #[test]
    fn loading_leaves_no_copy_of_the_transport_secret_on_the_stack() {
        #[inline(never)]
        fn load_and_drop(bytes: Vec<u8>) {
            let secrets = black_box(Secrets::load(Some(Zeroizing::new(bytes))));
            assert!(secrets.transport_secret().is_some());
        }
        let secret: Vec<u8> = (0..black_box(32)).map(|index| 0xe0 - 7 * index).collect();
        let bytes = [&[PROTOCOL_VERSION, 1], &secret[..], &[0, 0, 0]].concat();
        assert_eq!(count_stack_copies(&secret, || load_and_drop(bytes)), 0);
    }
}
