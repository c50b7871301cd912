"""The histories that release 0.4.0 stored, as histories.py saved them, get the answers that that release gave."""

import json

import pytest

from tests.stored_formats import histories
from tests.stored_formats.archives import FOLDER

CLUSTER_OPTIONS = {"workers": 1}
CASES = [(sample, history) for sample, own in histories.SAMPLES.items() for history in own]

# Where a later release's rule answers otherwise on purpose, this has the new answers, by history and question.
# CHANGELOG.md must name that rule. The record itself never changes.
CHANGED = {}


@pytest.fixture(scope="module")
def stored(cluster, request):
    archive = FOLDER / "samples" / f"{request.param}-24e0f495.tar.xz"
    with histories.opened(cluster, archive) as opened:
        yield opened, json.loads(histories.record_of(archive).read_text())


@pytest.mark.parametrize("place", histories.PLACES)
@pytest.mark.parametrize(("stored", "history"), CASES, indirect=["stored"])
def test_a_history_gets_the_answers_of_its_release(stored, history, place):
    opened, record = stored
    recorded = record[f"{place}_{history}"]
    expected = recorded["answers"] | CHANGED.get(history, {})
    assert histories.answers(opened, f"{place}_{history}", recorded["versions"]) == expected
