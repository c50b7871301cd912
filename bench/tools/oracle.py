"""Plain DuckDB over the source files. The rows that writes can touch are in tables, which take the same statements."""

import math
import re
import time
from datetime import UTC, date, datetime

from bench.harness.portal.checks import Rows, is_answer, require_equal
from bench.harness.portal.traffic import Reply
from bench.harness.portal.writes import Write
from bench.tools import data
from bench.tools.data import FACTS, Firm, moment
from bench.tools.model import time_of
from bench.tools.writes import OPEN_FROM

CLOCK = re.compile(r"\((?:NOW\(\)|CURRENT_TIMESTAMP) - INTERVAL '(-?\d+) seconds'\)")
CLOCKS_DIFFER_BY_S = 0.05
# DuckDB lacks these spellings of PostgreSQL's, or gives them another meaning. A test holds both to the same answers.
TRANSLATIONS = {
    r'"?public"?\.': "",
    r"TO_CHAR\((.*?), 'YYYY-MM-DD'\)": r"strftime(\1, '%Y-%m-%d')",
    r"TO_TIMESTAMP\(('[^']*'), '[^']*'\)": r"TIMESTAMPTZ \1",
    r"MAKE_INTERVAL\(days => (\d+)\)": r"to_days(\1)",
    # Any number that tells orders apart gives the same symmetric sum, and this one fits in DuckDB's integers.
    r"\('x' \|\| MD5\((\S+)::varchar\)\).*?, 17\)\)::bit\(64\)::bigint::DECIMAL\(65,0\)": (
        r"(md5_number(\1::VARCHAR) >> 40)::HUGEINT"
    ),
    r"DECIMAL\(65,0\)": "HUGEINT",
}


def in_utc(rows: Rows) -> Rows:
    """The engines differ on whether a truncated time is a date or has a zone, so all become moments in UTC."""

    def plain(value: object) -> object:
        if isinstance(value, datetime):
            return value.astimezone(UTC).replace(tzinfo=None) if value.tzinfo else value
        return datetime(value.year, value.month, value.day) if isinstance(value, date) else value

    return [tuple(map(plain, row)) for row in rows]


class Oracle:
    def __init__(self, firm: Firm) -> None:
        self._db = data.connect(memory_limit="12GB", default_null_order="nulls_last_on_asc_first_on_desc")
        self._db.execute("SET GLOBAL parquet_metadata_cache = true")
        for table, files in firm.table_files().items():
            rows = self._db.read_parquet(list(map(str, files)))
            if table not in FACTS:
                rows.create(table)
                continue
            rows.create_view(f"first_{table}")
            column = time_of(table).removeprefix("@")
            self._db.execute(f"""
                CREATE TABLE open_{table} AS FROM first_{table} WHERE {column} >= {moment(OPEN_FROM)};
                CREATE VIEW {table} AS
                  FROM first_{table} WHERE {column} < {moment(OPEN_FROM)} UNION ALL FROM open_{table}""")

    def apply(self, write: Write) -> None:
        for table, file in write.rows.items():
            self._db.execute(f"COPY open_{table} FROM ? (FORMAT csv, HEADER, AUTO_DETECT false)", [str(file)])
        if write.sql:
            facts = rf"\b({'|'.join(FACTS)})\b"
            self._db.execute(re.sub(facts, r"open_\1", write.sql) if write.kind == "correction" else write.sql)

    def answer(self, sql: str, real_time: float) -> Rows:
        sql = CLOCK.sub(lambda found: moment(datetime.fromtimestamp(real_time - int(found[1]), UTC)), sql)
        for pattern, replacement in TRANSLATIONS.items():
            sql = re.sub(pattern, replacement, sql)
        with self._db.cursor() as db:
            rows = db.sql(sql)
            casts = ("::TIMESTAMP" if str(kind) == "TIMESTAMP WITH TIME ZONE" else "" for kind in rows.types)
            return in_utc(rows.project(", ".join(f"#{n}{cast}" for n, cast in enumerate(casts, 1))).fetchall())

    def check(self, reply: Reply) -> None:
        """A query that reads the clock may have done so at any time while it was under way. All times in the data are
        whole seconds, so it is enough to try the middle of each second."""
        reply = reply._replace(outcome=reply.outcome._replace(rows=in_utc(reply.outcome.rows or [])))
        offset = time.time() - time.monotonic()
        first = math.floor(reply.outcome.sent + offset - CLOCKS_DIFFER_BY_S)
        last = math.floor(reply.outcome.done + offset + CLOCKS_DIFFER_BY_S)
        for second in range(first, (last if reply.query.reads_clock else first) + 1):
            if is_answer(reply, expected := self.answer(reply.query.sql, second + 0.5)):
                return
        require_equal(reply, expected)
