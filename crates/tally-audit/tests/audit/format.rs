use std::io::{self, Read};

use tally_audit::{ArchiveState, AuditError, audit_archive};
use tally_protocol::archive::MAGIC;

use crate::fixture::*;

/// A prime below the size of a hash, so that every hash, point and signature is hit.
const STRIDE: usize = 31;

#[test]
fn changing_a_byte_anywhere_fails() {
    let (committee, mut archive) = (
        create_committee(),
        Fixture::complete_round().encode_archive(),
    );
    for offset in (0..archive.len()).step_by(STRIDE) {
        let mask = 1 << (offset % 8);
        archive[offset] ^= mask;
        assert!(
            audit_bytes(&committee, &archive).is_err(),
            "byte {offset} is not authenticated"
        );
        archive[offset] ^= mask;
    }
}

#[test]
fn truncated_archive_fails_unless_it_ends_between_entries_after_the_result() {
    let (committee, mut fixture) = (create_committee(), Fixture::complete_round());
    let archive = fixture.encode_archive();
    (fixture.claims, fixture.checkpoint) = (Vec::new(), None);
    let result_end = fixture.encode_archive().len();
    let mut offset = MAGIC.len();
    while let Some(prefix) = archive[offset..].first_chunk() {
        match audit_bytes(&committee, &archive[..offset]) {
            Ok(report) => {
                assert!(offset >= result_end && report.state() == ArchiveState::ResultPublished)
            }
            Err(finding) => assert!(offset < result_end, "{finding}"),
        }
        let end = offset + 4 + u32::from_le_bytes(*prefix) as usize;
        for length in [offset + 1, offset + 4, end - 1] {
            let message = audit_bytes(&committee, &archive[..length])
                .unwrap_err()
                .to_string();
            assert!(
                message.ends_with(&format!("byte {offset}: the archive ends inside an entry")),
                "{message}"
            );
        }
        offset = end;
    }
}

#[test]
fn entry_after_the_checkpoint_fails() {
    let fixture = Fixture::complete_round();
    let archive = [fixture.encode_archive(), fixture.bids[0].to_frame()].concat();
    let message = audit_bytes(&create_committee(), &archive)
        .unwrap_err()
        .to_string();
    assert!(
        message.contains("expected the end of the archive, found a submission"),
        "{message}"
    );
}

#[test]
fn other_files_are_refused_with_the_cause() {
    for (bytes, expected) in [
        (&b""[..], "not a tally archive"),
        (b"TALLYAR\x06", "has version 6; this build reads 1 to 5"),
        (b"TALLYAR\x01", "expected a record, found the end"),
        (b"TALLYAR\x01\xff\xff\xff\xff", "the limit is"),
        (b"TALLYAR\x01\x01\x00\x00\x00\x7f", "invalid encoding"),
    ] {
        let message = audit_bytes(&create_committee(), bytes)
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected), "{message}");
    }
}

#[test]
fn read_error_is_not_a_finding() {
    struct FailingReader;
    impl Read for FailingReader {
        fn read(&mut self, _: &mut [u8]) -> io::Result<usize> {
            Err(io::Error::other("device error"))
        }
    }
    let archive = Fixture::complete_round().encode_archive();
    let input = archive[..archive.len() / 2].chain(FailingReader);
    assert!(matches!(
        audit_archive(&create_committee(), input, 1),
        Err(AuditError::Io(_))
    ));
}
