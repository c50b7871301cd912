"""A summary by one column leads a look-up to the files that have its value."""

import datetime
import random
import re

import pytest

from tests.integration.derived.test_summaries import checked, explain, version
from tests.support.bucket import Bucket
from tools.local_cluster import wait_until

KEYS = {
    "bigint": "(t * 7919) % 10007",
    "text": "'it''s ' || (t * 7919) % 10007",
    "decimal(9, 2)": "(t * 7919) % 10007 + 0.25",
    "uuid": "md5(t::text)",
    "timestamptz": "TIMESTAMPTZ '2020-01-01 00:00+00' + ((t * 7919) % 10007) * INTERVAL '1 minute'",
}


def lines(kind, first, end):
    """Three to a ticket. One week has lines without a shop."""
    return f"""SELECT n, ({KEYS[kind]})::{kind} AS ticket, DATE '2026-01-05' + (t // 150 % 56)::int AS day,
          CASE WHEN t // 1050 <> 2 OR n % 5 > 0 THEN t % 20 END AS shop
        FROM (SELECT n, n // 3 AS t FROM range({first}, {end}) r(n))"""


def create(db, kind, measures="min(shop), max(shop), min(day), max(day)"):
    db.execute("SET dialect = duckdb; SET masks = always; SET timezone = 'Asia/Kolkata'")
    db.execute(f"CREATE OR REPLACE TABLE lines WITH (file_rows = 3000) AS {lines(kind, 0, 25_000)}")
    db.execute("ALTER TABLE lines SET (cluster_by = 'period(day, 7), shop, day')")
    db.execute(f"CREATE SUMMARY tickets AS SELECT {measures} FROM lines GROUP BY ticket")
    db.execute("OPTIMIZE lines")


def ticket_of(db, line):
    (text,) = db.execute(f"SELECT max(ticket::text) FROM lines WHERE n = {line}").fetchone()
    return "NULL" if text is None else "'" + text.replace("'", "''") + "'"


@pytest.mark.parametrize("kind", KEYS)
def test_a_look_up_reads_only_the_file_that_has_its_key(cluster, kind):
    with cluster.connect() as db:
        create(db, kind)
        query = f"SELECT n, day FROM lines WHERE ticket = {ticket_of(db, 901)}"
        assert checked(db, query) == {"tickets"}
        assert sorted(db.execute(query)) == [(n, datetime.date(2026, 1, 7)) for n in (900, 901, 902)]
        assert re.search(r"\b1 of \d+ files of lines", explain(db, query))


@pytest.mark.parametrize(("seed", "measures"), enumerate(["ticket", "min(shop), max(shop), min(day), max(day)"]))
def test_random_look_ups_under_random_writes(cluster, seed, measures):
    rng = random.Random(seed)
    with cluster.connect() as db:
        create(db, "bigint", measures)
        versions, served = [version(db)], 0
        watched = [rng.randrange(25_000) for _ in range(5)] + [7000, 7001]
        tickets = [ticket_of(db, line) for line in watched]
        for step in range(40):
            line, ticket = rng.choice(watched), rng.choice(tickets)
            change = rng.choice(
                ["shop = NULL", "shop = 19", "day = day + 20", "day = 'infinity'", f"ticket = {ticket}"]
            )
            db.execute(rng.choice([
                f"UPDATE lines SET {change} WHERE n = {line}", f"UPDATE lines SET {change} WHERE ticket = {ticket}",
                f"DELETE FROM lines WHERE n = {line}", f"INSERT INTO lines {lines('bigint', line, line + step)}",
                f"RESTORE TABLE lines TO VERSION {rng.choice(versions)}", "OPTIMIZE lines",
            ]))  # fmt: skip
            versions.append(version(db))
            db.execute(f"SET result_reuse = {rng.choice(['on', 'off'])}")
            for table in ("lines", f"lines AT (VERSION => {rng.choice(versions)})"):
                some = ", ".join(rng.sample(tickets, rng.randint(1, 4)))
                for rest in ("", "AND shop IS NULL", f"OR n = {line}", "AND day > '2026-01-10'"):
                    columns = rng.choice(["n, shop, day::text", "count(*)", "max(n), sum(shop)"])
                    served += bool(checked(db, f"SELECT {columns} FROM {table} WHERE ticket IN ({some}) {rest}"))
        assert served > 60


def test_a_lost_index_costs_only_time(cluster):
    def objects():
        return set(db.execute("SELECT unnest(object_keys) FROM sys.derived WHERE name = 'tickets'"))

    with cluster.connect() as db:
        create(db, "bigint")
        query = f"SELECT n FROM lines WHERE ticket = {ticket_of(db, 901)} ORDER BY n"
        lost = objects()
    for (key,) in lost:
        Bucket(cluster, "varve").delete(f"db/{key}")
    cluster.empty_caches()
    with cluster.connect() as db:
        assert db.execute(query).fetchall() == [(900,), (901,), (902,)]
        wait_until(lambda: (now := objects()) and now != lost, "a lost part to go")
        assert db.execute(query).fetchall() == [(900,), (901,), (902,)]
