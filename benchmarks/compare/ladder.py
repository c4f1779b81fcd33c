"""Finds the rate that a system holds in a shape: short steps show where to try, and only a whole run counts."""

from collections.abc import Callable

from search import Step

FACTOR = 1.25
MISSES_IN_A_ROW = 2  # One slow sync can spoil any step.
MOST_STEPS_DOWN = 8

TryRate = Callable[[int], Step]


def rung(first_rate: int, number: int) -> int:
    """With three digits, so that the rounds of a shape try the same rates."""
    return max(1, round(float(f"{first_rate * FACTOR**number:.3g}")))


def climb(first_rate: int, step: TryRate) -> int:
    """The number of the highest rung that held for a short step, or else of the lowest that was tried."""
    best, number = None, 0
    while number <= (-1 if best is None else best) + MISSES_IN_A_ROW:
        tried = step(rung(first_rate, number))
        best = number if tried.held else best
        number += 1
        if not tried.kept_up:
            break
    if best is not None:
        return best
    return next((number for number in range(-1, -MOST_STEPS_DOWN, -1) if step(rung(first_rate, number)).held), -MOST_STEPS_DOWN)


def find_holding_rate(first_rate: int, step: TryRate, whole_run: TryRate, most_runs: int) -> None:
    best = climb(first_rate, step)
    for number in range(best, best - most_runs, -1):
        if whole_run(rung(first_rate, number)).held:
            return
