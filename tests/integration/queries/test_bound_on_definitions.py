"""The definitions that retention keeps are refused before they fill the nodes."""

import psycopg
import pytest

CLUSTER_OPTIONS = {"workers": 1, "coordinator_memory": "1GB", "gc_interval": "1s"}
COLUMNS = ", ".join(f"c{i} INT" for i in range(1600))


@pytest.fixture(scope="module")
def db(cluster):
    """Its catalog is at the bound."""
    with cluster.connect() as db:
        db.execute(f"CREATE TABLE small AS FROM range(10); CREATE TABLE wide ({COLUMNS})")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded):
            for turn in range(3000):
                db.execute(f"COMMENT ON TABLE wide IS 'run {turn}'")
        yield db


def test_other_tables_are_served_at_the_bound(db):
    db.execute("INSERT INTO small VALUES (5)")
    assert db.execute("SELECT sum(range) FROM small").fetchall() == [(50,)]


def test_ever_shorter_retentions_stay_near_the_bound(db):
    with pytest.raises(psycopg.errors.ProgramLimitExceeded):
        for hours in range(160, 10, -1):
            db.execute(f"ALTER TABLE wide SET (retention = '{hours}h')")


def test_dropping_the_table_makes_room(db):
    db.execute("DROP TABLE wide")
    for number in range(3):
        db.execute(f"CREATE TABLE fresh{number} ({COLUMNS})")
    db.execute("UNDROP TABLE wide")
    assert len(db.execute("FROM wide AT (VERSION => 100)").description) == 1600
