"""Plain DuckDB over the source files. The days that writes can touch are a table, which takes the same statements."""

from datetime import timedelta
from pathlib import Path

import duckdb

from bench.harness.portal.checks import require_equal
from bench.harness.portal.traffic import Reply
from bench.harness.portal.writes import Write
from bench.marketplace.data import TODAY, WIDE_VIEW
from bench.marketplace.writes import OPEN_DAYS


class Oracle:
    def __init__(self, table_files: dict[str, list[Path]]) -> None:
        self._db = duckdb.connect(config={"memory_limit": "6GB"})
        for table, files in table_files.items():
            rows = self._db.read_parquet(list(map(str, files)))
            if table == "order_items":
                rows.create_view("first_items")
            else:
                rows.create(table)
        is_open = f"order_date >= DATE '{TODAY - timedelta(OPEN_DAYS)}'"
        self._db.execute(f"""
            SET GLOBAL parquet_metadata_cache = true;
            CREATE TABLE open_items AS FROM first_items WHERE {is_open};
            CREATE VIEW order_items AS FROM first_items WHERE NOT {is_open} UNION ALL FROM open_items;
            {WIDE_VIEW}""")

    def apply(self, write: Write) -> None:
        if write.rows:
            self._db.read_csv(str(write.rows["order_items"]), header=True, all_varchar=True).insert_into("open_items")
        else:
            self._db.execute(write.sql.replace("order_items", "open_items"))

    def check(self, reply: Reply) -> None:
        require_equal(reply, self._db.cursor().execute(reply.query.sql).fetchall())
