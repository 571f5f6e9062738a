//! The coordinator's requests to a further machine. They have a connection of their own, so that no
//! report waits behind an archive.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use bytes::Buf;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use tally_protocol::RoundId;
use tally_protocol::api::{ApiError, ErrorCode};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::frames::{keep_alive_until, read_frame, write_frame};
use crate::api::Api;
use crate::network::run_blocking;
use crate::shards::ShardLink;

/// The content of each frame is an 8-byte call number, and then the request or its reply.
const REPLY_FRAME: u8 = 0;
/// A request for [`Api::handle_shard_request`].
const SHARD_FRAME: u8 = 1;
/// A round's number, whose file of timings is the reply.
const TIMINGS_FRAME: u8 = 2;
const TIMINGS_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_FRAME_SIZE: usize = 256 << 20;
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_QUEUED_CALLS: usize = 64;

/// The kind of frame, its request, and the channel for the reply.
type Call = (u8, Vec<u8>, oneshot::Sender<Vec<u8>>);

/// The coordinator's end. It outlives connections.
#[derive(Default)]
pub(crate) struct Caller {
    connection: Mutex<Option<mpsc::Sender<Call>>>,
}

impl ShardLink for Caller {
    fn call(&self, request: Vec<u8>) -> BoxFuture<'static, Result<Vec<u8>, ApiError>> {
        let reply = self.send_call(SHARD_FRAME, request, CALL_TIMEOUT);
        let message = "the machine of one of this node's shards does not answer";
        Box::pin(async move {
            (reply.await).ok_or_else(|| ApiError::new(ErrorCode::NotAvailable, message))
        })
    }
}

impl Caller {
    fn send_call(
        &self,
        kind: u8,
        request: Vec<u8>,
        max_wait: Duration,
    ) -> impl Future<Output = Option<Vec<u8>>> + use<> {
        let (connection, (sender, reply)) = (self.connection.lock().clone(), oneshot::channel());
        let exchange = async move {
            connection?.send((kind, request, sender)).await.ok()?;
            reply.await.ok()
        };
        async move { timeout(max_wait, exchange).await.ok().flatten() }
    }

    /// Returns the machine's file of timings for `round`, which is empty if it has none.
    pub async fn fetch_timings(&self, round: RoundId) -> Option<Vec<u8>> {
        (self.send_call(TIMINGS_FRAME, round.0.to_le_bytes().into(), TIMINGS_TIMEOUT)).await
    }

    /// Sends the calls on `stream` until it fails, which fails those without a reply.
    pub(super) async fn serve_connection(
        &self,
        stream: impl AsyncRead + AsyncWrite,
    ) -> Result<Infallible> {
        let ((mut reader, mut writer), pending) =
            (tokio::io::split(stream), Mutex::new(HashMap::new()));
        let (sender, mut calls) = mpsc::channel::<Call>(MAX_QUEUED_CALLS);
        *self.connection.lock() = Some(sender.clone());
        let write_requests = async {
            let mut number = 0_u64;
            loop {
                if let Some((kind, request, reply)) =
                    keep_alive_until(&mut writer, calls.recv()).await?
                {
                    number += 1;
                    pending.lock().insert(number, reply);
                    write_frame(&mut writer, kind, &[&number.to_le_bytes()[..], &request]).await?;
                }
            }
        };
        let read_replies = async {
            loop {
                let (_, mut bytes) = read_frame(&mut reader, || MAX_FRAME_SIZE).await?;
                if let Some(reply) = pending.lock().remove(&bytes.try_get_u64_le()?) {
                    // The caller may have gone.
                    _ = reply.send(bytes.into());
                }
            }
        };
        tokio::select! {
            result = write_requests => result,
            result = read_replies => result,
        }
    }
}

/// Answers the calls on `stream`, each in a task of its own, until it fails.
pub(super) async fn answer_calls(
    api: &Arc<Api>,
    stream: impl AsyncRead + AsyncWrite,
) -> Result<Infallible> {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let (sender, mut replies) = mpsc::unbounded_channel::<[Vec<u8>; 2]>();
    let read_requests = async {
        loop {
            let (kind, mut bytes) = read_frame(&mut reader, || MAX_FRAME_SIZE).await?;
            let (number, api, sender) = (bytes.try_get_u64_le()?, api.clone(), sender.clone());
            tokio::spawn(async move {
                let reply = match (kind, bytes.clone().try_get_u64_le()) {
                    (TIMINGS_FRAME, Ok(round)) => {
                        run_blocking(move || {
                            api.timings.read_file(RoundId(round)).unwrap_or_default()
                        })
                        .await
                    }
                    _ => api.handle_shard_request(&bytes).await,
                };
                // The connection may have ended.
                _ = sender.send([number.to_le_bytes().into(), reply]);
            });
        }
    };
    let write_replies = async {
        loop {
            if let Some(parts) = keep_alive_until(&mut writer, replies.recv()).await? {
                write_frame(&mut writer, REPLY_FRAME, &parts).await?;
            }
        }
    };
    tokio::select! {
        result = read_requests => result,
        result = write_replies => result,
    }
}
