"""Runs tool_queries.sql on Varve, as a user who is no administrator, and on PostgreSQL."""

import re
from pathlib import Path

import psycopg
import pytest

QUERIES = dict(re.findall(r"\n\n-- (.*)\n([^;]*);", Path(__file__).with_name("tool_queries.sql").read_text()))
SETUP = """
CREATE SCHEMA shop;
CREATE TABLE shop.stores (id int PRIMARY KEY, "Code" varchar(8) CONSTRAINT one_code UNIQUE, name text, time date);
CREATE TABLE sales (line int, receipt bigint, store int REFERENCES shop.stores, amount numeric(12,2),
                    loaded timestamptz DEFAULT now(), PRIMARY KEY (receipt, line));
CREATE TABLE refunds (l int, r bigint, FOREIGN KEY (l, r) REFERENCES sales (line, receipt));
CREATE INDEX ON sales (store, loaded);
CREATE UNIQUE INDEX by_name ON shop.stores (name);
CREATE VIEW totals AS SELECT store, max(amount) AS most FROM sales GROUP BY 1;
COMMENT ON SCHEMA shop IS 'The chain';
COMMENT ON TABLE sales IS 'Lines of receipts';
COMMENT ON COLUMN sales.amount IS 'With tax';
"""


@pytest.fixture(scope="module")
def servers(cluster, postgres_dsn):
    cluster.sql(SETUP + "CREATE USER ada PASSWORD 'l0velace'; GRANT READ ON SCHEMA public, shop TO ada")
    with (
        cluster.connect(user="ada", password="l0velace") as varve,
        psycopg.connect(postgres_dsn, autocommit=True) as postgres,
    ):
        postgres.execute(SETUP)
        yield varve, postgres


@pytest.mark.parametrize("name", QUERIES)
def test_as_in_postgres(servers, name):
    got, expected = (sorted(server.execute(QUERIES[name]).fetchall(), key=repr) for server in servers)
    if name.endswith("(runs)"):
        assert len(got) == len(expected) > 0
    else:
        assert got == expected


def test_row_counts_need_no_analyze(cluster, servers):
    cluster.sql("INSERT INTO refunds VALUES (1, 1), (2, 2)")
    assert cluster.sql("SELECT n_live_tup FROM pg_stat_user_tables WHERE relname = 'refunds'") == [(2,)]
