//! The files that several command groups read and write.

use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tally_protocol::Committee;

/// The `--committee` option.
#[derive(clap::Args, Clone, Debug)]
pub struct CommitteeArgument {
    /// The committee file: the only input that is trusted.
    #[arg(long = "committee", env = "TALLY_COMMITTEE", value_name = "FILE")]
    #[arg(id = "committee", default_value = "committee.toml")]
    pub path: PathBuf,
}

impl CommitteeArgument {
    /// Reads and checks the committee file.
    pub fn load(&self) -> anyhow::Result<Committee> {
        parse_committee(&self.path)
            .with_context(|| format!("cannot load --committee {}", self.path.display()))
    }
}

fn parse_committee(path: &Path) -> anyhow::Result<Committee> {
    let bytes = read_file(path, Committee::MAX_FILE_SIZE as u64)?;
    Ok(Committee::from_toml(str::from_utf8(&bytes)?)?)
}

/// Reads and checks a committee file other than `--committee`.
pub fn read_committee(path: &Path) -> anyhow::Result<Committee> {
    parse_committee(path).with_context(|| format!("cannot load {}", path.display()))
}

/// Reads a file of at most `max_size` bytes. The error does not name `path`.
pub fn read_file(path: &Path, max_size: u64) -> anyhow::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    File::open(path)?
        .take(max_size + 1)
        .read_to_end(&mut bytes)?;
    ensure!(
        bytes.len() as u64 <= max_size,
        "the file exceeds the limit of {max_size} bytes"
    );
    Ok(bytes)
}

/// Replaces the file at `path` with what `write` produces. After an error or a crash, a regular
/// file has either its old or its new content. A device or pipe is written in place.
pub fn write_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    write_atomically(path, WriteMode::Replace, write)
}

/// As [`write_file`], but only the owner can read a regular file, even while it is written.
pub fn write_private_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    write_atomically(path, WriteMode::ReplacePrivate, write)
}

/// As [`write_private_file`], but fails if a regular file exists at `path`.
pub fn create_private_file(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    write_atomically(path, WriteMode::CreatePrivate, write)
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum WriteMode {
    Replace,
    ReplacePrivate,
    CreatePrivate,
}

fn write_atomically(
    path: &Path,
    mode: WriteMode,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> anyhow::Result<()> {
    let is_private = mode != WriteMode::Replace;
    let write_buffered = |file: &File| {
        let mut writer = BufWriter::new(file);
        write(&mut writer).and_then(|()| writer.flush())
    };
    let replace = || -> io::Result<()> {
        let metadata = fs::metadata(path).ok();
        if metadata
            .as_ref()
            .is_some_and(|metadata| !metadata.is_file())
        {
            return write_buffered(&File::create(path)?);
        }
        let target = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
        let directory = target.parent().unwrap_or(&target);
        let temporary = match is_private {
            true => tempfile::NamedTempFile::new_in(directory)?,
            false => tempfile::Builder::new().make_in(directory, |path| File::create_new(path))?,
        };
        if let Some(metadata) = metadata.filter(|_| !is_private) {
            temporary
                .as_file()
                .set_permissions(metadata.permissions())?;
        }
        write_buffered(temporary.as_file())?;
        temporary.as_file().sync_all()?;
        match mode {
            WriteMode::CreatePrivate => temporary.persist_noclobber(&target)?,
            WriteMode::Replace | WriteMode::ReplacePrivate => temporary.persist(&target)?,
        };
        if cfg!(unix) {
            File::open(directory)?.sync_all()
        } else {
            Ok(())
        }
    };
    replace().with_context(|| format!("cannot write {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn failed_write_keeps_the_old_content() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("roster.csv");
        write_file(&path, |output| output.write_all(b"old")).unwrap();
        let fail = |output: &mut dyn Write| {
            output
                .write_all(b"new")
                .and(Err(io::Error::other("disk full")))
        };
        assert!(write_file(&path, fail).is_err());
        assert!(create_private_file(&path, |output| output.write_all(b"new")).is_err());
        assert_eq!(read_file(&path, 3).unwrap(), b"old");
        assert!(read_file(&path, 2).is_err());
        assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 1);
    }
}
