"""What row policies cost beside the same WHERE: python -m bench.retail.policies DSN LINES.

It needs a running cluster with the retail tables, and leaves users and policies there. Each tile of a store manager or
supplier is sent with its filter by the administrator, and without it by that user. The answers must agree.
"""

import itertools
import re
import secrets
import sys
from pathlib import Path

import psycopg

from bench.retail.data import Retailer
from bench.retail.users import Portal

TILES, ROUNDS = 3000, 4  # The first round warms up.
OWN_FILTER = re.compile(r""" AND \S*(?:store|supplier)_(?:id|name)"? = (?:'\w+ )?(\d+)'?""")
OWN = "SELECT id FROM who_sees WHERE name = current_user"
CONDITIONS = {
    "store": f"store_id IN ({OWN})",
    "supplier": f"product_id IN (SELECT product_id FROM products WHERE supplier_id IN ({OWN}))",
}
COSTS = """SELECT avg(coordinator_cpu_ms), avg(worker_cpu_ms), avg((served_by IS NOT NULL)::int) FROM sys.queries
    WHERE contains(sql, %s) AND (user_name = 'varve') = %s"""


def protect(admin: psycopg.Connection, retailer: Retailer, password: str) -> None:
    statements = ["CREATE OR REPLACE TABLE who_sees (name text, id int)", "GRANT READ ON SCHEMA public TO PUBLIC"]
    for scope, count in ("store", retailer.stores), ("supplier", retailer.suppliers):
        statements += [f"CREATE ROLE IF NOT EXISTS {scope}"]
        statements += [f"INSERT INTO who_sees SELECT '{scope}' || i, i FROM generate_series(1, {count}) i"]
        for user in (f"{scope}{number + 1}" for number in range(count)):
            statements += [f"DROP USER IF EXISTS {user}; CREATE USER {user} PASSWORD '{password}'"]
            statements += [f"GRANT {scope} TO {user}"]
        for table in "sales", "returns":
            statements += [f"ALTER TABLE {table} ENABLE ROW LEVEL SECURITY; DROP POLICY IF EXISTS {scope} ON {table}"]
            statements += [f"CREATE POLICY {scope} ON {table} TO {scope} USING ({CONDITIONS[scope]})"]
    admin.execute("; ".join(statements).encode())


def answer(session: psycopg.Connection, sql: str) -> list[list[object]]:
    rows = session.execute(sql.encode(), prepare=False)
    return [[f"{cell:.9g}" if isinstance(cell, float) else cell for cell in row] for row in rows]


def main(dsn: str, lines: str) -> None:
    retailer, password = Retailer(Path(), int(float(lines)), 1), secrets.token_hex(16)
    admin = psycopg.connect(dsn, autocommit=True, options="-c result_reuse=off")
    protect(admin, retailer, password)
    sessions: dict[str, psycopg.Connection] = {}
    tiles = itertools.chain.from_iterable(Portal(retailer, 0, 1).pages("policies"))
    own_tiles = (tile for tile in tiles if tile.scope in CONDITIONS and tile.shape != "audit")
    for tag in (secrets.token_hex(4) for _ in range(ROUNDS)):
        for number, tile in enumerate(itertools.islice(own_tiles, TILES)):
            sql = tile.sql.replace(" ", f" /* {tag} {tile.scope} */ ", 1)
            if not (found := OWN_FILTER.search(sql)):
                continue
            if (user := tile.scope + found[1]) not in sessions:
                sessions[user] = psycopg.connect(admin.info.dsn, autocommit=True, user=user, password=password)
            ways = [(admin, sql), (sessions[user], OWN_FILTER.sub("", sql))]
            if answer(*ways[number % 2]) != answer(*ways[1 - number % 2]):
                sys.exit(f"{user} got another answer: {sql}")
        for scope in CONDITIONS:
            where, policy = (
                admin.execute(COSTS, [f"/* {tag} {scope} ", is_admin]).fetchall()[0] for is_admin in (True, False)
            )
            shown = "coordinator {:.2f} ms, workers {:.2f} ms, {:.0%} from derived files".format
            print(
                f"{scope}: WHERE {shown(*where)}; policy {shown(*policy)}; {sum(policy[:2]) / sum(where[:2]):.2f} times"
            )


if __name__ == "__main__":
    main(*sys.argv[1:])
