#!/usr/bin/env python3
"""Merges a replay on several hosts, and prints where its time went as Markdown tables.

    time_table.py WORKLOAD DIRECTORY... --service-rate 13000 --burst-s 4 --output DIRECTORY

Each DIRECTORY is searched for the outputs of run_host.py. The exit code is that of
`tally testnet merge`, which checks every curve against the plaintext.
"""

import argparse
import bisect
import json
import math
import statistics
import subprocess
import sys
import tarfile
import tempfile
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import datetime
from pathlib import Path
from typing import Any

PHASE_MESSAGES = {
    "Set closed": "the set is closed",
    "Totals decoded": "every total is decoded",
    "Result certified": "the result is certified",
}
THREAD_GROUPS = {
    "Workers": ("worker",),
    "API": ("network", "authenticator"),
    "Peers": ("peers", "peer-decoder", "batch-reader"),
    "Replica": ("replica",),
}
BUSY_STATES = ("user", "nice", "system", "irq", "softirq")

Summary = dict[str, Any]


class Series:
    """The samples of one file, with times in seconds after the close."""

    def __init__(self, path: Path, close_time_s: float) -> None:
        # The last line is incomplete if the file was copied during a write.
        lines = path.read_text().split("\n")[:-1] if path.exists() else []
        self.samples: list[dict[str, float]] = [json.loads(line) for line in lines]
        self.times = [sample["time"] - close_time_s for sample in self.samples]

    def get_value(self, name: str, time_s: float) -> float:
        """Interpolates the counter `name`, which is constant outside the sampled interval."""
        if not self.samples:
            return 0
        right = min(bisect.bisect(self.times, time_s), len(self.times) - 1)
        left = max(right - 1, 0)
        duration_s = self.times[right] - self.times[left]
        weight = min(max((time_s - self.times[left]) / duration_s, 0), 1) if duration_s else 0
        left_value, right_value = (self.samples[index].get(name, 0) for index in (left, right))
        return left_value + weight * (right_value - left_value)

    def get_rate(self, names: Iterable[str], window: tuple[float, float]) -> float:
        start_s, end_s = window
        total = sum(self.get_value(name, end_s) - self.get_value(name, start_s) for name in names)
        return total / (end_s - start_s)

    def list_names(self, prefix: str) -> list[str]:
        return (
            [name for name in self.samples[-1] if name.startswith(prefix)] if self.samples else []
        )


class Machine:
    """The output of run_host.py on one machine."""

    def __init__(self, directory: Path, close_time_s: float) -> None:
        self.name = directory.name
        self.firm_name, _, machine_number = self.name.partition(".")
        self.has_coordinator = not machine_number
        self.description = json.loads((directory / "machine.json").read_text())
        self.counters = Series(directory / "counters.jsonl", close_time_s)
        self.status = Series(directory / "status.jsonl", close_time_s)
        self.metrics = Series(directory / "metrics.jsonl", close_time_s)
        self.has_fault = (directory / "faults").exists()
        self.phase_times: dict[str, float] = {}
        log_path = directory / "log"
        for line in log_path.read_text().splitlines() if log_path.exists() else []:
            for phase, message in PHASE_MESSAGES.items():
                if message in line:
                    time_s = datetime.fromisoformat(line.split()[0]).timestamp() - close_time_s
                    self.phase_times.setdefault(phase, time_s)

    def record_status_times(self, accepted_count: int) -> None:
        for time_s, sample in zip(self.status.times, self.status.samples, strict=True):
            if sample["accepted_bid_count"] >= accepted_count:
                self.phase_times.setdefault("Every bid decided", time_s)
                if not sample["verification_backlog"]:
                    self.phase_times.setdefault("Every proof checked", time_s)

    def get_usage(self, window: tuple[float, float]) -> dict[str, float]:
        """Returns the mean vCPUs of each activity, and the I/O rates, in `window`."""

        def get_rate(prefix: str, *names: str) -> float:
            return self.counters.get_rate([f"{prefix}.{name}" for name in names], window)

        usage = {group: get_rate("thread", *names) for group, names in THREAD_GROUPS.items()}
        process = self.counters.get_rate(self.counters.list_names("thread."), window)
        return {
            **usage,
            "Other threads": process - sum(usage.values()),
            "Outside the process": get_rate("cpu", *BUSY_STATES) - process,
            "Steal": get_rate("cpu", "steal"),
            "Idle": get_rate("cpu", "idle"),
            "I/O wait": get_rate("cpu", "iowait"),
            "Disk busy, %": 100 * get_rate("disk", "busy_s"),
            "Mbit/s in": 8e-6 * get_rate("network", "received_bytes"),
            "Mbit/s out": 8e-6 * get_rate("network", "sent_bytes"),
            "Requests/s": self.metrics.get_rate(self.metrics.list_names("api_responses."), window),
            "Bids/s": self.status.get_rate(["accepted_bid_count"], window),
        }

    def get_phase_time(self, phase: str) -> float:
        return self.phase_times.get(phase, math.inf)


