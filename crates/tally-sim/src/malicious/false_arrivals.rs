//! Announces submissions that do not exist, so that the drain awaits them. After the expiry it announces and
//! readmits late bids, without a certificate and with one that only its accomplices have signed.

use std::collections::BTreeSet;
use std::time::Duration;

use rand::RngExt;
use tally_protocol::{ArrivalCertificate, Digest, ItemId, ItemKind, Submission, Timestamp};
use tally_replica::{
    AnnouncedBatch, Announcement, ArrivalMessage, Batch, Message, ReadmittedBatch,
};

use super::{Behaviour, Context};
use crate::fixture::{get_carrier_key, to_wall_time};

const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_millis(500);
const KIND: ItemKind = ItemKind::Bid;

#[derive(Default)]
pub(super) struct FalseArrivals {
    next_announcement_time: Timestamp,
    late_ids: BTreeSet<ItemId>,
}

fn send_announcement(context: &mut Context, submission: Digest) -> Announcement {
    let batches = vec![AnnouncedBatch {
        has_origin: true,
        submissions: vec![submission],
    }];
    let announcement = Announcement {
        kind: KIND,
        batches,
    };
    let message = ArrivalMessage::Announce(announcement.clone());
    context.send_forgery(context.peers(), Message::Arrival(message));
    announcement
}

/// The accomplices' signatures are repeated up to a weak quorum.
fn forge_certificate(context: &Context, announcement: &Announcement) -> Option<ArrivalCertificate> {
    let (statement, arrivals, _) =
        announcement.build_root(context.round, context.node, Duration::from_secs(3_600))?;
    let signers = Vec::from_iter(
        context
            .committee
            .nodes()
            .difference(context.honest_nodes)
            .iter(),
    );
    let signers = signers
        .into_iter()
        .cycle()
        .take(context.committee.weak_quorum());
    let signatures = signers.map(|node| (node, context.sign_as(node, statement).signature));
    Some(ArrivalCertificate {
        arrival: arrivals[0],
        index: 0,
        path: Vec::new(),
        statement,
        signatures: signatures.collect(),
    })
}

fn readmit_submission(context: &mut Context, submission: Submission) {
    let announcement = send_announcement(context, submission.id());
    for certificate in [None, forge_certificate(context, &announcement)] {
        let batch = ReadmittedBatch {
            has_origin: true,
            kind: KIND,
            submission: submission.id(),
            certificate,
        };
        context.send_forgery(
            context.peers(),
            Message::Arrival(ArrivalMessage::Readmit(vec![batch])),
        );
    }
    context.publish_batch(
        context.peers(),
        Batch::from_submissions(KIND, vec![submission]),
    );
}

impl Behaviour for FalseArrivals {
    fn poll(&mut self, context: &mut Context) {
        let (record, now) = (context.record, context.wall_time);
        let (Some(manifest), Some(close_time)) = (&record.model.manifest, record.model.close_time)
        else {
            return;
        };
        if record.model.is_closed || now < self.next_announcement_time {
            return;
        }
        self.next_announcement_time = now + ANNOUNCEMENT_INTERVAL;
        let absent_submission = Digest(context.random.random());
        send_announcement(context, absent_submission);
        for (id, facts) in &record.items {
            let is_late = to_wall_time(facts.created_at, 0) > close_time + manifest.grace();
            if is_late
                && (facts.kind, facts.log) == (KIND, context.log)
                && self.late_ids.insert(*id)
            {
                let (key, items) = (
                    get_carrier_key(facts.carrier_index),
                    [facts.content.item.clone()],
                );
                let submission =
                    Submission::sign(context.round_committee, key, KIND, context.round, &items);
                readmit_submission(context, submission.expect("one item is within the limits"));
            }
        }
    }
}
