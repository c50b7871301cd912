"""Requests that earlier releases committed are known again, though those recorded them in other ways."""

import psycopg
import pytest

from tests.stored_formats import fed, forgotten, rebuilt, renamed, replaced_aside, restored, unrecorded
from tests.stored_formats.archives import FOLDER, upload
from tests.support.bucket import Bucket
from tests.support.sessions import commit, rows, sqlstate

CLUSTER_OPTIONS = {"workers": 1}
LOAD = "COPY t FROM 's3://landing/*.csv' (FORMAT csv)"
# The archive is what that release stored for these, after CREATE TABLE t (note TEXT).
REQUESTS = {"alone": LOAD, "together": f"DELETE FROM t; {LOAD}"}


def put_input(cluster, letter="x"):
    for name in ("a.csv", "b.csv"):
        Bucket(cluster, "landing").request("PUT", name, body=f"{letter * 999}\n".encode() * 17_000)


def test_a_large_load_of_the_first_release_is_known_again(cluster, make_cluster):
    """That knew it by its content, where later ones go by its listing."""
    bucket = Bucket(cluster, "stored")
    upload(bucket, "db", FOLDER / "samples" / "large-loads.tar.xz")
    put_input(cluster)
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **bucket.cluster_options("db")).connect()
    for version, (name, statements) in enumerate(REQUESTS.items(), start=2):
        db.execute(f"SET request_id = '{name}'")
        assert commit(db, statements) == version
    assert rows(db, "(SELECT count(*) FROM t)") == [(34_000,)]

    put_input(cluster, "y")
    db.execute("SET request_id = 'alone'")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="other content"):
        db.execute(LOAD)