def format_cell(value: object) -> str:
    if isinstance(value, float):
        if math.isinf(value):
            return "unfinished"
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.{1 + (abs(value) < 10)}f}"
    return f"{value:,}" if type(value) is int else str(value)


def print_table(title: str, rows: Sequence[dict[str, object]]) -> None:
    print(f"\n{title}\n\n| {' | '.join(rows[0])} |\n|{'---|' * len(rows[0])}")
    for row in rows:
        print(f"| {' | '.join(map(format_cell, row.values()))} |")


def get_quantile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1]


def merge_runs(arguments: argparse.Namespace, directories: list[Path]) -> int:
    with tempfile.TemporaryDirectory() as temporary_directory:
        for directory in directories:
            with tarfile.open(directory / "runs.tar.gz") as archive:
                archive.extractall(temporary_directory, filter="data")
        command = [arguments.tally, "testnet", "merge", arguments.workload]
        command += [*Path(temporary_directory).iterdir(), "--output", arguments.output]
        return subprocess.run(command, stdout=sys.stderr, check=False).returncode


def compute_backlog_end(summary: Summary, service_rate: float) -> float:
    """Returns when a queue that serves `service_rate` bids/s would have served the last bid."""
    end_s = -math.inf
    for second in summary["seconds"]:
        if second["sent_count"]:
            end_s = max(end_s, second["at_s"]) + second["sent_count"] / service_rate
    return end_s


def print_outcome(summary: Summary, arguments: argparse.Namespace) -> None:
    crowd = summary["crowd"]
    backlog_end_s = compute_backlog_end(summary, arguments.service_rate)

    def convert_to_seconds(value_ms: float | None) -> float:
        return math.inf if value_ms is None else value_ms / 1e3

    row = {
        "Accepted": summary["accepted_count"],
        "Lost": crowd["timely_uncounted"],
        "Held": summary["was_held"],
        "Exact lanes": summary["exact_lane_count"],
        "Receipt p50": convert_to_seconds(crowd["beyond_upload_p50_ms"]),
        "Worst p99": convert_to_seconds(crowd["beyond_upload_worst_window_p99_ms"]),
        "Result": convert_to_seconds(summary["close_to_certified_ms"]),
        "Limit": max(backlog_end_s, arguments.grace_s) + arguments.messages_s,
        "50% of pages, after it": convert_to_seconds(crowd["result_to_verified_p50_ms"]),
        "99%": convert_to_seconds(crowd["result_to_verified_p99_ms"]),
        "All": convert_to_seconds(crowd["result_to_all_verified_ms"]),
        "Sent / payload": crowd["sent_to_payload_ratio"],
        "Connections a page": crowd["connections_per_page"],
        "Generator lag p99": convert_to_seconds(summary["generator_lag_p99_ms"]),
    }
    print_table("Outcome, in seconds. Receipts are beyond the upload's own time.", [row])
    print(
        f"\nThe limit is the later of the grace ({arguments.grace_s} s) and the end of a queue"
        f" that serves {arguments.service_rate:,.0f} bids/s ({backlog_end_s:.1f} s),"
        f" plus {arguments.messages_s} s of messages."
    )


