"""The sample archives, their edits, and agreement with `tally audit`."""

import io
import itertools
import os
import subprocess
from pathlib import Path

import pytest

from archive_cases import CASES
from check_cases import CHECK_CASES
from public_cases import PUBLIC_CASES
from sample import COMMITTEE, COMMITTEE_PATH, Sample
from shard_cases import SHARD_CASES
from tally_verifier.__main__ import main
from tally_verifier.borsh import encode
from tally_verifier.checks.structure import MAGIC, read_entries
from tally_verifier.errors import InvalidArchiveError
from tally_verifier.messages import Entry, PublishedResult
from tally_verifier.verify import verify_archive
from unit_cases import UNIT_CASES
from vectors import SAMPLE_DIRECTORY

COMPLETED_PATH = SAMPLE_DIRECTORY / "completed.archive"
COMPLETED = COMPLETED_PATH.read_bytes()
for_each_case = pytest.mark.parametrize(
    "case",
    CASES + PUBLIC_CASES + CHECK_CASES + SHARD_CASES + UNIT_CASES,
    ids=lambda case: case.edit.__name__,
)


def run_verifier(archive_path, *options, committee_path=COMMITTEE_PATH):
    return main([str(each) for each in (archive_path, "--committee", committee_path, *options)])


def assert_failure(data, check, pattern):
    with pytest.raises(InvalidArchiveError, match=pattern) as failure:
        verify_archive(COMMITTEE, io.BytesIO(data))
    assert failure.value.check == check


@pytest.mark.parametrize("name", ["completed", "public", "cancelled", "voided", "voided-late"])
def test_sample_passes_and_encodes_to_the_same_bytes(name, capsys):
    path = SAMPLE_DIRECTORY / f"{name}.archive"
    assert run_verifier(path, "--require-checkpoint") == 0
    state = "cancelled" if name.startswith("voided") else name.replace("public", "completed")
    output = capsys.readouterr().out
    assert f"round 7 is in the state {state}." in output
    assert ("any node may know the result" in output) == (name == "voided-late")
    assert Sample(name).encode() == path.read_bytes()


@pytest.mark.parametrize("name", ["cancelled", "voided"])
def test_cancelled_archive_of_version_2_passes(name):
    path = SAMPLE_DIRECTORY.with_name("archive-v2") / f"{name}.archive"
    assert run_verifier(path, "--require-checkpoint") == 0


@pytest.mark.parametrize("name", ["public", "withdrawn", "cancelled", "voided", "voided-late"])
@pytest.mark.parametrize("directory_name", ["archive", "archive-v4", "archive-v3"])
def test_only_version_3_is_reported_without_certified_holds(directory_name, name, capsys):
    assert run_verifier(SAMPLE_DIRECTORY.with_name(directory_name) / f"{name}.archive") == 0
    assert ("No certificate shows" in capsys.readouterr().out) == (directory_name == "archive-v3")


@pytest.mark.parametrize("directory_name", ["archive", *(f"archive-v{n}" for n in range(1, 5))])
def test_tables_equal_the_committed_files(directory_name, tmp_path):
    directory = SAMPLE_DIRECTORY.with_name(directory_name)
    assert run_verifier(directory / "completed.archive", "--output", tmp_path) == 0
    names = {path.name for path in tmp_path.iterdir()}
    assert names == {path.name for path in directory.glob("*.csv")}
    for name in names:
        assert (tmp_path / name).read_bytes() == (directory / name).read_bytes()


@pytest.mark.parametrize("name", ["completed", "checked"])
def test_either_proof_gives_the_same_curves(name, tmp_path, capsys):
    assert run_verifier(SAMPLE_DIRECTORY / f"{name}.archive", "--output", tmp_path) == 0
    assert ("A plaintext check proves" in capsys.readouterr().out) == (name == "checked")
    assert (tmp_path / "curves.csv").read_bytes() == (SAMPLE_DIRECTORY / "curves.csv").read_bytes()


