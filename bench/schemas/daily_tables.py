"""A schema of dimensions and one fact table that arrives day by day, made from a seed."""

import os
import random
from abc import ABC, abstractmethod
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, timedelta
from pathlib import Path
from typing import ClassVar

import duckdb

from bench.dashboards.dashboards import WINDOW_ENDS, Query
from bench.dashboards.sales import uniform, write_native_copy, write_parquet

DAYS = 120
LAST_DAY = date(2026, 6, 30)


@dataclass(frozen=True)
class DailyTables(ABC):
    """The source files, which are kept in `folder` and made when first needed."""

    facts: ClassVar[str]
    folder: Path
    rows: int
    seed: int

    @property
    def native_copy(self) -> Path:
        return self.folder / f"native-{duckdb.__version__}.duckdb"

    def table_files(self) -> dict[str, list[Path]]:
        days = [self.folder / self.facts / f"{LAST_DAY - timedelta(back)}.parquet" for back in reversed(range(DAYS))]
        return {table: [self.folder / f"{table}.parquet"] for table in self._dimensions()} | {self.facts: days}

    def generate(self) -> None:
        files = self.table_files()
        starts = [self.rows * day // DAYS for day in range(DAYS + 1)]
        queries = {files[table][0]: query for table, query in self._dimensions().items()} | {
            path: self._day(starts[i], starts[i + 1], path.stem) for i, path in enumerate(files[self.facts])
        }
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(write_parquet, queries.values(), queries.keys()))
        write_native_copy(self.native_copy, files)

    def _chance(self, stream: str) -> str:
        return uniform(self.seed, stream)

    def _below(self, count: int, stream: str) -> str:
        return f"floor({count} * {self._chance(stream)})::INTEGER"

    def _one_of(self, values: list[str], stream: str) -> str:
        return f"({values})[1 + {self._below(len(values), stream)}]"

    @abstractmethod
    def _day(self, first: int, end: int, day: str) -> str:
        """SQL for the facts numbered from `first` to before `end`."""

    @abstractmethod
    def _dimensions(self) -> dict[str, str]:
        """SQL for each of the other tables."""


def draw_tiles(
    shapes: Mapping[str, tuple[int, str]],
    draw_constants: Callable[[random.Random], dict[str, object]],
    rng: random.Random,
) -> list[Query]:
    """One tile of each shape, each with a window and constants of its own."""
    tiles = []
    for shape, (days, template) in shapes.items():
        last = LAST_DAY - timedelta(rng.randrange(WINDOW_ENDS))
        first = last - timedelta(days - 1)
        sql = template.format(first=first, middle=last - timedelta(days // 2), last=last, **draw_constants(rng))
        tiles.append(Query(shape, " ".join(sql.split()), first, last))
    rng.shuffle(tiles)
    return tiles
