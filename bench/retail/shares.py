"""An oracle for more lines than one host can read: many hosts each make a share of them anew, and give partial results.

The baskets that any correction has touched belong to no share. The checking host has those and all written rows, so
the shares' lines never change, and they need to hear only of the changed dimensions.
"""

import hashlib
import json
import os
import re
import tempfile
import threading
import zipfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypedDict

import duckdb

from bench.harness.portal.checks import require_equal
from bench.harness.portal.traffic import Reply
from bench.harness.portal.writes import Write
from bench.retail import partials
from bench.retail.data import BASKETS_A_FILE, WIDE_VIEW, Retailer
from bench.retail.oracle import AUDITED_VERSION, Oracle, audit_reading

JOINED_COLUMNS = "sale_date store_id product_id"
# Such a query makes its few lines anew. Keeping the columns that only these read would double the cost of a share.
LOOK_UP = re.compile(r'(basket|customer)_id"? = \d')
LEFT_OUT = "left-out.json"


class Questions(TypedDict):
    """All that a share's host is told. Changes and queries are pairs of a version and SQL."""

    lines: int
    seed: int
    left_out: list[int]
    changes: list[tuple[int, str]]
    queries: list[tuple[int, str]]


def questions_of(retailer: Retailer, writes: list[Write], replies: list[Reply]) -> Questions:
    committed = [write for write in writes if write.version]
    files = [str(write.rows["fixes"]) for write in committed if write.kind == "correction"]
    touched = "SELECT DISTINCT basket_id::BIGINT FROM read_csv($1, header = true, all_varchar = true) ORDER BY 1"
    return Questions(
        lines=retailer.lines,
        seed=retailer.seed,
        left_out=[basket for (basket,) in duckdb.connect().execute(touched, [files]).fetchall()] if files else [],
        changes=[(write.version or 0, write.sql) for write in committed if write.kind == "dimension"],
        queries=sorted({(reply.outcome.version or 0, reply.query.sql) for reply in replies}),
    )


def _name(version: int, sql: str) -> str:
    return hashlib.sha256(f"{version} {sql}".encode()).hexdigest()[:24]


def _list_baskets(db: duckdb.DuckDBPyConnection, baskets: list[int]) -> None:
    db.execute("CREATE TABLE left_out AS SELECT unnest($1::JSON::BIGINT[]) AS b", [json.dumps(baskets)])


