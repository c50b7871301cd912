"""Selection, grouping and joining over arrays."""

import numpy as np

from tests.promises.model import NULL


class Selection:
    """Some rows of a table, by a mask or by positions. A column is copied only once it is used."""

    def __init__(self, table, rows):
        self._table, self._rows = table, rows

    def __len__(self):
        return int(np.count_nonzero(self._rows)) if self._rows.dtype == bool else len(self._rows)

    def __getattr__(self, name):
        vars(self)[name] = getattr(self._table, name)[self._rows]
        return vars(self)[name]

    def where(self, rows):
        return Selection(self, np.flatnonzero(rows) if rows.dtype == bool else rows)


def grouped(keys, values):
    """The keys in order, and each one's count and sum."""
    counts = np.bincount(keys - NULL)
    sums = np.zeros_like(counts)
    np.add.at(sums, keys - NULL, values)
    found = np.flatnonzero(counts)
    return found + NULL, counts[found], sums[found]


def by_text(keys, values):
    return sorted((f"t{key}", count, total) for key, count, total in zip(*grouped(keys, values), strict=True))


def matches(keys, unique_keys):
    """Which keys have a match, and the positions of those matches."""
    positions = np.full(keys.max(initial=0) + 2, -1)  # The last one is NULL's.
    near = np.flatnonzero(unique_keys < len(positions) - 1)
    positions[unique_keys[near]] = near
    found = positions[keys]
    return found >= 0, found[found >= 0]


def best(values, ties, count):
    """The positions of the greatest values, with the least of `ties` first among equal ones."""
    near = np.flatnonzero(values >= np.sort(values)[-count:][:1]) if len(values) else np.zeros(0, int)
    return near[np.lexsort((ties[near], -values[near]))[:count]]


def total(values):
    return values.sum() if len(values) else None


def distinct_counts(keys, values):
    """For keys under 256: those in order, and how many values but NULL each has."""
    pairs = np.sort(values * 256 + keys)
    pairs = pairs[np.diff(pairs, prepend=-999) != 0]
    found, _, counts = grouped(pairs % 256, (pairs >= 0).astype(int))
    return found, counts
