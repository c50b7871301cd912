"""What release 0.5.0 derived from a closed table, as ranked.py saved it, tells its user nothing after the upgrade."""

from tests.stored_formats.archives import FOLDER, upload
from tests.support.bucket import Bucket
from tests.support.sessions import answer
from tests.support.summaries import checked

CLUSTER_OPTIONS = {"workers": 1}
QUERY = "SELECT n FROM box.mine WHERE k = 1"


def test_the_copy_is_built_again_and_the_summary_is_gone(cluster, make_cluster):
    bucket = Bucket(cluster, "stored")
    upload(bucket, "ranked", FOLDER / "samples" / "ranked-60fdef5b.tar.xz")
    opened = make_cluster(workers=1, take_over=True, **bucket.cluster_options("ranked"))
    with opened.connect(user="eve", password="p") as eve:
        for statement in ("SELECT 1", "OPTIMIZE box.mine"):
            eve.execute(statement)
            assert len(set(answer(eve, QUERY)[:20])) > 10  # The order of the salaries has equal rows together.
            assert answer(eve, "SELECT name FROM sys.derived WHERE table_name = 'box.mine'") == [("ranked",)]
        assert checked(eve, QUERY) == {"ranked"}
