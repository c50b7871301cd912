import pytest

from tests.integration.access.bound_sessions import Sales


@pytest.fixture
def sales(cluster):
    made = Sales(cluster)
    with made.admin, made.ann:
        yield made
