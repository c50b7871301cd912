"""Every build opens the databases that earlier ones stored, as make.py saved them."""

from decimal import Decimal

import duckdb
import psycopg
import pytest

from tests.stored_formats.archives import FOLDER, upload
from tests.support.bucket import Bucket
from tests.support.cluster import CommandError, wait_until
from tests.support.sessions import commit, rows, sqlstate

ARCHIVES = sorted(FOLDER.glob("*.tar.xz"))
CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.parametrize("archive", ARCHIVES, ids=lambda path: path.name)
def test_a_stored_database_opens_whole(cluster, make_cluster, archive):
    bucket = Bucket(cluster, "stored")
    upload(bucket, archive.name, archive)
    opened = make_cluster(workers=1, take_over=True, old_replicas_stopped=True, **bucket.cluster_options(archive.name))
    with opened.connect() as db:
        assert rows(db, "total") == [(Decimal("1226.75"),)]
        assert rows(db, "(SELECT sum(amount), count(*) FROM sales AT (VERSION => 1))") == [(Decimal("1237.50"), 100)]
        assert rows(db, "(SELECT tag, parts, note FROM sales WHERE id = 5)") == [("ü2", [5, None], None)]
        assert rows(db, "(SELECT id FROM sales WHERE _loaded_version = 2 AND day > '2026-01-10')") == [(100,)]
        assert rows(db, "(SELECT count(*) FROM table_changes('sales', 2, 3))") == [(18,)]
        assert rows(db, "(SELECT operation FROM sys.history WHERE version = 3)") == [("UPDATE",)]
        assert rows(db, "counted") == [(2,)]
        db.execute("UNDROP TABLE trial.sales")
        assert rows(db, "(SELECT count(*) FROM trial.sales)") == [(100,)]
        db.execute("SET dialect = duckdb")  # The request's, which is part of what a repeat must match.
        assert commit(db, "SET request_id = 'load-2'; INSERT INTO sales VALUES (100, '2026-01-11', 0.5, NULL, [])") == 2
        db.execute("OPTIMIZE sales")
    with opened.connect(user="ada", password="p") as ada:
        assert rows(ada, "(SELECT count(*) FROM sales)") == [(101,)]


@pytest.mark.parametrize("schema", ["checkpointed", "logged"])
@pytest.mark.parametrize("name", ["format-1-more-fields", "format-4", "format-5"])
def test_later_kinds_of_change_open_whole(cluster, make_cluster, name, schema):
    bucket, prefix = Bucket(cluster, "stored"), f"{name}-{schema}"
    upload(bucket, prefix, FOLDER / f"{name}.tar.xz")
    opened = make_cluster(workers=1, take_over=True, old_replicas_stopped=True, **bucket.cluster_options(prefix))
    with opened.connect() as db:
        db.execute(f"SET search_path = {schema}")
        totals = "(SELECT count(*), sum(id), sum(pay), min(unit), max(unit) FROM staff)"
        assert rows(db, totals) == [(98, 4935, 985, "EUR", "EUR")]
        described = "(SELECT obj_description('staff'::regclass), col_description('staff'::regclass, 2))"
        assert rows(db, described) == [("people", "a month")]
        [(loaded,)] = rows(db, "(SELECT _loaded_version FROM staff WHERE id = 0)")
        assert rows(db, f"(SELECT count(*) FROM staff AT (VERSION => {loaded}))") == [(100,)]
        [(replaced,)] = rows(db, "(SELECT _loaded_version FROM prices)")
        db.execute("SET dialect = duckdb; RESET search_path")  # The request's, which a repeat must match.
        assert commit(db, f"SET request_id = '{schema}'; DELETE FROM {schema}.staff WHERE id IN (7, 8)") == loaded + 1
        db.execute(f"SET search_path = {schema}")
        db.execute("INSERT INTO staff (id) VALUES (100)")
        assert rows(db, "(SELECT pay, unit FROM staff WHERE id = 100)") == [(1, "USD")]
        assert sqlstate(db, "FROM scratch") == "42P01"
    with opened.connect(user=f"{schema}_reader", password="p") as reader:
        reader.execute(f"SET search_path = {schema}")
        assert rows(reader, "(SELECT sum(id) FROM staff)") == [(5035,)]
        assert sqlstate(reader, "SELECT pay FROM staff") == "42703"
        assert rows(reader, "prices") == [(2,)]
        assert rows(reader, f"prices AT (VERSION => {replaced - 1})") == [(1,)]