def print_page_delays(run_directory: Path, machine_count: int) -> None:
    """Splits the slow pages by generators' machine, since a starved one spoils the run."""
    record = json.loads((run_directory / "run.json").read_text())
    delays: dict[int, list[float]] = {}
    for page in record["crowd"]["pages"]:
        if page["carrier"] is not None and record["close_to_certified_ms"]:
            delay_ms = (page["result_at_ms"] or math.inf) - record["close_to_certified_ms"]
            delays.setdefault(page["carrier"] % machine_count + 1, []).append(delay_ms / 1e3)
    cells = [format_cell(get_quantile(delays[number], 0.99)) for number in sorted(delays)]
    print(f"\nSeconds until 99% of each machine's pages had the result: {', '.join(cells)}")


def print_phases(nodes: list[Machine]) -> None:
    rows: list[dict[str, object]] = []
    for phase in ("Every bid decided", "Every proof checked", *PHASE_MESSAGES):
        times = [node.get_phase_time(phase) for node in nodes]
        last_node = nodes[times.index(max(times))]
        quantiles = {"50%": get_quantile(times, 0.5), "90%": get_quantile(times, 0.9)}
        rows.append({"Phase": phase, **quantiles, "Last": max(times), "Which": last_node.name})
    print_table(f"Phases of the {len(nodes)} nodes without a fault, in s after the close.", rows)
    print(f"\nThe samples end at {min(node.counters.times[-1] for node in nodes):.1f} s.")


def print_usage(nodes: list[Machine], title: str, windows: dict[str, tuple[float, float]]) -> None:
    rows: list[dict[str, object]] = []
    for name, window in windows.items():
        usages = [node.get_usage(window) for node in nodes]
        medians = {key: statistics.median(usage[key] for usage in usages) for key in usages[0]}
        rows.append({"Window": f"{name}, {window[0]:.1f} to {window[1]:.1f} s", **medians})
    cpu_count = nodes[0].description["cpu_count"]
    print_table(f"Each cell is the median of the {title}, in vCPUs of {cpu_count}.", rows)


def print_metrics(nodes: list[Machine], windows: dict[str, tuple[float, float]]) -> None:
    for prefix, title in (("job_seconds.", "Elapsed s of jobs"), ("api_responses.", "Responses")):
        print(f"\n{title} per second, as the mean of the machines:\n")
        for window_name, window in windows.items():
            rates: Counter[str] = Counter()
            for node in nodes:
                names = node.metrics.list_names(prefix)
                rates.update({name: node.metrics.get_rate([name], window) for name in names})
            cells = [
                f"`{name.removeprefix(prefix)}` {format_cell(rate / len(nodes))}"
                for name, rate in rates.most_common(5)
            ]
            print(f"- {window_name}: {', '.join(cells)}")


