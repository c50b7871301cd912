"""The histories that release 0.4.0 stored, as histories.py saved them, get the answers that that release gave."""

import contextlib
import functools
import json

import pytest

from tests.stored_formats import histories
from tests.stored_formats.archives import FOLDER

CLUSTER_OPTIONS = {"workers": 1}
CASES = [(sample, history) for sample, own in histories.SAMPLES.items() for history in own]

# Where a later release's rule answers otherwise on purpose, this has the new answers, by history and question.
# docs/upgrading/ must name that rule. The record itself never changes.
CHANGED = {
    # The staged table is of one family with the protected table that it replaced, which binds her by a policy.
    "opened": {"user reads staged after step 3": "42501"},
    # That release did not note whether a restore was a table's last write, so the object that it undid needs RELOAD.
    "load_undone": {"admin loads b": "55000", "admin reads what is loaded": "[(2, 3, 400)]"},
}


@pytest.fixture(scope="module")
def stored(cluster):
    """stored(sample) gives its database and its record. Each is opened only once."""
    with contextlib.ExitStack() as stack:

        @functools.cache
        def open_sample(sample):
            archive = FOLDER / "samples" / f"{sample}-24e0f495.tar.xz"
            record = json.loads(histories.record_of(archive).read_text())
            return stack.enter_context(histories.opened(cluster, archive)), record

        yield open_sample


@pytest.mark.parametrize("place", histories.PLACES)
@pytest.mark.parametrize(("sample", "history"), CASES)
def test_a_history_gets_the_answers_of_its_release(stored, sample, history, place):
    opened, record = stored(sample)
    recorded = record[f"{place}_{history}"]
    expected = recorded["answers"] | CHANGED.get(history, {})
    assert histories.answers(opened, f"{place}_{history}", recorded["versions"]) == expected