def test_a_cache_serves_nothing_of_another_copy_of_an_earlier_release_s_store(cluster, make_cluster):
    """Copies that went on apart under that release have different files with the same IDs, and no checksums."""
    bucket, query = Bucket(cluster, "stored"), "SELECT sum(amount) FROM sales"
    upload(bucket, "refreshed", ARCHIVES[0])
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options("refreshed"))
    opened.sql(query)
    wait_until(lambda: opened.sql("SELECT cache_bytes > 0 FROM sys.workers") == [(True,)], "a warm cache")
    opened.down()
    for key in bucket.list("refreshed/"):
        bucket.delete(key)
    upload(bucket, "refreshed", ARCHIVES[0])
    for key in bucket.list("refreshed/data/"):  # So that only a cache could answer.
        bucket.delete(key)
    with opened.up(take_over=True).connect() as db:
        assert sqlstate(db, query) == "58P01"


def test_what_this_build_logs_is_of_a_format_that_earlier_releases_refuse(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "written", ARCHIVES[0])
    make_cluster(workers=1, take_over=True, **bucket.cluster_options("written"))
    assert bucket.request("GET", bucket.list("written/meta/log/")[-1])[0] > 5


def test_deltas_of_33_bits_are_read_rightly(cluster, make_cluster):
    """Version 0.1.0 stored it: CREATE TABLE wide AS {made}."""
    made = """SELECT i, (i * 2654435761 % 4294967296 - 2147483648)::INTEGER AS signed,
              (4294967295 - i * 2654435761 % 4294967296)::UINTEGER AS unsigned FROM range(3000) r(i)"""
    bucket = Bucket(cluster, "stored")
    upload(bucket, "wide", FOLDER / "samples" / "wide-deltas.tar.xz")
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options("wide"))
    for rest in ["ORDER BY i", "WHERE i % 700 = 699 AND signed <> 0 ORDER BY i"]:
        assert opened.sql(f"FROM wide {rest}") == duckdb.sql(f"FROM ({made}) {rest}").fetchall()


@pytest.mark.parametrize("folder", ["log", "checkpoints", "parts"])
def test_a_newer_format_is_refused(cluster, make_cluster, folder):
    bucket = Bucket(cluster, "future")
    upload(bucket, folder, ARCHIVES[-1])
    key = bucket.list(f"{folder}/meta/{folder}/")[-1]
    bucket.request("PUT", key, body=b"\xff" + bucket.request("GET", key)[1:])
    with pytest.raises(CommandError, match="has format 255, but this release reads only"):
        make_cluster(workers=1, take_over=True, **bucket.cluster_options(folder))


def upload_star_view(cluster, prefix):
    """Commit 6ad3da6 stored a table t of two rows with s = 'needle', and a view `once` of SELECT DISTINCT * FROM t."""
    bucket = Bucket(cluster, "stored")
    upload(bucket, prefix, FOLDER / "samples" / "star-view.tar.xz")
    return bucket


def test_an_earlier_release_s_view_takes_no_later_column(cluster, make_cluster):
    opened = make_cluster(workers=1, take_over=True, **upload_star_view(cluster, "star").cluster_options("star"))
    opened.sql("ALTER TABLE t ADD n INT; INSERT INTO t VALUES ('needle', 1)")
    assert opened.sql("FROM once") == [("needle",)]


def test_damage_to_an_earlier_release_s_file_is_noticed_once_it_has_been_read(cluster, make_cluster):
    """That release recorded no checksums, so nothing can show damage from before."""
    bucket = upload_star_view(cluster, "damaged")
    files = bucket.contents("damaged/data/")
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options("damaged"))
    wait_until(lambda: all(bucket.list(f"{key}.xxh3") for key in files), "their checksums")
    for key, content in files.items():
        bucket.request("PUT", key, body=content.replace(b"needle", b"noodle"))
    with pytest.raises(psycopg.errors.DataCorrupted):
        opened.sql("SELECT s FROM t")


@pytest.mark.parametrize("statement", ["OPTIMIZE t", "SELECT 'the background does it'"])
def test_an_earlier_release_s_file_gets_checksums(cluster, make_cluster, statement):
    prefix = statement.split()[0]
    bucket = upload_star_view(cluster, prefix)
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options(prefix))
    before = opened.sql("SELECT *, _loaded_version FROM t")
    opened.sql(statement)
    wait_until(lambda: opened.sql("FROM sys.history WHERE operation IN ('OPTIMIZE', 'COMPACT')"), "the rewrite", 240)
    assert opened.sql("SELECT *, _loaded_version FROM t") == before
    opened.down()
    for key, content in bucket.contents(f"{prefix}/data/").items():
        bucket.request("PUT", key, body=content.replace(b"needle", b"noodle"))
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options(prefix))
    with pytest.raises(psycopg.errors.DataCorrupted):
        opened.sql("SELECT s FROM t")
