//! The carrier's signing key.

use tally_protocol::key_backup::{decrypt_key, encrypt_key, is_backup};
use tally_protocol::key_file::{decode_key, encode_key};
use tally_protocol::{EnrolmentRequest, SigningKey};
use wasm_bindgen::prelude::*;

use crate::create_rng;

/// A signing key. Its text form is the key file of `tally carrier`.
#[wasm_bindgen]
pub struct Identity(pub(crate) SigningKey);

#[wasm_bindgen]
impl Identity {
    /// Generates a key.
    pub fn generate() -> Self {
        Self(SigningKey::generate(&mut create_rng()))
    }

    /// Reads a key file.
    pub fn decode(bytes: &[u8]) -> Result<Self, JsError> {
        let message = "This is not a key file. Choose the backup of your key, which is named \
                       key.backup or secret.key unless you have renamed it.";
        let key = decode_key(&String::from_utf8_lossy(bytes));
        key.map(Self).map_err(|_| JsError::new(message))
    }

    /// Returns whether `bytes` need [`Self::decrypt_backup`] in place of [`Self::decode`].
    #[wasm_bindgen(js_name = isBackup)]
    pub fn is_backup(bytes: &[u8]) -> bool {
        is_backup(&String::from_utf8_lossy(bytes))
    }

    /// Reads an encrypted backup.
    #[wasm_bindgen(js_name = decryptBackup)]
    pub fn decrypt_backup(bytes: &[u8], passphrase: &str) -> Result<Self, JsError> {
        let key = decrypt_key(&String::from_utf8_lossy(bytes), passphrase);
        key.map(Self)
            .map_err(|error| JsError::new(&format!("The backup does not open: {error}.")))
    }

    /// Returns an encrypted backup.
    #[wasm_bindgen(js_name = encryptBackup)]
    pub fn encrypt_backup(&self, passphrase: &str) -> Result<String, JsError> {
        Ok(encrypt_key(&self.0, passphrase, &mut create_rng())?)
    }

    /// Returns the key file.
    pub fn encode(&self) -> Vec<u8> {
        encode_key(&self.0).as_bytes().to_vec()
    }

    /// The public key in hexadecimal.
    #[wasm_bindgen(getter, js_name = publicKey)]
    pub fn public_key(&self) -> String {
        self.0.public_key().to_string()
    }

    /// Returns the text of a signed enrolment request.
    #[wasm_bindgen(js_name = createEnrolmentRequest)]
    pub fn create_enrolment_request(&self, carrier_id: &str) -> Result<String, JsError> {
        Ok(EnrolmentRequest::new(carrier_id, &self.0)?.to_toml())
    }
}
