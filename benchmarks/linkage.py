"""Estimates how often the published curves, together with what a party knows, give away a price.

Usage: python3 benchmarks/linkage.py [LANE_COUNT]

Each lane has 5 to 10 bidders and a demand of 1 to 3. Prices are normally distributed with a
deviation of 8%, and rounded to 25, 50 or 100 around a mean of 2,000. A rate is a share of lanes.
On a lane with units, each bidder offers 1 to 16 at one price, and the demand is a third of all.
The parties use only the rules below, so the rates are lower bounds. docs/threat-model.md has them.
"""

import random
import sys
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

CHURN = 0.1
MAX_UNITS = 16


def draw_price(rng: random.Random) -> int:
    unit = rng.choice([25, 50, 100])
    return round(rng.gauss(2000, 160) / unit) * unit


@dataclass
class Lane:
    """`prices` are in the order of the draw."""

    prices: list[int]
    demand: int

    @classmethod
    def draw(cls, rng: random.Random) -> "Lane":
        return cls([draw_price(rng) for _ in range(rng.randint(5, 10))], rng.randint(1, 3))

    @property
    def clearing_price(self) -> int:
        return sorted(self.prices)[self.demand - 1]

    def split_prices(self) -> tuple[list[int], list[int]]:
        """Return the prices of the bidders that say yes, and of those that say no."""
        limit = self.clearing_price
        return [p for p in self.prices if p <= limit], [p for p in self.prices if p > limit]


@dataclass
class Change:
    """The prices of the carriers that left and joined, and the difference between two curves."""

    left: list[int]
    joined: list[int]
    removed: list[int]
    added: list[int]

    @classmethod
    def draw(cls, rng: random.Random, reprice_fraction: float) -> "Change":
        before, left, after = Lane.draw(rng).prices, [], []
        for price in before:
            if rng.random() < CHURN:
                left.append(price)
            else:
                after.append(draw_price(rng) if rng.random() < reprice_fraction else price)
        joined = [draw_price(rng) for _ in before if rng.random() < CHURN]
        after += joined
        if len(after) < 5:
            return cls([], [], [], [])  # The second curve is withheld.
        old, new = Counter(before), Counter(after)
        return cls(left, joined, list((old - new).elements()), list((new - old).elements()))

    def guess_named_prices(self) -> list[bool]:
        """With both weeks' names, return whether each price that they single out is right."""
        if (len(self.removed), len(self.added)) != (len(self.left), len(self.joined)):
            return []
        pairs = [(self.removed, self.left), (self.added, self.joined)]
        return [sorted(seen) == sorted(actual) for seen, actual in pairs if len(set(seen)) == 1]


def names_price_across_weeks(rng: random.Random, reprice_fraction: float) -> bool:
    return any(Change.draw(rng, reprice_fraction).guess_named_prices())


def names_wrong_price_across_weeks(rng: random.Random, reprice_fraction: float) -> bool:
    return not all(Change.draw(rng, reprice_fraction).guess_named_prices())


def sees_one_price_come_or_go(rng: random.Random, reprice_fraction: float) -> bool:
    change = Change.draw(rng, reprice_fraction)
    return len(change.removed) + len(change.added) == 1


def rank_gives_rival_price(rng: random.Random) -> bool:
    """A yes at an extreme rank shows that all ahead, or all behind, said yes."""
    lane = Lane.draw(rng)
    yes_prices, _ = lane.split_prices()
    ranks = [rank for rank, price in enumerate(lane.prices) if price <= lane.clearing_price]
    loser_count = len(ranks) - lane.demand
    for position, rank in enumerate(ranks):
        is_winner, behind_count = position < lane.demand, len(lane.prices) - 1 - rank
        is_extreme = behind_count == loser_count if is_winner else rank == lane.demand
        rival_prices = yes_prices[:position] + yes_prices[position + 1 :]
        if loser_count > 0 and is_extreme and len(set(rival_prices)) == 1:
            return True
    return False


def only_yes_declares(rng: random.Random) -> bool:
    """Every yes declares, and each no does so with a probability of one half."""
    return all(rng.random() < 0.5 for _ in Lane.draw(rng).split_prices()[1])


