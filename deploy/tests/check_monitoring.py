"""Checks the dashboard's queries and the alert rules on a Prometheus that has scraped a round.

Usage: check_monitoring.py DASHBOARD.json PROMETHEUS_URL
"""

import json
import math
import re
import sys
import time
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import ProxyHandler, build_opener

RANGE_SECONDS = 900


def request_data(prometheus_url: str, path: str, parameters: dict[str, str]) -> Any:
    """Return the field `data` of a reply of Prometheus's API, or exit with its error."""
    url = f"{prometheus_url}/api/v1/{path}?{urlencode(parameters)}"
    try:
        with build_opener(ProxyHandler({})).open(url, timeout=60) as response:
            return json.load(response)["data"]
    except HTTPError as error:
        sys.exit(f"error: {path} with {parameters} failed: {error.read().decode()}")


def find_query_fault(prometheus_url: str, query: str, legend: str) -> str | None:
    """Return why `query` would draw nothing, or would draw series that `legend` cannot name."""
    end_time = int(time.time())
    time_range = {"start": str(end_time - RANGE_SECONDS), "end": str(end_time), "step": "1"}
    result = request_data(prometheus_url, "query_range", {"query": query, **time_range})["result"]
    if not any(math.isfinite(float(value)) for series in result for _, value in series["values"]):
        return "has no finite sample"
    for label in re.findall(r"\{\{(\w+)\}\}", legend):
        if not all(label in series["metric"] for series in result):
            return f"has a series without the legend's label {label}"
    return None


def main() -> None:
    dashboard_path, prometheus_url = sys.argv[1:]
    dashboard = json.loads(Path(dashboard_path).read_text())
    variables = {variable["name"]: variable for variable in dashboard["templating"]["list"]}
    [(metric, label)] = re.findall(r"label_values\((\w+), (\w+)\)", variables["instance"]["query"])
    [instance] = request_data(prometheus_url, f"label/{label}/values", {"match[]": metric})

    faults = []
    targets = [target for panel in dashboard["panels"] for target in panel["targets"]]
    for target in targets:
        query = target["expr"].replace("$instance", instance).replace("$__rate_interval", "1m")
        if fault := find_query_fault(prometheus_url, query, target.get("legendFormat", "")):
            faults.append(f"the query {query} {fault}")

    groups = request_data(prometheus_url, "rules", {})["groups"]
    rules = [rule for group in groups for rule in group["rules"]]
    for rule in rules:
        if rule["health"] != "ok":
            faults.append(f"the rule {rule['name']} is {rule['health']}: {rule.get('lastError')}")

    print(f"{len(targets)} queries and {len(rules)} alert rules have {len(faults)} faults")
    if faults or not targets or not rules:
        sys.exit("\n".join(f"error: {fault}" for fault in faults))


if __name__ == "__main__":
    main()
