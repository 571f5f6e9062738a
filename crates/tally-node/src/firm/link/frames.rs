//! The frames of a link: a 4-byte length, a kind, and the content. Length 0 is a keepalive.

use anyhow::{Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::time::timeout;

use crate::transport::{KEEPALIVE_INTERVAL, SILENCE_TIMEOUT};

/// The most memory that is reserved before a frame's bytes have arrived.
const MAX_INITIAL_CAPACITY: usize = 64 << 20;

/// Returns the kind and the content of the next frame. `get_max_size` is called when that begins.
pub(super) async fn read_frame(
    reader: &mut (impl AsyncRead + Unpin),
    get_max_size: impl FnOnce() -> usize,
) -> Result<(u8, Bytes)> {
    let mut size = 0;
    while size == 0 {
        size = timeout(SILENCE_TIMEOUT, reader.read_u32_le()).await?? as usize;
    }
    let max_size = get_max_size();
    ensure!(
        size <= max_size,
        "a frame has {size} bytes; the limit is {max_size}"
    );
    let mut buffer = Vec::with_capacity(size.min(MAX_INITIAL_CAPACITY)).limit(size);
    while buffer.has_remaining_mut() {
        let byte_count = timeout(SILENCE_TIMEOUT, reader.read_buf(&mut buffer)).await??;
        ensure!(byte_count > 0, "the connection ended within a frame");
    }
    let mut bytes = Bytes::from(buffer.into_inner());
    Ok((bytes.get_u8(), bytes))
}

/// Writes one frame whose content is the concatenation of `parts`.
pub(super) async fn write_frame(
    writer: &mut (impl AsyncWrite + Unpin),
    kind: u8,
    parts: &[impl AsRef<[u8]>],
) -> Result<()> {
    let size = 1 + parts.iter().map(|part| part.as_ref().len()).sum::<usize>();
    writer
        .write_all(&[&u32::try_from(size)?.to_le_bytes()[..], &[kind]].concat())
        .await?;
    for part in parts {
        writer.write_all(part.as_ref()).await?;
    }
    Ok(writer.flush().await?)
}

/// Returns the output of `future`, and writes keepalives until then.
pub(super) async fn keep_alive_until<T>(
    writer: &mut (impl AsyncWrite + Unpin),
    future: impl Future<Output = T>,
) -> Result<T> {
    let mut future = std::pin::pin!(future);
    loop {
        if let Ok(output) = timeout(KEEPALIVE_INTERVAL, &mut future).await {
            return Ok(output);
        }
        writer.write_all(&[0; 4]).await?;
        writer.flush().await?;
    }
}
