"""The layout of bids (bids.md 2)."""

import itertools
import math
from dataclasses import dataclass
from functools import cached_property

from ..errors import require

_MAX_CARRIER_COUNTS = {1: 2**32 - 1, 2: 10_000_000, 3: 500_000, 4: 500_000}


@dataclass(frozen=True)
class Layout:
    step_count: int
    steps_per_element: int
    carrier_count: int

    def __post_init__(self) -> None:
        require(2 <= self.step_count <= 256, f"step_count {self.step_count} is not in 2..256")
        require(
            self.steps_per_element in _MAX_CARRIER_COUNTS,
            f"steps_per_element {self.steps_per_element} is not in 1..4",
        )
        limit = _MAX_CARRIER_COUNTS[self.steps_per_element]
        require(self.carrier_count <= limit, f"carrier_count {self.carrier_count} exceeds {limit}")

    @property
    def element_count(self) -> int:
        return math.ceil(self.step_count / self.steps_per_element)

    @cached_property
    def slot_weights(self) -> list[int]:
        """The powers of the packing base, one for each slot of an element."""
        base = max(self.carrier_count, 1) + 1
        return [base**exponent for exponent in range(self.steps_per_element)]

    @cached_property
    def radices(self) -> tuple[int, ...]:
        candidates = (
            radices
            for radices in itertools.product(range(2, 13), repeat=3)
            if radices[2] % self.steps_per_element == 0 and math.prod(radices) > self.step_count
        )
        return min(candidates, key=lambda radices: (sum(radices), radices))

    @property
    def ciphertext_size(self) -> int:
        return 32 * (self.element_count + 1)

    @property
    def bid_size(self) -> int:
        return 32 * (self.element_count + 8 + sum(self.radices))
