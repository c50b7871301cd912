"""A bucket in a test cluster's stand-in store."""

from xml.etree import ElementTree

from tests.support.s3 import delete_object, signed_request


class Bucket:
    def __init__(self, cluster, name):
        self.name = name
        self.endpoint = f"http://{cluster.node('store').address}"
        self.keys_file = cluster.dir / "secrets" / "store-keys"
        self.credentials = dict(line.split("=", 1) for line in self.keys_file.read_text().splitlines())

    def request(self, method, key, **options):
        return signed_request(method, self.endpoint, f"/{self.name}/{key}", self.credentials, **options)

    def list(self, prefix):
        """Up to 1,000 keys."""
        listing = ElementTree.fromstring(self.request("GET", "", parameters={"list-type": "2", "prefix": prefix}))
        return [key.text for key in listing.findall(".//{*}Key")]

    def delete(self, key):
        delete_object(self.endpoint, f"/{self.name}/{key}", self.credentials)

    def contents(self, prefix):
        return {key: self.request("GET", key) for key in self.list(prefix)}

    def cluster_options(self, prefix):
        """For another cluster, with its database here."""
        return {"env": self.credentials, "store": f"s3://{self.name}/{prefix}", "store_endpoint": self.endpoint}


def is_stored(cluster, key):
    """Whether the database has the object that sys.files names so."""
    return any(stored.endswith(key) for stored in Bucket(cluster, "varve").list(""))
