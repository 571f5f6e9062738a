//! Compromised shard machines, which try to get other totals decrypted than the sum of all shards'.

use bytes::Bytes;
use rand::RngExt;
use tally_protocol::{Digest, NodeSet};
use tally_replica::{Message, ShardReport, SummaryStatement};

use super::{Behaviour, Context};

/// Sends a signature on `statement`, which its accomplices sign too.
fn send_signature(context: &mut Context, recipients: NodeSet, statement: SummaryStatement) {
    let (signed, needs_certificate) = (context.sign(statement), true);
    context.send_forgery(
        recipients,
        Message::SummarySignature {
            signed,
            needs_certificate,
        },
    );
}

#[derive(Default)]
pub(super) struct FalseSummary;

impl Behaviour for FalseSummary {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let Message::SummarySignature { signed, .. } = &message else {
            return context.forward_message(recipients, message);
        };
        let digest = Digest([1; 32]);
        send_signature(
            context,
            recipients,
            SummaryStatement {
                digest,
                ..signed.statement
            },
        );
    }

    /// Changes one bit of a large piece of the encoding, which is mostly a part of a summary.
    fn forge_report(&mut self, context: &mut Context, report: ShardReport) -> Option<ShardReport> {
        const MIN_PIECE_SIZE: usize = 256;
        let mut pieces = Vec::from_iter(report.encode(None).into_iter().map(Vec::from));
        let largest = pieces.iter_mut().max_by_key(|piece| piece.len())?;
        if largest.len() < MIN_PIECE_SIZE {
            return Some(report);
        }
        let offset = context.random.random_range(0..largest.len());
        largest[offset] ^= 1;
        context.count_action();
        ShardReport::decode(Bytes::from(pieces.concat()), None).ok()
    }
}

#[derive(Default)]
pub(super) struct SummaryOfAnotherShard;

impl Behaviour for SummaryOfAnotherShard {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        let signed = match &message {
            Message::SummarySignature { signed, .. } => signed,
            Message::SummaryCertificate(_) => return context.count_action(),
            _ => return context.forward_message(recipients, message),
        };
        let (own, summaries) = (signed.statement, &mut context.firm.summaries);
        summaries.insert((context.log, own.kind), own);
        let mut others = summaries
            .iter()
            .filter(|((log, kind), _)| *log != context.log && *kind == own.kind);
        if let Some((_, &statement)) = others.next() {
            send_signature(context, recipients, statement);
        }
    }

    /// All of the firm's shards pass on the report of the first one.
    fn forge_report(&mut self, context: &mut Context, report: ShardReport) -> Option<ShardReport> {
        context.firm.reports.insert(context.log, report);
        context.count_action();
        context.firm.reports.values().next().cloned()
    }
}

#[derive(Default)]
pub(super) struct WithheldSummary;

impl Behaviour for WithheldSummary {
    fn send_message(&mut self, context: &mut Context, recipients: NodeSet, message: Message) {
        match message {
            Message::SummarySignature { .. } | Message::SummaryCertificate(_) => {
                context.count_action()
            }
            message => context.forward_message(recipients, message),
        }
    }

    fn forge_report(&mut self, context: &mut Context, report: ShardReport) -> Option<ShardReport> {
        let close_time = context.record.model.close_time;
        Some(report).filter(|_| close_time.is_none_or(|time| context.wall_time < time))
    }
}
