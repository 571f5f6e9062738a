//! The text format of a private key, shared by nodes, the exchange and carriers.
//!
//! A key file is one line: `tally-secret-key-v1:` and the RFC 8032 seed in hexadecimal.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io::{self, Read, Write};
use std::path::Path;

use zeroize::Zeroizing;

use crate::SigningKey;
use crate::encoding::DecodeError;

const PREFIX: &str = "tally-secret-key-v1:";

/// More than any key file holds, so that a read buffer is never reallocated or large.
const MAX_FILE_SIZE: usize = 256;

/// Returns the text of a key file.
pub fn encode_key(key: &SigningKey) -> Zeroizing<String> {
    let digits = Zeroizing::new(hex::encode(key.as_seed()));
    Zeroizing::new([PREFIX, &digits, "\n"].concat())
}

/// Reverses [`encode_key`]. The error never quotes `text`.
pub fn decode_key(text: &str) -> Result<SigningKey, DecodeError> {
    if crate::key_backup::is_backup(text) {
        let message =
            "it is an encrypted backup: move it elsewhere, and run `tally carrier restore FILE`";
        return Err(DecodeError(message.to_owned()));
    }
    let mut seed = Zeroizing::new([0; 32]);
    text.trim()
        .strip_prefix(PREFIX)
        .and_then(|digits| hex::decode_to_slice(digits, seed.as_mut()).ok())
        .ok_or_else(|| DecodeError(format!("expected `{PREFIX}` and 64 hexadecimal digits")))?;
    Ok(SigningKey::from_seed(&seed))
}

/// Writes and syncs `key` as a new file that only its owner can read, creating private parent
/// directories as needed. It never replaces a file.
pub fn create_key_file(path: &Path, key: &SigningKey) -> io::Result<()> {
    let create = || {
        let directory = path
            .parent()
            .filter(|parent| !parent.as_os_str().is_empty());
        let directory = directory.unwrap_or(Path::new("."));
        let (mut builder, mut options) = (DirBuilder::new(), OpenOptions::new());
        #[cfg(unix)]
        {
            std::os::unix::fs::DirBuilderExt::mode(&mut builder, 0o700);
            std::os::unix::fs::OpenOptionsExt::mode(&mut options, 0o600);
        }
        let directory = std::path::absolute(directory)?;
        let missing_count = directory
            .ancestors()
            .take_while(|path| !path.exists())
            .count();
        builder.recursive(true).create(&directory)?;
        let mut file = options.write(true).create_new(true).open(path)?;
        file.write_all(encode_key(key).as_bytes())?;
        file.sync_all()?;
        if cfg!(unix) {
            // Each new directory is an entry of its parent.
            let mut changed = directory.ancestors().take(missing_count + 1);
            changed.try_for_each(|path| File::open(path)?.sync_all())
        } else {
            Ok(())
        }
    };
    create().map_err(|error| add_context("create", path, &error))
}

/// Reads a key file, unless [`check_key_mode`] refuses it.
pub fn read_key_file(path: &Path) -> io::Result<SigningKey> {
    check_key_mode(path).map_err(|error| add_context("read", path, &error))?;
    read_key_file_of_any_mode(path)
}

/// Reads a key file whoever else can, for callers that must find an exposed key to erase or keep it.
pub fn read_key_file_of_any_mode(path: &Path) -> io::Result<SigningKey> {
    let read = || {
        let mut text = Zeroizing::new(String::with_capacity(2 * MAX_FILE_SIZE));
        (File::open(path)?.take(MAX_FILE_SIZE as u64)).read_to_string(&mut text)?;
        decode_key(&text).map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))
    };
    read().map_err(|error| add_context("read", path, &error))
}

/// On Unix, fails if other users can access the secret at `path`. Group access passes only in a setgid
/// directory of the same group, which is how Kubernetes gives a volume to one pod at every mount.
pub fn check_key_mode(path: &Path) -> io::Result<()> {
    #[cfg(unix)]
    {
        use std::os::unix::fs::MetadataExt;
        const SETGID_BIT: u32 = 0o2000;
        let file = path.metadata()?;
        let is_on_group_volume = || {
            let directory = path.canonicalize()?.with_file_name(".").metadata()?;
            io::Result::Ok(directory.mode() & SETGID_BIT != 0 && directory.gid() == file.gid())
        };
        let mode = file.mode() & 0o777;
        if mode & 0o007 != 0 || mode & 0o070 != 0 && !is_on_group_volume()? {
            let message = format!("its mode is {mode:o}; make it private with `chmod 600`");
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
    }
    #[cfg(not(unix))]
    path.metadata()?;
    Ok(())
}

fn add_context(verb: &str, path: &Path, error: &io::Error) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("cannot {verb} the key file {}: {error}", path.display()),
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips_and_errors_never_quote_it() {
        let key = SigningKey::from_seed(&[0xab; 32]);
        let text = encode_key(&key);
        assert_eq!(*text, format!("tally-secret-key-v1:{}\n", "ab".repeat(32)));
        assert_eq!(
            decode_key(&text).map(|key| key.public_key()),
            Ok(key.public_key())
        );
        let error = decode_key(&text[..60]).expect_err("the text is truncated");
        assert!(!error.to_string().contains("abab"));
    }

    #[cfg(unix)]
    #[test]
    fn file_is_private_and_never_replaced() -> io::Result<()> {
        use std::os::unix::fs::PermissionsExt;

        let directory = tempfile::tempdir()?;
        let path = directory.path().join("keys/identity");
        let key = SigningKey::from_seed(&[1; 32]);
        create_key_file(&path, &key)?;
        let error = create_key_file(&path, &SigningKey::from_seed(&[2; 32])).expect_err("exists");
        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
        assert_eq!(read_key_file(&path)?.public_key(), key.public_key());
        std::fs::set_permissions(&path, std::fs::Permissions::from_mode(0o644))?;
        assert!(
            read_key_file(&path)
                .expect_err("not private")
                .to_string()
                .contains("chmod 600")
        );
        Ok(())
    }
}
