#!/usr/bin/env python3
"""Runs one machine's part of a replay on several hosts, and samples the machine meanwhile.

    run_host.py node --committee DIRECTORY --node 3 --work-directory DIRECTORY --output DIRECTORY
    run_host.py generators --committee DIRECTORY --machine 1/3 --work-directory DIRECTORY \\
        --output DIRECTORY WORKLOAD -- REPLAY_OPTION...

`node` starts from an empty disk, and runs until SIGTERM. `generators` runs until its replays end.
Both write below --output, from where time_table.py reads. docs/testnet.md has the whole procedure.
"""

import argparse
import hashlib
import json
import math
import os
import re
import shutil
import signal
import subprocess
import sys
import tarfile
import tempfile
import threading
import time
import tomllib
import urllib.request
from collections.abc import Callable, Mapping
from pathlib import Path

SAMPLE_INTERVAL_S = 0.25
METRICS_INTERVAL_S = 1.0
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
PAGE_SIZE = os.sysconf("SC_PAGE_SIZE")
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
FAULT_SIGNALS = {"kill": signal.SIGKILL, "pause": signal.SIGSTOP, "resume": signal.SIGCONT}
FAULT_ACTIONS = (*FAULT_SIGNALS, "replace")
STATUS_FIELDS = ("accepted_bid_count", "verification_backlog", "is_recovering")
METRIC_PATTERN = re.compile(r"^tally_(api_responses|job_seconds)_total\{(.*)\} (\S+)$", re.M)
OMITTED_OUTPUTS = ("archive", "curves.csv", "results.csv")

Sample = Mapping[str, float]


def read_machine_counters(interface: str | None) -> Sample:
    """Returns the machine's cumulative seconds in each CPU state, and its I/O counters."""
    ticks = Path("/proc/stat").read_text().split(maxsplit=len(CPU_STATES) + 1)[1:-1]
    counters = {
        f"cpu.{state}": int(count) / TICKS_PER_SECOND
        for state, count in zip(CPU_STATES, ticks, strict=True)
    }
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    if disks:
        busiest = max(disks, key=lambda fields: int(fields[9]))
        counters["disk.busy_s"] = int(busiest[12]) / 1e3
        counters["disk.written_bytes"] = int(busiest[9]) * 512
    for line in Path("/proc/net/dev").read_text().splitlines()[2:]:
        name, values = line.split(":")
        if name.strip() == interface:
            fields = values.split()
            counters["network.received_bytes"] = int(fields[0])
            counters["network.sent_bytes"] = int(fields[8])
    return counters


def read_stat_file(path: Path) -> tuple[str, float, int]:
    """Returns the name, CPU seconds and resident bytes in a process's or thread's `stat` file."""
    prefix, _, suffix = path.read_text().rpartition(")")
    fields = suffix.split()
    cpu_seconds = (int(fields[11]) + int(fields[12])) / TICKS_PER_SECOND
    return prefix.partition("(")[2], cpu_seconds, int(fields[21]) * PAGE_SIZE


class ProcessSampler:
    """Sums CPU time by thread name. An ended thread keeps its last value. The list may grow."""

    def __init__(self, process_ids: list[int]) -> None:
        self.process_ids = process_ids
        self.threads: dict[Path, tuple[str, float]] = {}

    def read_counters(self) -> Sample:
        counters: dict[str, float] = {"resident_bytes": 0}
        for directory in [Path(f"/proc/{process_id}") for process_id in self.process_ids]:
            try:
                counters["resident_bytes"] += read_stat_file(directory / "stat")[2]
                for thread in (directory / "task").iterdir():
                    self.threads[thread] = read_stat_file(thread / "stat")[:2]
            except (FileNotFoundError, ProcessLookupError):
                continue
        for name, cpu_seconds in self.threads.values():
            counters[f"thread.{name}"] = round(counters.get(f"thread.{name}", 0) + cpu_seconds, 2)
        return counters


class AdminClient:
    """Reads a node's admin API. A paused or killed node makes its methods raise OSError."""

    def __init__(self, address: str) -> None:
        self.address = address
        self.opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        self.close_time_s = math.inf

    def fetch_text(self, path: str) -> str:
        with self.opener.open(f"http://{self.address}/{path}", timeout=5) as response:
            return str(response.read().decode())

    def fetch_status(self) -> Sample:
        status = json.loads(self.fetch_text("status"))["node"]
        if status.get("close_time"):
            self.close_time_s = status["close_time"] / 1e3
        return {name: status[name] for name in STATUS_FIELDS}

    def get_time_after_close(self) -> float:
        return time.time() - self.close_time_s

    def wait_until_after_close(self, time_s: float) -> None:
        while self.get_time_after_close() < time_s:
            time.sleep(0.02)

    def fetch_metrics(self) -> Sample:
        return {
            ".".join([name, *re.findall(r'"(.*?)"', labels)]): round(float(value), 3)
            for name, labels, value in METRIC_PATTERN.findall(self.fetch_text("metrics"))
        }


def start_recording(path: Path, interval_s: float, read_sample: Callable[[], Sample]) -> None:
    """Appends a JSON line with the Unix time to `path` every `interval_s`, until the exit."""

    def record_samples() -> None:
        with path.open("w", buffering=1) as file:
            while True:
                try:
                    sample = read_sample()
                except OSError:
                    pass
                else:
                    print(json.dumps({"time": round(time.time(), 3), **sample}), file=file)
                time.sleep(interval_s - time.time() % interval_s)

    threading.Thread(target=record_samples, daemon=True).start()


