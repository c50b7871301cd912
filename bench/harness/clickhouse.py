"""ClickHouse as a peer: its embedded build on MergeTree tables, with one thread and one connection for each core."""

import atexit
import ctypes
from collections.abc import Callable
from dataclasses import dataclass
from datetime import date
from decimal import Decimal
from functools import cache, partial
from pathlib import Path

from bench.dashboards.sales import SORT_ORDER, Sales
from bench.harness.peers import quoted
from bench.harness.traffic import Client, Rows

LIBRARY = Path(".deps/clickhouse/libchdb.so")
TABLES = {
    "stores": ("store_id Int32, store_name String, region LowCardinality(String)", "store_id"),
    "products": (
        "product_id Int32, product_name String, category LowCardinality(String), brand LowCardinality(String)",
        "product_id",
    ),
    "sales": (
        """sale_id Int64, sale_date Date, sold_at DateTime('UTC'), store_id Int32, product_id Int32, customer_id Int32,
           quantity Int32, unit_price Decimal(12, 2), discount Decimal(12, 2), revenue Decimal(12, 2),
           cost Decimal(12, 2), channel LowCardinality(String), payment LowCardinality(String),
           promo_code LowCardinality(Nullable(String))""",
        SORT_ORDER,
    ),
}
# The joins run in the order written, and nothing is kept that an earlier query computed from rows.
SETTINGS = """SET max_threads = 1, prefer_column_name_to_alias = 1, query_plan_join_swap_table = 'false',
              query_plan_optimize_join_order_limit = 0, use_query_condition_cache = 0"""
DECODERS: dict[str, Callable[[str], object]] = {"Int": int, "Decimal": Decimal, "Date": date.fromisoformat}


class Refusal(RuntimeError):
    """ClickHouse could not answer a statement."""


@cache
def library() -> ctypes.CDLL:
    chdb = ctypes.CDLL(str(LIBRARY.resolve()))
    pointer, text = ctypes.c_void_p, ctypes.c_char_p
    for name, result, arguments in (
        ("connect", ctypes.POINTER(pointer), [ctypes.c_int, ctypes.POINTER(text)]),
        ("close_conn", None, [ctypes.POINTER(pointer)]),
        ("query", pointer, [pointer, text, text]),
        ("result_error", text, [pointer]),
        ("result_buffer", pointer, [pointer]),
        ("result_length", ctypes.c_size_t, [pointer]),
        ("destroy_query_result", None, [pointer]),
    ):
        function = getattr(chdb, f"chdb_{name}")
        function.restype, function.argtypes = result, arguments
    return chdb


def decode(table: str) -> Rows:
    if not table:
        return []
    _, types, *rows = (line.split("\t") for line in table.splitlines())
    decoders = [next((decoder for name, decoder in DECODERS.items() if name in type), str) for type in types]
    return [tuple(None if c == r"\N" else decoder(c) for decoder, c in zip(decoders, row, strict=True)) for row in rows]


class Connection:
    def __init__(self, folder: Path) -> None:
        arguments = (ctypes.c_char_p * 2)(b"clickhouse", f"--path={folder}".encode())
        handle = library().chdb_connect(len(arguments), arguments)
        if not handle:
            raise RuntimeError(f"ClickHouse cannot open {folder}")
        self._close = partial(library().chdb_close_conn, handle)
        atexit.register(self._close)
        self._handle = handle[0]

    def close(self) -> None:
        """A process can have only one folder open at a time."""
        atexit.unregister(self._close)
        self._close()

    def run(self, sql: str) -> Rows:
        chdb = library()
        result = chdb.chdb_query(self._handle, sql.encode(), b"TabSeparatedWithNamesAndTypes")
        try:
            if error := chdb.chdb_result_error(result):
                raise Refusal(error.decode())
            return decode(ctypes.string_at(chdb.chdb_result_buffer(result), chdb.chdb_result_length(result)).decode())
        finally:
            chdb.chdb_destroy_query_result(result)


@cache
def connection(data: Sales, number: int) -> Connection:
    """The first makes the tables, unless an earlier run left them."""
    db = Connection(data.folder / "clickhouse")
    db.run("CREATE DATABASE IF NOT EXISTS retail")
    db.run("USE retail")
    for table, (columns, order) in TABLES.items():
        if db.run(f"EXISTS TABLE {table}") == [(1,)]:
            continue
        by_month = "PARTITION BY toYYYYMM(sale_date)" if table == "sales" else ""
        engine = f"MergeTree {by_month} ORDER BY ({order}) SETTINGS old_parts_lifetime = 0"
        db.run(f"CREATE OR REPLACE TABLE partial ({columns}) ENGINE = {engine}")
        first, *others = data.table_files()[table]
        db.run(f"INSERT INTO partial SELECT * FROM file({quoted(first.with_stem('*') if others else first)})")
        db.run("OPTIMIZE TABLE partial FINAL")
        db.run(f"RENAME TABLE partial TO {table}")
    db.run(SETTINGS)
    return db


@dataclass(frozen=True)
class ClickHouse:
    data: Sales
    name: str = "ClickHouse 26.7, MergeTree"

    def connect(self, number: int) -> Client:
        db = connection(self.data, number)
        return lambda query: (db.run(query.sql), None)
