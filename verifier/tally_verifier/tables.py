"""The CSV tables of archive.md 9. Ids are written byte for byte, for comparison by programs."""

import csv
from collections.abc import Iterator
from pathlib import Path

from .messages import Claim, Lane, LaneResult, ManifestV1
from .report import Tally

Rows = Iterator[tuple[str | int | None, ...]]


def write_tables(tally: Tally, has_checkpoint: bool, output_directory: Path) -> None:
    """Write the tables. That of the claims needs a checkpoint, before which they are not final."""
    tables = {"bids": _list_bids, "results": _list_results, "curves": _list_curves}
    if tally.is_public:
        del tables["bids"]
    elif has_checkpoint and isinstance(tally.manifest, ManifestV1):
        tables["winners"] = _list_winners
    elif has_checkpoint:
        tables["declarers"] = _list_declarers
    output_directory.mkdir(parents=True, exist_ok=True)
    for name, list_rows in tables.items():
        with (output_directory / f"{name}.csv").open("w", encoding="utf-8", newline="") as file:
            csv.writer(file, lineterminator="\n").writerows(list_rows(tally))


def format_price(lane: Lane, step: int) -> str:
    """protocol.md 1.5."""
    units, millionths = divmod(lane.min_price + step * lane.price_step, 10**6)
    return f"{units}." + f"{millionths:06}".rstrip("0").ljust(2, "0")


def _get_status(result: LaneResult) -> str:
    if result.is_withdrawn:
        return "withdrawn"
    if result.supply:
        return "uncleared" if result.clearing_step is None else "cleared"
    return "withheld" if result.bids.bid_count else "no_bids"


def _list_bids(tally: Tally) -> Rows:
    yield "carrier_id", "lane_id", "bid_id"
    carriers, lanes = tally.manifest.carriers, tally.manifest.lanes
    for bid in sorted(tally.bids, key=lambda bid: (bid.lane, bid.carrier)):
        yield carriers[bid.carrier].id, lanes[bid.lane].id, bid.id.hex()


def _list_results(tally: Tally) -> Rows:
    yield "lane_id", "status", "bid_count", "demand", "clearing_price", "supply"
    for lane, result in zip(tally.manifest.lanes, tally.result.lanes, strict=True):
        step = result.clearing_step
        price = None if step is None else format_price(lane, step)
        supply = result.supply[-1 if step is None else step] if result.supply else None
        yield lane.id, _get_status(result), result.bids.bid_count, lane.demand, price, supply


def _list_curves(tally: Tally) -> Rows:
    yield "lane_id", "step", "price", "supply"
    for lane, result in zip(tally.manifest.lanes, tally.result.lanes, strict=True):
        for step, supply in enumerate(result.supply):
            yield lane.id, step, format_price(lane, step), supply


def _list_winners(tally: Tally) -> Rows:
    return _list_claims(tally, sorted(tally.draw_winners()))


def _list_declarers(tally: Tally) -> Rows:
    return _list_claims(tally, tally.claims)


def _list_claims(tally: Tally, claims: list[Claim]) -> Rows:
    yield "lane_id", "carrier_id"
    for claim in claims:
        yield tally.manifest.lanes[claim.lane].id, tally.manifest.carriers[claim.carrier].id
