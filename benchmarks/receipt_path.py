#!/usr/bin/env python3
"""Prints how long each step from a bid's admission to its certified outcome took at its entry node.

    receipt_path.py NODE_LOG...

The nodes must have run one shard a process, with TALLY_LOG=error,tally=info,tally_path=debug.
Times are in milliseconds, and every figure is weighted by bids.
"""

import re
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path
from statistics import mean

EVENT_PATTERN = re.compile(r"^(\S+) +DEBUG .*?tally_path: (\w+) (.*)$", re.M)
STEPS = ("published", "available", "ordered", "executed", "certified")
BATCH_PREFIX_LENGTH = 8


@dataclass(frozen=True)
class BidPath:
    step_durations: tuple[float, ...]
    was_offered: bool
    was_imported: bool
    has_view_change: bool

    @property
    def total_duration(self) -> float:
        return sum(self.step_durations)


def read_paths(log_path: Path) -> Iterator[BidPath]:
    """Yields one path for each bid that the node admitted and got a certificate for."""
    events: dict[tuple[str, str], tuple[float, dict[str, str]]] = {}
    bidding_log = log_path.read_text().partition("the set is closed")[0]
    for timestamp, name, text in EVENT_PATTERN.findall(bidding_log):
        fields = dict(field.split("=") for field in text.split())
        keys = fields.get("batches", fields.get("submission", fields.get("batch")))
        for key in (keys or fields["height"]).split(","):
            time_ms = 1e3 * datetime.fromisoformat(timestamp).timestamp()
            events.setdefault((name, key[:BATCH_PREFIX_LENGTH]), (time_ms, fields))
    for (name, submission), (admitted_at, admission) in events.items():
        if name != "admitted":
            continue
        try:
            published_at, publication = events["published", submission]
            batch = publication["batch"][:BATCH_PREFIX_LENGTH]
            ordered_at, block = events["ordered", batch]
            executed_at, execution = events["executed", block["height"]]
            certified_at = max(executed_at, events["certified", block["height"]][0])
            offer_count = events["pushed", batch][1]["offer_count"]
        except KeyError:
            continue
        available_at = events.get(("available", batch), (ordered_at,))[0]
        times = (admitted_at, published_at, available_at, ordered_at, executed_at, certified_at)
        path = BidPath(
            step_durations=tuple(end - start for start, end in pairwise(times)),
            was_offered=offer_count != "0",
            was_imported=execution["is_verified"] == "false",
            has_view_change=block["view"] != "0",
        )
        yield from [path] * int(admission["item_count"])


def print_row(label: str, paths: list[BidPath]) -> None:
    if not paths:
        return
    totals = sorted(path.total_duration for path in paths)
    columns = (
        *zip(*(path.step_durations for path in paths), strict=True),
        [100 * path.was_offered for path in paths],
        [100 * path.was_imported for path in paths],
        [100 * path.has_view_change for path in paths],
    )
    cells = (len(paths), totals[len(totals) // 2], totals[len(totals) * 99 // 100])
    print(f"| {label} |", *(f"{value:.0f} |" for value in (*cells, *map(mean, columns))))


def main() -> None:
    paths_by_log = {name: list(read_paths(Path(name))) for name in sys.argv[1:]}
    paths = [path for paths in paths_by_log.values() for path in paths]
    if not paths:
        sys.exit(__doc__)
    paths.sort(key=lambda path: path.total_duration)
    headers = ("Bids", "Count", "p50", "p99", *STEPS, "Offered, %", "Imported, %", "View change, %")
    print("|", *(f"{header} |" for header in headers))
    print("|" + "---|" * len(headers))
    print_row("All", paths)
    print_row("The slowest 2%", paths[len(paths) * 98 // 100 :])
    print_row("Imported", [path for path in paths if path.was_imported])
    print_row("Pushed", [path for path in paths if not path.was_offered])
    print_row("Offered", [path for path in paths if path.was_offered])
    for name, node_paths in paths_by_log.items():
        print_row(name, node_paths)


if __name__ == "__main__":
    main()
