"""Runs a broker's week through `tally carrier serve`, and checks the awards against plaintext.

Usage: python3 week.py DIRECTORY --carriers 200

It needs `tally` on the PATH and a test committee between rounds, such as that of
`tally testnet up`, in TALLY_COMMITTEE and TALLY_EXCHANGE_KEY. It also plays the exchange, with
synthetic lanes and prices. It kills the service twice: before the close, while some bids are in
flight and the others are scheduled, and before the claim.
"""

import argparse
import csv
import json
import math
import random
import subprocess
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from decimal import Decimal
from pathlib import Path
from typing import Any

from service_client import Event, Lane, ServiceClient

MIN_BID_COUNT = 5
STEP_COUNT = 256
THREAD_COUNT = 16

# The prices of one carrier by lane id, or of one lane by carrier id.
Prices = dict[str, Decimal]


def run_command(directory: Path, *arguments: str) -> dict[str, Any]:
    process = subprocess.run(
        ["tally", "--json", *arguments], cwd=directory, stdout=subprocess.PIPE, check=False
    )
    document: dict[str, Any] = json.loads(process.stdout)
    check_condition(process.returncode == 0, f"tally {' '.join(arguments)}: {document}")
    return document


def check_condition(condition: bool, message: str) -> None:
    if not condition:
        sys.exit(f"error: {message}")


class ServiceProcess:
    def __init__(self, directory: Path, address: str) -> None:
        self.directory = directory
        self.address = address
        self.start_process()

    def start_process(self) -> None:
        command = ["tally", "carrier", "serve", "--listen", self.address]
        self.process = subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE)
        is_listening = self.process.stdout is not None and self.process.stdout.readline() != b""
        check_condition(is_listening, "the service did not start")

    def kill_process(self) -> None:
        self.process.kill()
        self.process.communicate()


@dataclass
class Ledger:
    """What the events have reported, by carrier id."""

    events: Iterator[Event]
    last_id: int = 0
    stage: str = ""
    receipt_times: dict[str, int] = field(default_factory=dict)
    awards: dict[str, list[dict[str, Any]]] = field(default_factory=dict)
    is_finished: bool = False

    def read_until(self, is_done: Callable[[], bool]) -> None:
        while not is_done():
            self.add_event(next(self.events))

    def add_event(self, event: Event) -> None:
        check_condition(event["id"] == self.last_id + 1, f"event {event['id']} is out of order")
        self.last_id, carrier_id = event["id"], event["carrier_id"] or ""
        match event["type"]:
            case "round":
                self.stage = event["data"]["stage"]
            case "bids" | "claims" if event["data"]["refused_count"] > 0:
                sys.exit(f"error: an item of {carrier_id} was refused: {event['data']}")
            case "bids" if event["data"]["accepted_count"] == len(event["data"]["lanes"]):
                check_condition(carrier_id not in self.receipt_times, f"{event} is repeated")
                self.receipt_times[carrier_id] = event["time"]
            case "awards":
                check_condition(carrier_id not in self.awards, f"{event} is repeated")
                self.awards[carrier_id] = event["data"]["lanes"]
            case "error":
                check_condition(event["data"]["code"] != "failed", str(event))
            case "finished":
                self.is_finished = True


def write_lanes(path: Path, lane_count: int, rng: random.Random) -> None:
    with path.open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        writer.writerow(["lane_id", "origin", "destination", "min_price", "price_step", "demand"])
        for index in range(lane_count):
            terms = [rng.randrange(300, 2000), rng.choice([2, 5, 10]), rng.randint(1, 6)]
            writer.writerow([f"L{index}", f"Depot {index % 40}", f"Store {index}", *terms])


