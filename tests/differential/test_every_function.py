"""Each function, aggregate, operator and cast of PostgreSQL gives its answer here too, or a clear error."""

import psycopg
import pytest

from tests.differential.as_written.every_function import ZONES, Samples

CALLS = 8
# Most of the rest are internal to PostgreSQL, or take bytea.
LEAST_ANSWERED_SHARE = 0.75


@pytest.mark.parametrize("seed", range(len(ZONES)), ids=ZONES)
def test_no_silent_difference(cluster, postgres_dsn, seed):
    with psycopg.connect(postgres_dsn, autocommit=True) as postgres, cluster.connect() as varve:
        samples = Samples(varve, postgres, seed)
        findings = [samples.compare(each, CALLS) for each in samples.signatures]
    wrong = [call for found in findings for call in found.wrong]
    assert not wrong, "\n".join(wrong)
    answered = [len(found.refused) < found.accepted for found in findings if found.accepted]
    print(f"{sum(answered)} of {len(answered)} signatures are answered")
    assert sum(answered) >= LEAST_ANSWERED_SHARE * len(answered) > 500
