"""Usage: VARVE_BINARY=an-earlier-release python -m tests.stored_formats.names ARCHIVE

Saves views whose text has another meaning in today's statements. It checks that the release gives these answers.
"""

import sys

from tests.stored_formats.make import save
from tests.support.sessions import rows

TABLES = """
CREATE TABLE counted (n INT);
CREATE TABLE shops AS FROM (VALUES (1), (2)) v(shop);
CREATE TABLE sold AS SELECT 2 AS shop, 20 AS amount;
CREATE TABLE events AS SELECT '{"key_1": {"a": 5}, "key_": 7}'::JSON AS d, 1 AS n
"""
JOIN = "FROM shops h LEFT JOIN sold s USING (shop)"
VIEWS = {
    "computed_key": ("SELECT (d -> 'key_' || n)::TEXT AS v FROM events", [('{"a":5}',)]),
    "chained_keys": ("SELECT d -> 'key' || '_' || n -> '' || 'a' ->> '$' || '!' AS v FROM events", [("5!",)]),
    "closed_key": ("SELECT (d -> 'key_') || n AS v, d ->> 'key_' || n AS w FROM events", [("71", "71")]),
    "quoted_key": ("FROM query('SELECT d -> ''key_'' || n ->> ''a'' AS v FROM events')", [("5",)]),
    "padded_row": (f"SELECT to_json(s)::TEXT AS v {JOIN} WHERE h.shop = 1", [('{"shop":null,"amount":null}',)]),
    "counted_rows": (f"SELECT count(s) AS v {JOIN}", [(2,)]),
    "quoted_rows": (f"FROM query('SELECT count(s) AS v {JOIN}')", [(2,)]),
    "joined_by_row": (f"SELECT count(*) AS v {JOIN} JOIN events ON s IS NOT NULL", [(2,)]),
    "first_shop": (f"SELECT s.shop {JOIN} ORDER BY shop LIMIT 1", [(None,)]),
    "each_shop": (
        "SELECT count(*) FROM (SELECT DISTINCT ON (shop) s.shop FROM range(5) r(shop) LEFT JOIN sold s USING (shop))",
        [(5,)],
    ),
}


def make_views(db):
    db.execute(TABLES)
    for name, (query, _) in VIEWS.items():
        db.execute(f"CREATE VIEW {name} AS {query}")
    db.execute(f"CREATE VIEW miscounted AS SELECT count(s.*) AS v {JOIN}")


def check_views(db):
    for name, (_, answer) in VIEWS.items():
        assert rows(db, name) == answer, name


if __name__ == "__main__":
    save(sys.argv[1], make_views, check_views)
