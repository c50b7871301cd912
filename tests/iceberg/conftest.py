import pytest
from pyiceberg.catalog.memory import InMemoryCatalog

from tests.conftest import reported
from tests.iceberg.lake import PROPERTIES, Lake
from tests.support.bucket import Bucket
from tests.support.cluster import Cluster


@pytest.fixture(scope="session")
def cluster():
    folders = {"copy_from": "s3://lake/in,s3://lake/out,s3://varve,s3://second", "copy_to": "s3://lake/out"}
    with reported(Cluster(workers=3, **folders)) as shared:
        shared.up()
        shared.sql("CREATE USER ada PASSWORD 'l0velace'; GRANT READ, WRITE ON SCHEMA public TO ada")
        shared.sql("GRANT ALL ON LOCATION 's3://lake', 's3://varve', 's3://second' TO ada")
        Lake.bucket = Bucket(shared, "lake")
        yield shared


@pytest.fixture
def db(cluster):
    """An ordinary user's session, in which the names t and u are free."""
    cluster.sql("DROP TABLE IF EXISTS t; DROP TABLE IF EXISTS u")
    with cluster.connect(user="ada", password="l0velace") as session:
        yield session


@pytest.fixture(scope="session")
def catalog(cluster):
    tables = InMemoryCatalog("lake", warehouse="s3://lake/in", **PROPERTIES)
    tables.create_namespace("shop")
    return tables