def print_busiest_machines(machines: list[Machine], window: tuple[float, float]) -> None:
    """A shard's receipts need a quorum of its machines, so the busiest third sets their latency."""
    usages = {machine.name: machine.get_usage(window) for machine in machines}
    names = sorted(usages, key=lambda name: usages[name]["Idle"])
    columns = (*THREAD_GROUPS, "Outside the process", "Steal", "Idle", "Mbit/s in", "Requests/s")
    rows: list[dict[str, object]] = [
        {"Rank": index + 1, "Machine": names[index]}
        | {column: usages[names[index]][column] for column in columns}
        for index in sorted({0, len(names) // 10, len(names) // 3, len(names) - 1})
    ]
    print_table(f"Some of the {len(names)} machines in the burst, the least idle first.", rows)


def print_last_nodes(nodes: list[Machine], start_s: float) -> None:
    """Compares the last nodes with the first and the median one."""
    ordered = sorted(nodes, key=lambda node: node.get_phase_time("Result certified"))
    rows: list[dict[str, object]] = []
    for index in sorted({0, len(nodes) // 2, *range(len(nodes))[-3:]}):
        node = ordered[index]
        end_s = min(node.get_phase_time("Result certified"), node.counters.times[-1])
        usage = node.get_usage((start_s, end_s))
        row = {
            "Rank": index + 1,
            "Node": node.name,
            "Processor": node.description["cpu_model"],
            "Result": node.get_phase_time("Result certified"),
            "Workers, CPU s": usage["Workers"] * (end_s - start_s),
            "API, CPU s": usage["API"] * (end_s - start_s),
            **{key: usage[key] for key in ("Outside the process", "Steal", "Idle", "Requests/s")},
            "Peak MiB": max(sample["resident_bytes"] for sample in node.counters.samples) / 2**20,
        }
        rows.append(row)
    print_table("The first, median and last nodes, from the burst's start to their result.", rows)


def print_generators(generators: list[Machine], windows: dict[str, tuple[float, float]]) -> None:
    rows: list[dict[str, object]] = []
    for machine in generators:
        seconds = range(int(windows["Burst"][0]), 0)
        usages = [machine.get_usage((second, second + 1)) for second in seconds]
        row = {
            "Machine": machine.name,
            "vCPUs": machine.description["cpu_count"],
            **{name: machine.get_usage(window)["Idle"] for name, window in windows.items()},
            "Least in a second of the burst": min(usage["Idle"] for usage in usages),
            "Most steal in one": max(usage["Steal"] for usage in usages),
        }
        rows.append(row)
    print_table("Idle vCPUs of the generators' machines.", rows)


def find_windows(nodes: list[Machine], burst_s: int) -> dict[str, tuple[float, float]]:
    """Returns the burst, and each later phase until 90% of the nodes have finished it."""
    windows = {"Burst": (float(-burst_s), 0.0)}
    start_s = 0.0
    for name, phase in (("Drain", "Set closed"), ("Result", "Result certified")):
        end_s = get_quantile((node.get_phase_time(phase) for node in nodes), 0.9)
        if start_s < end_s < math.inf:
            windows[name] = (start_s, end_s)
            start_s = end_s
    return windows


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )

    parser.add_argument("workload", type=Path)
    parser.add_argument("directories", type=Path, nargs="+")
    parser.add_argument("--tally", default="tally", help="the program that ran the generators")
    parser.add_argument("--output", type=Path, required=True, help="for the merged run")
    parser.add_argument("--service-rate", type=float, required=True, help="a node's highest bids/s")
    parser.add_argument(
        "--burst-s", type=int, required=True, help="the length of the closing burst"
    )
    parser.add_argument("--grace-s", type=float, default=2.0, help="the round's grace period")
    parser.add_argument(
        "--messages-s", type=float, default=0.6, help="message delays after the last bid"
    )
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    directories = sorted(
        path.parent for root in arguments.directories for path in root.rglob("machine.json")
    )
    generator_directories = [path for path in directories if path.name.startswith("generators-")]
    node_directories = [path for path in directories if path.name.startswith("node-")]
    if not (generator_directories and node_directories):
        sys.exit("the directories must hold the output of at least one node and one generator")
    exit_code = merge_runs(arguments, generator_directories)
    if not (arguments.output / "summary.json").exists():
        return exit_code
    summary = json.loads((arguments.output / "summary.json").read_text())
    close_time_s = json.loads((arguments.output / "run.json").read_text())["close_time"] / 1e3
    machines = [Machine(directory, close_time_s) for directory in node_directories]
    faulty_firms = {machine.firm_name for machine in machines if machine.has_fault}
    nodes = [machine for machine in machines if machine.has_coordinator]
    # If every firm lost a machine, the coordinators that survived still have the phases.
    nodes = [node for node in nodes if node.firm_name not in faulty_firms] or [
        node for node in nodes if not node.has_fault
    ]
    machines = [machine for machine in machines if not machine.has_fault]
    further_machines = [machine for machine in machines if not machine.has_coordinator]
    for node in nodes:
        node.record_status_times(summary["accepted_count"])
    windows = find_windows(nodes, arguments.burst_s)
    print_outcome(summary, arguments)
    print_phases(nodes)
    print_usage(nodes, "coordinators' machines" if further_machines else "nodes", windows)
    if further_machines:
        print_usage(further_machines, "further machines", windows)
    print_metrics(machines, windows)
    print_busiest_machines(machines, windows["Burst"])
    print_last_nodes(nodes, -arguments.burst_s)
    print_generators([Machine(path, close_time_s) for path in generator_directories], windows)
    print_page_delays(arguments.output, len(generator_directories))
    return exit_code


if __name__ == "__main__":
    sys.exit(main())
