"""A schema of its own for each test, in which a new user is meant to see only shop 1 of sales."""

import itertools

import psycopg

ENABLE = "ALTER TABLE sales ENABLE ROW LEVEL SECURITY"
PROTECT = f"""{ENABLE};
    CREATE POLICY own ON sales USING (shop IN (SELECT shop FROM access WHERE name = current_user))"""
numbers = itertools.count()


class Sales:
    def __init__(self, cluster):
        number = next(numbers)
        self.cluster, self.schema, self.name = cluster, f"sales{number}", f"ann{number}"
        self.admin = self.connect()
        self.run(f"""CREATE USER {self.name} PASSWORD 'p'; CREATE SCHEMA {self.schema};
            GRANT WRITE ON SCHEMA {self.schema} TO {self.name};
            CREATE TABLE sales AS FROM (VALUES (1, 10, 2), (2, 20, 1)) v(shop, amount, origin);
            CREATE TABLE access AS SELECT '{self.name}' AS name, 1 AS shop, 2 AS asked_for""")
        self.ann = self.connect(self.name)

    def connect(self, user=None):
        login = {"user": user, "password": "p"} if user else {}
        return self.cluster.connect(options=f"-c search_path={self.schema}", **login)

    def run(self, script):
        """As the administrator. A bar parts transactions, and {0} is the user's name."""
        for transaction in script.replace("{0}", self.name).split(" | "):
            self.admin.execute(transaction)

    def past(self):
        """The table as it is now, for a later read."""
        return f"sales AT (VERSION => {self.admin.info.parameter_status('varve.version')})"

    def amounts(self, source="sales"):
        return outcome(self.ann, f"SELECT amount FROM {source} ORDER BY 1")


def outcome(session, statement):
    """The first column, or the error's SQLSTATE."""
    try:
        cursor = session.execute(statement)
        return [row[0] for row in cursor] if cursor.description else None
    except psycopg.Error as error:
        return error.sqlstate
