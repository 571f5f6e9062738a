"""A client of `tally carrier serve`, with only the standard library."""

import http.client
import json
import time
from collections.abc import Iterator, Mapping
from decimal import Decimal
from typing import Any, TypedDict
from urllib.parse import quote

RETRY_INTERVAL_S = 0.2
EVENT_WAIT_MS = 20_000


class Carrier(TypedDict):
    carrier_id: str
    public_key: str
    enrolment: str


class Lane(TypedDict):
    lane_id: str
    min_price: str
    price_step: str
    demand: int


class Event(TypedDict):
    id: int
    time: int
    carrier_id: str | None
    type: str
    data: dict[str, Any]


class ServiceError(Exception):
    """A final answer of the service, which a repeated request would get again."""


class ServiceClient:
    """Every request can be repeated, so this retries while the service is down or answers 5xx."""

    def __init__(self, address: str, token: str, timeout_s: float = 120) -> None:
        self.address = address
        self.token = token
        self.timeout_s = timeout_s

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        content = None if body is None else json.dumps(body).encode()
        deadline = time.monotonic() + self.timeout_s
        while True:
            connection = http.client.HTTPConnection(self.address, timeout=self.timeout_s)
            try:
                connection.request(method, f"/v1{path}", content, headers)
                response = connection.getresponse()
                document = json.load(response)
                if response.status == http.client.OK:
                    return document
                cause = document["error"]["message"]
                if response.status < http.client.INTERNAL_SERVER_ERROR:
                    raise ServiceError(f"{method} {path}: {cause}")
            except (OSError, http.client.HTTPException) as error:
                cause = repr(error)
            finally:
                connection.close()
            if time.monotonic() > deadline:
                raise TimeoutError(f"{method} {path} failed for {self.timeout_s} s: {cause}")
            time.sleep(RETRY_INTERVAL_S)

    def create_carrier(self, carrier_id: str) -> Carrier:
        carrier: Carrier = self.send_request("PUT", f"/carriers/{quote(carrier_id, safe='')}")
        return carrier

    def wait_for_open_round(self) -> int:
        while (status := self.send_request("GET", "/status"))["phase"] != "bidding":
            time.sleep(RETRY_INTERVAL_S)
        return int(status["round"])

    def list_lanes(self, round_id: int) -> list[Lane]:
        lanes: list[Lane] = self.send_request("GET", f"/rounds/{round_id}")["lanes"]
        return lanes

    def put_bids(
        self, round_id: int, carrier_id: str, prices: Mapping[str, Decimal], send_at: str
    ) -> int | None:
        """Replaces the carrier's unsent bids, and returns when they will be sent."""
        bids = [{"lane_id": lane_id, "price": f"{price:f}"} for lane_id, price in prices.items()]
        path = f"/rounds/{round_id}/carriers/{quote(carrier_id, safe='')}/bids"
        response = self.send_request("PUT", path, {"bids": bids, "send_at": send_at})
        send_time: int | None = response["send_time"]
        return send_time

    def follow_events(self, round_id: int, last_id: int = 0) -> Iterator[Event]:
        """Yields each event after `last_id` once, up to the round's last."""
        while True:
            path = f"/rounds/{round_id}/events?after={last_id}&wait_ms={EVENT_WAIT_MS}"
            page = self.send_request("GET", path)
            last_id = page["last_id"]
            for event in page["events"]:
                yield event
                if event["type"] == "finished":
                    return