def draw_prices(lanes: list[Lane], bid_count: int, rng: random.Random) -> Prices:
    """Returns prices that are off the grid. The first lanes are by far the busiest."""
    prices: Prices = {}
    while len(prices) < bid_count:
        lane = lanes[int(len(lanes) * rng.random() ** 2)]
        steps = Decimal(rng.randrange(100 * (STEP_COUNT - 1))) / 100
        prices[lane["lane_id"]] = Decimal(lane["min_price"]) + steps * Decimal(lane["price_step"])
    return prices


def round_up_price(lane: Lane, price: Decimal) -> Decimal:
    min_price, step = Decimal(lane["min_price"]), Decimal(lane["price_step"])
    return min_price + step * math.ceil((price - min_price) / step)


def check_lane(lane: Lane, prices: Prices, outcomes: dict[str, dict[str, Any]]) -> int:
    """Compares the outcomes with the cheapest-first rule, and returns the number of awards."""
    name, demand = f"lane {lane['lane_id']}", lane["demand"]
    check_condition(outcomes.keys() == prices.keys(), f"{name} has other bidders than expected")
    bids = {carrier_id: round_up_price(lane, price) for carrier_id, price in prices.items()}
    is_cleared = len(bids) >= max(MIN_BID_COUNT, demand)
    clearing_price = sorted(bids.values())[demand - 1] if is_cleared else None
    for carrier_id, bid in bids.items():
        if clearing_price is None:
            expected = ["no_clearing_price"]
        elif bid == clearing_price:
            expected = ["awarded", "lost_draw"]
        else:
            expected = ["awarded" if bid < clearing_price else "above_clearing_price"]
        row = outcomes[carrier_id]
        actual = [row[key] and Decimal(row[key]) for key in ("bid_price", "clearing_price")]
        is_expected = row["outcome"] in expected and actual == [bid, clearing_price]
        check_condition(is_expected, f"{carrier_id} has {row}, expected {expected} for {bid}")
    award_count = Counter(row["outcome"] for row in outcomes.values())["awarded"]
    check_condition(award_count == demand * is_cleared, f"{name} has {award_count} awards")
    return award_count


def check_awards(lanes: list[Lane], prices: dict[str, Prices], ledger: Ledger) -> int:
    lane_prices: dict[str, Prices] = defaultdict(dict)
    outcomes: dict[str, dict[str, dict[str, Any]]] = defaultdict(dict)
    for carrier_id, carrier_prices in prices.items():
        for lane_id, price in carrier_prices.items():
            lane_prices[lane_id][carrier_id] = price
        for row in ledger.awards.get(carrier_id, []):
            outcomes[row["lane_id"]][carrier_id] = row
    return sum(
        check_lane(lane, lane_prices[lane["lane_id"]], outcomes[lane["lane_id"]]) for lane in lanes
    )


