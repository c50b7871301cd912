"""The model of the design still agrees with plain rows, and still shows what each of its rules is for."""

import pytest

from tests.design.states_model import MISTAKES, Database, first_breach


def test_states_give_the_answers_of_the_rows():
    for seed in range(10):
        assert Database(seed).play()["answers"] > 0


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_missing_rule_shows(mistake):
    assert first_breach(mistake, histories=200) is not None
