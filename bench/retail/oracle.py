"""Holds replies against plain DuckDB, over the first rows and the writes up to each reply's version."""

import re

import duckdb

from bench.harness.portal.checks import Rows, require_equal
from bench.harness.portal.traffic import Reply
from bench.harness.portal.writes import Write
from bench.retail.data import WIDE_VIEW, Retailer

AUDITED_VERSION = re.compile(r"sales AS s AT \(VERSION => (\d+)\)")


def audit_reading(table: str, sql: str) -> str:
    """DuckDB keeps no versions, so a table stands in for the one that an audit names."""
    return AUDITED_VERSION.sub(f"{table} AS s", sql)


class Oracle:
    """Reads the source files."""

    def __init__(self, retailer: Retailer, memory: str = "12GB") -> None:
        self._db = duckdb.connect(config={"memory_limit": memory})
        self._db.execute("SET GLOBAL parquet_metadata_cache = true")
        self._retailer = retailer
        for table, [file] in retailer.dimension_files().items():
            self._db.read_parquet(str(file)).create(table)
        self._create_facts()
        self._create_sales()

    def _create_sales(self) -> None:
        self._db.execute(f"""
            CREATE TABLE loaded AS FROM first_sales LIMIT 0;
            CREATE TABLE corrected AS FROM loaded;
            CREATE VIEW sales AS
              FROM first_sales ANTI JOIN corrected USING (line_id) UNION ALL FROM loaded
              UNION ALL FROM corrected WHERE NOT is_keyed_by_hand;
            {WIDE_VIEW}""")

    def _create_facts(self) -> None:
        files = self._retailer.table_files()
        self._db.read_parquet(list(map(str, files["sales"]))).create_view("first_sales")
        self._db.read_parquet(list(map(str, files["returns"]))).create("returns")

    def answer(self, sql: str) -> Rows:
        return self._db.cursor().execute(sql).fetchall()

    def apply(self, write: Write) -> None:
        if write.kind == "dimension":
            self._db.execute(write.sql)
            return
        [file] = write.rows.values()
        rows = self._db.read_csv(str(file), header=True, all_varchar=True)
        if write.kind == "correction":
            rows.query("fixes", "DELETE FROM corrected WHERE line_id IN (SELECT line_id::BIGINT FROM fixes)")
        rows.insert_into("loaded" if write.kind == "load" else "corrected")

    def check(self, reply: Reply) -> None:
        require_equal(reply, self.answer(audit_reading("first_sales", reply.query.sql)))