def print_latencies(subject: str, latencies_ms: Iterable[int]) -> None:
    values = sorted(latencies_ms)
    half, most, last = (values[(len(values) - 1) * share // 100] / 1000 for share in (50, 90, 100))
    print(f"{subject}: half after {half:.2f} s, 90% after {most:.2f} s, all after {last:.2f} s.")


def open_round(arguments: argparse.Namespace, client: ServiceClient, ids: list[str]) -> None:
    """Makes the carriers' keys, and then enrols them and opens a round as the exchange."""
    directory: Path = arguments.directory
    (directory / "requests").mkdir()
    for index, carrier_id in enumerate(ids):
        request = client.create_carrier(carrier_id)["enrolment"]
        (directory / "requests" / f"{index}.toml").write_text(request, encoding="utf-8")
    run_command(directory, "exchange", "roster", "enrol", "requests")
    write_lanes(directory / "lanes.csv", arguments.lanes, random.Random(arguments.seed))
    times = [f"--close=+{arguments.bidding_s}s", f"--claim-period={arguments.claim_s}s"]
    times.append(f"--outage-hold={arguments.hold_s}s")
    options = ["--lanes=lanes.csv", "--award-rule=cheapest-first", *times]
    run_command(directory, "exchange", "create", f"--shards={arguments.shards}", *options)


def run_week(arguments: argparse.Namespace, service: ServiceProcess) -> None:
    directory: Path = arguments.directory
    client = ServiceClient(service.address, (directory / "service/token").read_text().strip())
    ids = [f"MC-{100_000 + index}" for index in range(arguments.carriers)]
    open_round(arguments, client, ids)
    round_id = client.wait_for_open_round()
    lanes, ledger = client.list_lanes(round_id), Ledger(client.follow_events(round_id))
    rng = random.Random(arguments.seed)
    prices = {carrier_id: draw_prices(lanes, arguments.bids, rng) for carrier_id in ids}

    def put_bids(carrier_ids: list[str], send_at: str) -> list[int | None]:
        with ThreadPoolExecutor(THREAD_COUNT) as pool:
            requests = [(round_id, name, prices[name], send_at) for name in carrier_ids]
            return list(pool.map(lambda request: client.put_bids(*request), requests))

    start_time = time.monotonic()
    send_time = put_bids(ids, f"close-{arguments.lead_s}s")[0] or 0
    print(f"Prepared {len(ids) * arguments.bids} bids in {time.monotonic() - start_time:.1f} s.")
    # Some carriers change their prices and lanes, and some send early.
    prices |= {carrier_id: draw_prices(lanes, arguments.bids, rng) for carrier_id in ids[::5]}
    put_bids(ids[::5], f"close-{arguments.lead_s}s")
    early_count = len(ids) * arguments.early_percent // 100
    put_bids(ids[:early_count], "now")
    service.kill_process()
    service.start_process()
    print(f"Killed the service {send_time / 1000 - time.time():.0f} s before the send time.")

    ledger.read_until(lambda: len(ledger.receipt_times) == len(ids))
    latencies = (ledger.receipt_times[name] - send_time for name in ids[early_count:])
    print_latencies(f"Receipts of {len(ids) - early_count} scheduled carriers", latencies)
    service.kill_process()
    run_command(directory, "round", "result", f"--round={round_id}", "--wait=10m")
    status = run_command(directory, "round", "status")
    counts = [status["accepted_bid_count"], status["accepted_claim_count"]]
    check_condition(counts == [len(ids) * arguments.bids, 0], f"the nodes report {status}")
    service.start_process()
    print("Killed the service until the result was published.")

    ledger.read_until(lambda: ledger.stage in ("ended", "cancelled"))
    run_command(directory, "exchange", "award", f"--round={round_id}", "--wait=10m")
    ledger.read_until(lambda: ledger.is_finished)
    award_count = check_awards(lanes, prices, ledger)
    print(f"All {award_count} awards of {len(ids)} carriers equal the plaintext computation.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="a directory to create")
    parser.add_argument("--listen", default="127.0.0.1:8470", help="the service's address")
    for name, default, description in [
        ("--carriers", 200, "the number of carriers"),
        ("--lanes", 300, "the number of lanes"),
        ("--bids", 20, "the bids of each carrier"),
        ("--shards", 1, "the shards of the round"),
        ("--early-percent", 25, "the carriers that send just before the first kill"),
        ("--bidding-s", 60, "the time until the close"),
        ("--lead-s", 15, "how long before the close the other carriers send"),
        ("--claim-s", 30, "the claim period"),
        ("--hold-s", 600, "how long an outage at the close holds the result"),
        ("--seed", 1, "the seed of the lanes and prices"),
    ]:
        parser.add_argument(name, type=int, default=default, help=f"{description} [{default}]")
    arguments = parser.parse_args()
    check_condition(0 < arguments.bids <= arguments.lanes, "--bids must be from 1 to --lanes")
    check_condition(0 <= arguments.early_percent < 100, "--early-percent must be from 0 to 99")
    arguments.directory.mkdir()
    service = ServiceProcess(arguments.directory, arguments.listen)
    try:
        run_week(arguments, service)
    finally:
        service.kill_process()


if __name__ == "__main__":
    main()