@pytest.mark.parametrize("name", ["sharded", "sharded-public"])
def test_shards_give_the_same_curves(name, tmp_path):
    path = SAMPLE_DIRECTORY / f"{name}.archive"
    assert run_verifier(path, "--require-checkpoint", "--output", tmp_path) == 0
    assert (tmp_path / "curves.csv").read_bytes() == (SAMPLE_DIRECTORY / "curves.csv").read_bytes()
    assert Sample(name).encode() == path.read_bytes()


@pytest.mark.parametrize("name", ["units", "units-public"])
def test_supply_counts_units_and_min_bids_counts_carriers(name, tmp_path):
    path = SAMPLE_DIRECTORY / f"{name}.archive"
    assert run_verifier(path, "--require-checkpoint", "--output", tmp_path) == 0
    rows = (tmp_path / "results.csv").read_text().splitlines()
    assert (rows[1], rows[3]) == ("L0,cleared,5,2,1062.50,5", "L2,withheld,2,2,,")


def test_withdrawn_lanes_have_no_curve(tmp_path):
    assert run_verifier(SAMPLE_DIRECTORY / "withdrawn.archive", "--output", tmp_path) == 0
    rows = (tmp_path / "results.csv").read_text().splitlines()[1:]
    assert [row.split(",")[1] for row in rows] == [
        "withdrawn",
        "uncleared",
        "withheld",
        "withdrawn",
    ]
    assert "L0," not in (tmp_path / "curves.csv").read_text()


def test_public_archive_gives_the_same_prices_and_names_no_carrier(tmp_path, capsys):
    assert run_verifier(SAMPLE_DIRECTORY / "public.archive", "--output", tmp_path) == 0
    assert {path.name for path in tmp_path.iterdir()} == {"results.csv", "curves.csv"}
    for path in tmp_path.iterdir():
        assert path.read_bytes() == (SAMPLE_DIRECTORY / path.name).read_bytes()
    assert "Bids       10\n  Claims     4\nThis is the public archive" in capsys.readouterr().out


@for_each_case
def test_edit_has_the_expected_verdict(case):
    data = case.build_archive()
    if case.check:
        assert_failure(data, case.check, case.expected_text)
    else:
        assert verify_archive(COMMITTEE, io.BytesIO(data)).state == case.expected_text


@pytest.mark.skipif("TALLY_BINARY" not in os.environ, reason="TALLY_BINARY is not set")
@for_each_case
def test_tally_audit_has_the_same_verdict(case, tmp_path):
    path = tmp_path / "archive"
    path.write_bytes(case.build_archive())
    command = [os.environ["TALLY_BINARY"], "audit", path, "--committee", COMMITTEE_PATH, "--json"]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    assert process.returncode == (1 if case.check else 0), process.stdout
    assert case.check or f'"{case.expected_text}"' in process.stdout


def test_truncation_fails_except_at_a_frame_boundary_after_the_result():
    entries = list(read_entries(io.BytesIO(COMPLETED)))
    result_index = [type(entry) for entry in entries].index(PublishedResult)
    frame_sizes = (4 + len(encode(entry, Entry)) for entry in entries)
    offsets = itertools.accumulate(frame_sizes, initial=len(MAGIC))
    for index, (start, end) in enumerate(itertools.pairwise(offsets)):
        assert_failure(COMPLETED[: start + 2], "1.2", f"offset {start}: truncated")
        assert_failure(COMPLETED[: end - 1], "1.2", f"offset {start}: truncated")
        if index <= result_index:
            assert_failure(COMPLETED[:start], "2.1", "is missing")
        else:
            assert (
                verify_archive(COMMITTEE, io.BytesIO(COMPLETED[:start])).state == "result_published"
            )


