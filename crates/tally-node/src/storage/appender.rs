//! Appends to a new file with direct I/O, which skips the page cache.
//!
//! A round's bids are written once and rarely read, so caching them costs a page allocation and
//! write-back for every 4 KiB, and saves little. See `journal/host-costs.md`.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::record::BLOCK_SIZE;

const BUFFER_SIZE: usize = 2 << 20;

/// Buffers appended bytes and writes whole blocks. The file's last block is padded with zeros, and
/// the next write repeats it with more content, unless [`Self::end_block`] comes first.
pub(super) struct Appender {
    pub(super) file: File,
    /// Contains the aligned buffer.
    allocation: Vec<u8>,
    /// The file offset of the buffer's first byte.
    buffer_offset: u64,
    buffered_size: usize,
}

impl Appender {
    /// Starts at offset 0 of `file`. It uses the page cache if the file system has no direct I/O.
    pub fn new(file: File) -> Self {
        #[cfg(target_os = "linux")]
        if let Err(error) = rustix::fs::fcntl_setfl(&file, rustix::fs::OFlags::DIRECT) {
            tracing::debug!(%error, "the data directory has no direct I/O");
        }
        Self {
            file,
            allocation: vec![0; BUFFER_SIZE + BLOCK_SIZE],
            buffer_offset: 0,
            buffered_size: 0,
        }
    }

    /// The number of appended bytes.
    pub fn len(&self) -> u64 {
        self.buffer_offset + self.buffered_size as u64
    }

    /// Appends `bytes`, which are in the file after the next [`flush`](Self::flush).
    pub fn append(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let free_space = &mut get_aligned(&mut self.allocation)[self.buffered_size..];
            let size = free_space.len().min(bytes.len());
            free_space[..size].copy_from_slice(&bytes[..size]);
            bytes = &bytes[size..];
            self.buffered_size += size;
            if self.buffered_size == BUFFER_SIZE {
                self.flush()?;
            }
        }
        Ok(())
    }

    /// Pads the last block with zeros, so that no later write repeats it.
    pub fn end_block(&mut self) -> io::Result<()> {
        let size = self.buffered_size.next_multiple_of(BLOCK_SIZE) - self.buffered_size;
        self.append(&[0; BLOCK_SIZE][..size])
    }

    /// Writes the buffered bytes. They are durable only after a sync.
    pub fn flush(&mut self) -> io::Result<()> {
        let (buffer, size) = (get_aligned(&mut self.allocation), self.buffered_size);
        let blocks = &mut buffer[..size.next_multiple_of(BLOCK_SIZE)];
        blocks[size..].fill(0);
        match self.file.write_all_at(blocks, self.buffer_offset) {
            // The file system needs an alignment above BLOCK_SIZE.
            #[cfg(target_os = "linux")]
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                rustix::fs::fcntl_setfl(&self.file, rustix::fs::OFlags::empty())?;
                self.file.write_all_at(blocks, self.buffer_offset)?;
            }
            result => result?,
        }
        let complete_size = size - size % BLOCK_SIZE;
        buffer.copy_within(complete_size..size, 0);
        self.buffer_offset += complete_size as u64;
        self.buffered_size -= complete_size;
        Ok(())
    }
}

fn get_aligned(allocation: &mut [u8]) -> &mut [u8] {
    let start = allocation.as_ptr().align_offset(BLOCK_SIZE);
    &mut allocation[start..start + BUFFER_SIZE]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cached_reader_sees_every_flushed_byte_and_then_only_zeros() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut appender = Appender::new(file.reopen().unwrap());
        let mut expected = Vec::new();
        let sizes = [1, BLOCK_SIZE - 1, 0, 5_000, 7, 2 * BUFFER_SIZE + 3, 100];
        for size in sizes {
            let bytes: Vec<_> = (0..size).map(|index| (index % 251 + 1) as u8).collect();
            appender.append(&bytes).unwrap();
            appender.flush().unwrap();
            expected.extend(bytes);
            assert_eq!(appender.len(), expected.len() as u64);
            let mut padded = expected.clone();
            padded.resize(expected.len().next_multiple_of(BLOCK_SIZE), 0);
            assert!(std::fs::read(file.path()).unwrap() == padded, "size {size}");
        }
    }
}
