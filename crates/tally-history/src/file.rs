//! The container of history and inventory files: a magic string, then Borsh values.

use std::fs::File;
use std::io::{self, BufRead, BufReader, BufWriter, Read, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};

/// The first bytes of a file. The last one is the format version.
pub(crate) type Magic = [u8; 8];

pub(crate) fn write_file(
    path: &Path,
    magic: Magic,
    write_content: impl FnOnce(&mut BufWriter<File>) -> io::Result<()>,
) -> Result<()> {
    let write = || {
        let mut output = BufWriter::new(File::create(path)?);
        output.write_all(&magic)?;
        write_content(&mut output)?;
        output.flush()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub(crate) fn read_file<T>(
    path: &Path,
    magic: Magic,
    read_content: impl FnOnce(&mut BufReader<File>) -> io::Result<T>,
) -> Result<T> {
    let read = || {
        let mut input = BufReader::new(File::open(path)?);
        let mut actual = Magic::default();
        input.read_exact(&mut actual)?;
        ensure!(
            actual == magic,
            "it does not start with {}",
            magic.escape_ascii()
        );
        let content = read_content(&mut input)?;
        ensure!(
            input.fill_buf()?.is_empty(),
            "it has bytes after its content"
        );
        Ok(content)
    };
    read().with_context(|| format!("cannot read {}", path.display()))
}
