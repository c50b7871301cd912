"""The steps in docs/upgrading.md mend what steps.py saved with 6e2826f6."""

import re
import subprocess
from pathlib import Path

import psycopg
import pytest

from tests.stored_formats.padded import INSERT
from tests.stored_formats.steps import PRIVILEGED, REPEATED, TOTALS
from tests.stored_formats.test_stored_scopes import open_sample
from tests.support.sessions import rows

CLUSTER_OPTIONS = {"workers": 1}
GUIDE = Path(__file__).parents[2] / "docs/upgrading.md"


def test_policies_views_and_summaries_work_after_the_steps(cluster, make_cluster):
    opened = open_sample(cluster, make_cluster, "steps")
    with opened.connect() as admin, opened.connect(user="ann", password="p") as ann:
        admin.execute(f"ALTER POLICY privileged ON notes USING ({PRIVILEGED})")
        admin.execute("ALTER POLICY hidden ON plans TO trainees")
        assert rows(ann, "notes, plans") == [(1, 2)]
        admin.execute(f"CREATE OR REPLACE VIEW repeated AS {REPEATED}")
        assert rows(admin, "repeated") == [("ababab",)]
        admin.execute("DROP SUMMARY totals")
        admin.execute(f"CREATE SUMMARY totals AS {TOTALS}")
        admin.execute("OPTIMIZE sales")
        assert "Served by totals" in str(admin.execute(f"EXPLAIN {TOTALS}").fetchall())


def test_the_guides_query_names_each_view_that_fails(cluster):
    cluster.sql("CREATE TABLE shares AS SELECT 10000 - i AS parts FROM generate_series(1, 10000) i")
    cluster.sql("CREATE VIEW sound AS SELECT parts FROM shares")
    cluster.sql("CREATE VIEW fails_late AS SELECT 1 / parts AS share FROM shares")
    cluster.sql("CREATE MATERIALIZED VIEW kept AS SELECT 1 / parts AS share FROM shares")
    query = re.search(r"\\set ECHO errors.*?\\gexec", GUIDE.read_text(), re.DOTALL)[0]
    told = subprocess.run(["psql", cluster.dsn], input=query, text=True, capture_output=True, check=True).stderr
    assert sorted(re.findall(r"FROM public\.(\w+)", told)) == ["fails_late", "kept"]


def test_an_old_array_of_chars_gets_no_unequal_twin(cluster, make_cluster):
    opened = open_sample(cluster, make_cluster, "padded")
    for write in (
        INSERT,
        "INSERT INTO offers VALUES (ARRAY['EU'::char(4)])",
        "UPDATE offers SET regions = (SELECT array_agg(region) FROM shops)",
    ):
        with pytest.raises(psycopg.errors.FeatureNotSupported, match="rebuild the column"):
            opened.sql(write)
    opened.sql("CREATE OR REPLACE TABLE offers AS SELECT regions::char(4)[] FROM offers")
    opened.sql(INSERT)
    assert opened.sql("SELECT count(*), count(DISTINCT regions) FROM offers") == [(2, 1)]
