"""The upgrade's steps in CHANGELOG.md mend what steps.py saved with 6e2826f6."""

from tests.stored_formats.steps import PRIVILEGED, REPEATED, TOTALS
from tests.stored_formats.test_stored_scopes import open_sample
from tests.support.sessions import rows

CLUSTER_OPTIONS = {"workers": 1}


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