def test_only_new_does_not_load_again_what_an_earlier_release_left_unrecorded(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "unrecorded", FOLDER / "samples" / "unrecorded-6e2826f6.tar.xz")
    for name, content in (unrecorded.FILES | {"new": "3\n"}).items():
        Bucket(cluster, "landing").request("PUT", f"feed/{name}.csv", body=content.encode())
    options = {"old_replicas_stopped": True, **bucket.cluster_options("unrecorded")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    load = "COPY counted FROM 's3://landing/feed/{}.csv' (FORMAT csv, {})".format
    for name in unrecorded.FILES:
        with pytest.raises(
            psycopg.errors.ObjectNotInPrerequisiteState, match=f"{name}.csv has content that an earlier"
        ):
            db.execute(load("*", "ONLY_NEW"))
        db.execute(load(name, "MARK_LOADED"))
    db.execute(load("*", "ONLY_NEW"))
    assert rows(db, "counted") == [(1,), (2,), (3,)]


def test_the_content_of_an_object_that_an_earlier_release_forgot_may_come_again(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "forgotten", FOLDER / "samples" / "forgotten-6e2826f6.tar.xz")
    Bucket(cluster, "landing").request("PUT", "forgotten/second.csv", body=forgotten.CONTENT)
    options = {"old_replicas_stopped": True, **bucket.cluster_options("forgotten")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    assert db.execute(forgotten.LOAD).rowcount == 1


def test_a_table_that_left_its_name_before_the_upgrade_is_an_earlier_table(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "renamed", FOLDER / "samples" / "renamed-6e2826f6.tar.xz")
    renamed.deliver(cluster)
    options = {"old_replicas_stopped": True, **bucket.cluster_options("renamed")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    reloaded, *copied = renamed.NAMES

    Bucket(cluster, "landing").request("PUT", "seed.csv", body=b"n\n0\n")
    seed = f"CREATE OR REPLACE TABLE {reloaded} (n INT); COPY {reloaded} FROM 's3://landing/seed.csv'"
    rebuild = f"{seed}; {renamed.LOAD.format(reloaded)}"
    assert sqlstate(db, rebuild) == "55000"
    db.execute(rebuild.replace("ONLY_NEW", "ONLY_NEW, RELOAD"))
    assert rows(db, reloaded) == [(0,), (1,)]

    for name in copied:
        load = renamed.LOAD.format(name)
        db.execute(f"CREATE TABLE IF NOT EXISTS {name} AS FROM {name}_old")
        with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="earlier table of this name"):
            db.execute(load)
        db.execute(load.replace("ONLY_NEW", "MARK_LOADED"))
        assert (db.execute(load).rowcount, rows(db, name)) == (0, [(1,)])


def test_a_restore_keeps_the_age_of_rows_from_before_the_upgrade(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "steps", FOLDER / "samples" / "steps-6e2826f6.tar.xz")
    renamed.deliver(cluster)
    options = {"old_replicas_stopped": True, **bucket.cluster_options("steps")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    loaded = commit(db, renamed.LOAD.format("plans"))
    db.execute(f"RESTORE TABLE plans TO VERSION {loaded - 1}")
    db.execute(renamed.LOAD.format("plans"))
    assert rows(db, "plans") == [(1,), (2,)]


def test_the_second_release_s_requests_never_commit_again(cluster, make_cluster):
    """That recorded no user, so only a repeat that reaches its commit is known for one."""
    bucket = Bucket(cluster, "stored")
    upload(bucket, "second", FOLDER / "samples" / "rebuilt-6ad3da6.tar.xz")
    db = make_cluster(workers=1, take_over=True, **bucket.cluster_options("second")).connect()
    assert commit(db, f"SET request_id = 'undrop'; {rebuilt.REQUESTS['undrop']}") == 10
    for version, (name, statements) in enumerate(rebuilt.REQUESTS.items(), start=10):
        with pytest.raises(psycopg.errors.InvalidParameterValue, match=f"already used.* in version {version}"):
            db.execute(f"SET request_id = '{name}'; {statements}; FROM counted")
    with pytest.raises(psycopg.errors.InvalidParameterValue, match="other content"):
        db.execute("SET request_id = 'dropped'; INSERT INTO counted VALUES (200)")
    assert rows(db, "counted") == [(2,), (10,), (100,)]


def test_a_name_keeps_the_loads_of_a_table_that_was_renamed_and_replaced_before_the_upgrade(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "aside", FOLDER / "samples" / "replaced-aside-6e2826f6.tar.xz")
    renamed.deliver(cluster)
    options = {"old_replicas_stopped": True, **bucket.cluster_options("aside")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    for name in replaced_aside.NAMES:
        db.execute(f"CREATE TABLE {name} AS FROM {name}_aside")
        assert sqlstate(db, renamed.LOAD.format(name)) == "55000"


@pytest.mark.parametrize(("name", "has_copy"), [("loaded", True), ("marked", True), ("replaced", False)])
def test_what_was_undone_before_the_upgrade_has_lapsed(cluster, make_cluster, name, has_copy):
    bucket = Bucket(cluster, "stored")
    upload(bucket, f"restored_{name}", FOLDER / "samples" / "restored-6e2826f6.tar.xz")
    renamed.deliver(cluster)
    options = {"old_replicas_stopped": True, **bucket.cluster_options(f"restored_{name}")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    db.execute("INSERT INTO loaded FROM kept")
    load = restored.LOAD.format(name)
    assert sqlstate(db, load) == "55000"
    db.execute(load.replace("ONLY_NEW", "MARK_LOADED" if has_copy else "ONLY_NEW, RELOAD"))
    assert (db.execute(load).rowcount, rows(db, f"{name} WHERE n = 1")) == (0, [(1,)])


def test_what_the_last_release_recorded_doubles_nothing_after_the_upgrade(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "fed", FOLDER / "samples" / "fed-24e0f495.tar.xz")
    renamed.deliver(cluster)
    options = {"old_replicas_stopped": True, **bucket.cluster_options("fed")}
    db = make_cluster(workers=1, take_over=True, copy_from="s3://landing", **options).connect()
    for schema in fed.SCHEMAS:
        db.execute(f"SET search_path = {schema}")
        for name in [*fed.WAYS, "raced", "emptied"]:
            if name in ("reloaded", "emptied"):
                db.execute(renamed.LOAD.format(name))
            else:
                assert sqlstate(db, renamed.LOAD.format(name)) == "55000", name
            assert rows(db, name) == [(1,)], name
