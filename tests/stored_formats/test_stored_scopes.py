"""The views and the policy that scopes.py saved with 6e2826f6 keep the meaning that they had then."""

from tests.stored_formats.archives import FOLDER, upload
from tests.support.bucket import Bucket
from tests.support.sessions import rows

CLUSTER_OPTIONS = {"workers": 1}


def open_sample(cluster, make_cluster, name, commit="6e2826f6"):
    bucket = Bucket(cluster, name)
    upload(bucket, name, FOLDER / "samples" / f"{name}-{commit}.tar.xz")
    return make_cluster(workers=1, take_over=True, old_replicas_stopped=True, **bucket.cluster_options(name))


def test_a_stored_name_keeps_its_scope(cluster, make_cluster):
    opened = open_sample(cluster, make_cluster, "scopes")
    with opened.connect() as admin, opened.connect(user="ann", password="p") as ann:
        assert rows(admin, "of_ann") == rows(ann, "sales") == [(2,)]


def test_a_stored_spelling_keeps_its_meaning(cluster, make_cluster):
    with open_sample(cluster, make_cluster, "spellings").connect() as admin:
        assert rows(admin, "spelled") == [("true", f"{5:032b}")]


def test_a_stored_null_beside_a_time_keeps_its_type(cluster, make_cluster):
    with open_sample(cluster, make_cluster, "nulls", "24e0f495").connect() as admin:
        assert admin.execute("SELECT is_recent, day::text FROM recent").fetchall() == [(None, "2026-01-01")]
        admin.execute("CREATE VIEW newer AS SELECT coalesce(day - NULL, 7) FROM recent")
        assert rows(admin, "newer") == [(7,)]