def exchange_learns_winner_price(rng: random.Random, is_cheapest_first: bool) -> bool:
    return is_cheapest_first or len(set(Lane.draw(rng).split_prices()[0])) == 1


def exchange_learns_loser_price(rng: random.Random, is_cheapest_first: bool) -> bool:
    """The exchange knows each answer, and so a price wherever all of one answer share it."""
    lane = Lane.draw(rng)
    yes_prices, no_prices = lane.split_prices()
    has_lost_draw = len(yes_prices) > lane.demand
    is_yes_exact = is_cheapest_first or len(set(yes_prices)) == 1
    return (has_lost_draw and is_yes_exact) or len(set(no_prices)) == 1


@dataclass
class UnitLane:
    """Each of `offers` is a bidder's price and its number of units."""

    offers: list[tuple[int, int]]

    @classmethod
    def draw(cls, rng: random.Random) -> "UnitLane":
        # Most carriers are small: the share of those with q units falls as 1 / q.
        counts = range(1, MAX_UNITS + 1)
        weights = [1 / count for count in counts]
        return cls([(price, rng.choices(counts, weights)[0]) for price in Lane.draw(rng).prices])

    def sum_jumps(self) -> Counter[int]:
        """Return the rise of the public curve at each price."""
        return Counter(price for price, count in self.offers for _ in range(count))

    def select_qualified(self) -> "UnitLane":
        """Return the offers at or below the clearing price."""
        prices = sorted(self.sum_jumps().elements())
        clearing_price = prices[max(len(prices) // 3, 1) - 1]
        return UnitLane([offer for offer in self.offers if offer[0] <= clearing_price])

    def has_matched_quantity(self) -> bool:
        """Return whether only one jump can hold some bidder's known quantity."""
        largest_count = max(count for _, count in self.offers)
        return sum(jump >= largest_count for jump in self.sum_jumps().values()) == 1


def known_quantities_give_price(rng: random.Random) -> bool:
    """This is what an operator would learn if bids were not padded to `max_units`."""
    return UnitLane.draw(rng).has_matched_quantity()


def largest_jump_is_largest_carrier(rng: random.Random) -> bool:
    """Anyone who knows which bidder has the most trucks can guess that the largest jump is its."""
    lane = UnitLane.draw(rng)
    price, _ = max(lane.offers, key=lambda offer: offer[1])
    jumps = lane.sum_jumps()
    return max(jumps, key=lambda each: (jumps[each], each)) == price


def exchange_matches_qualified_units(rng: random.Random) -> bool:
    """The exchange knows how many units of each declarer say yes."""
    return UnitLane.draw(rng).select_qualified().has_matched_quantity()


def list_experiments() -> dict[str, Callable[[random.Random], bool]]:
    experiments: dict[str, Callable[[random.Random], bool]] = {}
    for test in (
        names_price_across_weeks,
        names_wrong_price_across_weeks,
        sees_one_price_come_or_go,
    ):
        for fraction in 0.0, 0.2:
            name = f"{test.__name__}, {fraction:.0%} reprice"
            experiments[name] = partial(test, reprice_fraction=fraction)
    experiments |= {test.__name__: test for test in (rank_gives_rival_price, only_yes_declares)}
    for rule_test in exchange_learns_winner_price, exchange_learns_loser_price:
        for rule in "draw", "cheapest-first":
            experiments[f"{rule_test.__name__}, {rule}"] = partial(
                rule_test, is_cheapest_first=rule != "draw"
            )
    for unit_test in (
        known_quantities_give_price,
        largest_jump_is_largest_carrier,
        exchange_matches_qualified_units,
    ):
        experiments[unit_test.__name__] = unit_test
    return experiments


def main() -> None:
    lane_count = int(sys.argv[1]) if sys.argv[1:] else 100_000
    for name, run_trial in list_experiments().items():
        rng = random.Random(1)
        print(f"{sum(run_trial(rng) for _ in range(lane_count)) / lane_count:6.1%}  {name}")


if __name__ == "__main__":
    main()
