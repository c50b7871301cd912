"""Known issues of functions of text."""

import pytest

CLUSTER_OPTIONS = {"workers": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="bug 311: the mark is ignored only after its letter")
def test_a_text_ends_with_what_it_equals(cluster):
    text = "('l·' COLLATE icu_noaccent)"
    assert cluster.sql(f"SELECT {text} = 'l', ends_with({text}, 'l')") == [(True, True)]
