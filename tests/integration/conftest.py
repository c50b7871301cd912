import pytest

from tests.support.loads import Loads


@pytest.fixture
def loads(cluster, tmp_path):
    return Loads(cluster, tmp_path)