class Share(Oracle):
    """It has every `count`th stretch of baskets, so that any window of days costs all shares alike."""

    def __init__(self, folder: Path, questions: Questions, number: int, count: int, memory: str) -> None:
        self._folder, self._questions, self._number, self._count = folder, questions, number, count
        super().__init__(Retailer(folder, questions["lines"], questions["seed"]), memory)

    def _stretches(self) -> list[str]:
        baskets = self._retailer.baskets
        step = min(BASKETS_A_FILE, baskets // self._count // 4 + 1)
        firsts = range(self._number * step, baskets, self._count * step)
        return [f"FROM range({first}, {min(first + step, baskets)})" for first in firsts]

    def _lines_of(self, numbers: str) -> str:
        return f"({self._retailer.sales_query(f'(FROM ({numbers}) r(b) ANTI JOIN left_out USING (b))')})"

    def _create_facts(self) -> None:
        db, returns_of = self._db, self._retailer.returns_query
        _list_baskets(db, self._questions["left_out"])
        texts = [JOINED_COLUMNS, *(sql for _, sql in self._questions["queries"] if not LOOK_UP.search(sql))]
        words, none = set(re.findall(r"\w+", " ".join(texts))), self._lines_of("FROM range(0)")
        columns = ", ".join(name for name in db.sql(f"FROM {none}").columns if name in words)
        db.execute(f"""
            SET temp_directory = '{self._folder}/spilled'; SET preserve_insertion_order = false;
            ATTACH '{self._folder}/share.duckdb' AS disk;
            CREATE TABLE disk.lines AS SELECT {columns} FROM {none};
            CREATE TABLE returns AS {returns_of(none)}""")

        def add(numbers: str) -> None:
            with db.cursor() as own:
                own.execute(f"INSERT INTO disk.lines SELECT {columns} FROM {self._lines_of(numbers)}")
                own.execute(f"INSERT INTO returns {returns_of(self._lines_of(numbers))}")

        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
            list(pool.map(add, self._stretches()))

    def _create_sales(self, *, anew: bool = False) -> None:
        lines = self._lines_of(" UNION ALL ".join(self._stretches())) if anew else "disk.lines"
        self._db.execute(f"CREATE OR REPLACE VIEW sales AS FROM {lines}; {WIDE_VIEW}")

    def write_partials(self, archive: Path, most_rows: int) -> None:
        """A query is left out if one of its partial results has over `most_rows` rows."""
        changes = sorted(self._questions["changes"])
        unfinished = archive.with_suffix(".part")
        with zipfile.ZipFile(unfinished, "w") as packed:
            packed.writestr(LEFT_OUT, json.dumps(self._questions["left_out"]))
            for version, sql in self._questions["queries"]:
                while changes and changes[0][0] <= version:
                    self._db.execute(changes.pop(0)[1])
                self._create_sales(anew=bool(LOOK_UP.search(sql)))
                texts = partials.split(self._db, audit_reading("sales", sql)).partials
                files = [self._folder / f"{_name(version, sql)}-{n}.parquet" for n in range(len(texts))]
                rows = [self._write(text, file, most_rows + 1) for text, file in zip(texts, files, strict=True)]
                for file in files:
                    if max(rows) <= most_rows:
                        packed.write(file, file.name)
                    file.unlink()
        unfinished.rename(archive)

    def _write(self, sql: str, file: Path, limit: int) -> int:
        """Parquet would keep a HUGEINT as a float."""
        rows = self._db.sql(sql)
        columns = (
            f"{name}::DECIMAL(38, 0) AS {name}" if str(kind) == "HUGEINT" else name
            for name, kind in zip(rows.columns, rows.types, strict=True)
        )
        query = f"SELECT {', '.join(columns)} FROM ({sql}) LIMIT {limit}"
        return int(self._db.execute(f"COPY ({query}) TO '{file}' (COMPRESSION zstd)").fetchall()[0][0])


def answer_share(questions: Questions, number: int, count: int, archive: Path, most_rows: int, memory: str) -> None:
    with tempfile.TemporaryDirectory(dir=archive.parent) as scratch:
        Share(Path(scratch), questions, number, count, memory).write_partials(archive, most_rows)


class MergingOracle(Oracle):
    """`shares` are the folders into which the archives of all shares were unpacked. It can check only the replies whose
    queries they all answered. Audits may read any version that `replies` names."""

    def __init__(self, retailer: Retailer, shares: list[Path], replies: list[Reply]) -> None:
        self._shares = shares
        self._waiting_loads: list[str] = []
        self._lock = threading.Lock()
        self._audited = sorted({int(found) for reply in replies for found in AUDITED_VERSION.findall(reply.query.sql)})
        super().__init__(retailer)

    def _create_facts(self) -> None:
        [left_out] = {(share / LEFT_OUT).read_text() for share in self._shares}
        _list_baskets(self._db, json.loads(left_out))
        self._db.execute(f"""
            CREATE TABLE first_sales AS {self._retailer.sales_query("(FROM left_out)")};
            CREATE TABLE returns AS {self._retailer.returns_query("first_sales")}""")

    def _files(self, reply: Reply, number: int) -> list[Path]:
        name = _name(reply.outcome.version or 0, reply.query.sql)
        return [share / f"{name}-{number}.parquet" for share in self._shares]

    def has_partials(self, reply: Reply) -> bool:
        return all(file.exists() for file in self._files(reply, 0))

    def _take_loads(self) -> None:
        """Opening a file by itself costs far more than its rows, and an hour has thousands of loads."""
        with self._lock, self._db.cursor() as db:
            if self._waiting_loads:
                columns = dict.fromkeys(db.table("loaded").columns, "VARCHAR")
                options = f"header = true, auto_detect = false, columns = {columns}, buffer_size = 4000000"
                db.execute(f"INSERT INTO loaded FROM read_csv({self._waiting_loads}, {options})")
                self._waiting_loads = []

    def apply(self, write: Write) -> None:
        while self._audited and self._audited[0] < (write.version or 0):
            self._take_loads()
            self._db.execute(f"CREATE TABLE sales_at_{self._audited.pop(0)} AS FROM sales")
        if write.kind == "load":
            self._waiting_loads.append(str(write.rows["sales"]))
        else:
            super().apply(write)

    def check(self, reply: Reply) -> None:
        self._take_loads()
        audited = AUDITED_VERSION.search(reply.query.sql)
        table = f"sales_at_{audited[1]}" if audited and int(audited[1]) not in self._audited else "sales"
        with self._db.cursor() as db:
            split = partials.split(db, audit_reading(table, reply.query.sql))
            for number, own in enumerate(split.partials):
                files = list(map(str, self._files(reply, number)))
                db.execute(f"CREATE TEMP VIEW partial_{number} AS FROM read_parquet({files}) UNION ALL ({own})")
            require_equal(reply, db.execute(split.last).fetchall())