@pytest.mark.parametrize(
    ("data", "check", "pattern"),
    [
        (b"", "1.1", "header"),
        (b"TALLYAR\x06", "1.1", "header"),
        (MAGIC + b"\xff" * 4, "1.2", "exceeds"),
        (MAGIC + encode(b"\x09"), "1.2", "variant 9"),
        (MAGIC + encode(b"\x00" + encode(b"\xff")), "1.2", "not UTF-8"),
        (MAGIC + encode(b"\x03" + b"\xff" * 4), "1.2", "truncated"),
        (MAGIC + encode(b"\x04" + bytes(8) + b"\x01" + bytes(37)), "1.2", "1 trailing bytes"),
    ],
)
def test_malformed_frame_fails(data, check, pattern):
    assert_failure(data, check, pattern)


@pytest.mark.parametrize(
    ("old", "new", "exit_code", "expected_text"),
    [
        ("Node 1", "Renamed", 0, ""),
        ("threshold = 3", "threshold = 4", 1, "3 signatures, expected 4"),
        ("first_round = 1", "first_round = 2", 1, "the signature of node 1 is invalid"),
        (
            COMMITTEE.node_keys[3].hex(),
            Sample("completed").round.manifest.carriers[0].public_key.hex(),
            1,
            "the signature of node 1 is invalid",
        ),
        (COMMITTEE.node_keys[3].hex(), COMMITTEE.exchange_key.hex(), 2, "two keys are equal"),
        (COMMITTEE.node_keys[3].hex(), "01" + "00" * 31, 2, "not a valid public key"),
        ("threshold = 3", "threshold = 2", 2, "not a majority"),
        ("threshold = 3", "threshold = '3'", 2, "threshold is not"),
        ("threshold = 3", "", 2, "missing keys"),
        ("threshold = 3", "threshold", 2, "invalid TOML"),
        ("version = 1", "version = 1\nextra = 1", 2, "unknown key 'extra'"),
    ],
)
def test_different_committee_file(old, new, exit_code, expected_text, tmp_path, capsys):
    path = tmp_path / "committee.toml"
    path.write_text(COMMITTEE_PATH.read_text().replace(old, new))
    assert run_verifier(COMPLETED_PATH, committee_path=path) == exit_code
    assert expected_text in capsys.readouterr().err


ROUND = Sample("completed").round.keys.round


@pytest.mark.parametrize(("first_round", "exit_code"), [(1, 2), (ROUND, 1), (ROUND + 1, 0)])
def test_round_is_checked_against_its_committee_of_the_chain(first_round, exit_code, tmp_path):
    text, path = COMMITTEE_PATH.read_text(), tmp_path / "committee.toml"
    successor = text.replace("version = 1", "version = 3").replace("threshold = 3", "threshold = 4")
    successor = successor.replace("first_round = 1", f"first_round = {first_round}")
    predecessor = text.replace("[[node]]", "[[predecessor.node]]")
    path.write_text(f"{successor}\n[[predecessor]]\n{predecessor}")
    assert run_verifier(COMPLETED_PATH, committee_path=path) == exit_code


def test_exit_codes_for_missing_file_and_missing_checkpoint(tmp_path):
    path = tmp_path / "archive"
    assert run_verifier(path) == 2
    sample = Sample("completed")
    sample.archive.checkpoint = None
    path.write_bytes(sample.encode())
    assert run_verifier(path, "--require-checkpoint") == 3
    assert run_verifier(path, "--output", tmp_path) == 0
    assert not (tmp_path / "declarers.csv").exists()


@pytest.mark.parametrize(
    "archive_path",
    sorted(Path(__file__).parents[2].glob("fixtures/*/*.archive")),
    ids=lambda path: f"{path.parent.name}/{path.name}",
)
def test_archive_of_each_release_passes(archive_path, capsys):
    committee_path = archive_path.with_name("committee.toml")
    assert run_verifier(archive_path, "--require-checkpoint", committee_path=committee_path) == 0
    assert "round 1 is in the state completed." in capsys.readouterr().out


def test_committee_file_may_start_with_a_byte_order_mark(tmp_path):
    path = tmp_path / "committee.toml"
    path.write_text(COMMITTEE_PATH.read_text(), encoding="utf-8-sig")
    assert run_verifier(COMPLETED_PATH, committee_path=path) == 0