def start_machine_recording(directory: Path, process_ids: list[int], interface: str | None) -> None:
    model = re.search(r"model name\s*: (.*)", Path("/proc/cpuinfo").read_text())
    description = {"cpu_count": os.cpu_count(), "cpu_model": model[1] if model else "unknown"}
    (directory / "machine.json").write_text(json.dumps(description))
    sampler = ProcessSampler(process_ids)
    start_recording(
        directory / "counters.jsonl",
        SAMPLE_INTERVAL_S,
        lambda: {**read_machine_counters(interface), **sampler.read_counters()},
    )


def parse_fault(text: str) -> tuple[int, str]:
    action, _, at_ms = text.partition(":")
    if action not in FAULT_ACTIONS:
        raise argparse.ArgumentTypeError(f"action {action!r} is none of {FAULT_ACTIONS}")
    return int(at_ms), action


def run_node(arguments: argparse.Namespace, work_directory: Path) -> int:
    output_directory = arguments.output / f"node-{arguments.node}"
    output_directory.mkdir(parents=True)
    config_path = work_directory / f"node-{arguments.node}" / "node.toml"
    process_ids: list[int] = []

    def start_on_empty_disk() -> subprocess.Popen[bytes]:
        shutil.rmtree(work_directory)
        shutil.copytree(arguments.committee, work_directory)
        with (output_directory / "log").open("a") as log:
            command = [arguments.tally, "node", "--config", config_path]
            started = subprocess.Popen(command, stdout=log, stderr=log)
        process_ids.append(started.pid)
        return started

    process = start_on_empty_disk()
    try:
        admin = AdminClient(tomllib.loads(config_path.read_text())["admin_listen"])
        start_machine_recording(output_directory, process_ids, arguments.interface)
        start_recording(output_directory / "status.jsonl", SAMPLE_INTERVAL_S, admin.fetch_status)
        start_recording(output_directory / "metrics.jsonl", METRICS_INTERVAL_S, admin.fetch_metrics)
        for at_ms, action in sorted(arguments.fault):
            admin.wait_until_after_close(at_ms / 1e3)
            if action == "replace":
                process.kill()
                process.wait()
                process = start_on_empty_disk()
            else:
                process.send_signal(FAULT_SIGNALS[action])
            with (output_directory / "faults").open("a") as faults:
                print(f"{action} at {admin.get_time_after_close():+.1f} s", file=faults)
        return process.wait()
    finally:
        process.kill()
        process.wait()


def run_generators(arguments: argparse.Namespace, work_directory: Path) -> int:
    machine_number, machine_count = map(int, arguments.machine.split("/"))
    output_directory = arguments.output / f"generators-{machine_number}"
    output_directory.mkdir(parents=True)
    generator_count = machine_count * arguments.process_count
    numbers = range(machine_number, generator_count + 1, machine_count)
    processes: list[subprocess.Popen[bytes]] = []
    try:
        for number in numbers:
            command = [arguments.tally, "testnet", "replay", arguments.workload]
            command += ["--committee", arguments.committee]
            command += ["--generator", f"{number}/{generator_count}"]
            command += ["--output", work_directory / f"run-{number}", *arguments.replay_options]
            with (output_directory / f"log-{number}").open("w") as log:
                processes.append(subprocess.Popen(command, stdout=log, stderr=log))
        process_ids = [process.pid for process in processes]
        start_machine_recording(output_directory, process_ids, arguments.interface)
        exit_codes = [process.wait() for process in processes]
    finally:
        for process in processes:
            process.kill()
    with tarfile.open(output_directory / "runs.tar.gz", "w:gz", compresslevel=2) as archive:
        first_paths: dict[bytes, Path] = {}
        for path in sorted(work_directory.glob("run-*/*")):
            if path.name in OMITTED_OUTPUTS:
                continue
            # Many generators have the same round and result, and a hard link is archived once.
            first_path = first_paths.setdefault(hashlib.sha256(path.read_bytes()).digest(), path)
            if first_path != path:
                path.unlink()
                path.hardlink_to(first_path)
            archive.add(path, path.relative_to(work_directory))
    print(f"exit codes of generators {list(numbers)}: {exit_codes}")
    return int(any(exit_codes))


def parse_arguments() -> argparse.Namespace:
    common = argparse.ArgumentParser(add_help=False)
    common.add_argument("--tally", default="tally", help="the program to run")
    common.add_argument("--committee", type=Path, required=True, help="from `testnet init`")
    common.add_argument("--output", type=Path, required=True, help="for logs and samples")
    common.add_argument("--work-directory", type=Path, required=True, help="for temporary data")
    common.add_argument("--interface", help="the network interface whose bytes are sampled")
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    roles = parser.add_subparsers(required=True)
    node = roles.add_parser("node", parents=[common])
    node.set_defaults(run_role=run_node)
    node.add_argument("--node", required=True, help="such as 3, or 3.2 for its second machine")
    node.add_argument(
        "--fault",
        type=parse_fault,
        action="append",
        default=[],
        metavar="ACTION:MS",
        help="kill, pause, resume or replace the node at a time relative to the close, such as"
        " pause:-5000; replace starts it again with an empty disk",
    )
    generators = roles.add_parser("generators", parents=[common])
    generators.set_defaults(run_role=run_generators)
    generators.add_argument("--machine", default="1/1", metavar="I/N", help="this machine, of N")
    generators.add_argument("--process-count", type=int, default=1, help="generators a machine")
    generators.add_argument("workload", type=Path)
    generators.add_argument("replay_options", nargs="*")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    arguments.work_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as work_directory:
        return int(arguments.run_role(arguments, Path(work_directory)))


if __name__ == "__main__":
    sys.exit(main())
