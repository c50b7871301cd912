import pytest

from tests.support.summaries import CHECK_EACH_STEP


@pytest.fixture(scope="module", autouse=True)
def checked_steps():
    """Each step of a summary compares its state with a fresh build, and a difference fails the cluster's test."""
    with pytest.MonkeyPatch.context() as patch:
        for name, value in CHECK_EACH_STEP.items():
            patch.setenv(name, value)
        yield
