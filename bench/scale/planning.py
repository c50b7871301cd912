"""How long common statements take to plan over the synthetic files. EXPLAIN reads none of them."""

import re
import time

from bench.scale.users import spread
from tools.local_cluster import Cluster

REPEATS = 5
STORES = ", ".join(str(store) for store in range(0, 9_900, 33))
STATEMENTS = {
    "a month through a calendar": "SELECT sum(cents) FROM sales JOIN calendar USING (day) WHERE month = 201311",
    "the same by its dates": "SELECT sum(cents) FROM sales WHERE day BETWEEN '2013-11-01' AND '2013-11-30'",
    "LIMIT 10": "SELECT * FROM sales LIMIT 10",
    "count(*)": "SELECT count(*) FROM sales",
    "max(day)": "SELECT max(day) FROM sales",
    "year(day) = 2000": "SELECT sum(cents) FROM sales WHERE year(day) = 2000",
    "year(day) = 2014": "SELECT sum(cents) FROM sales WHERE year(day) = 2014",
    "300 stores": f"SELECT sum(cents) FROM sales WHERE store IN ({STORES})",
}


def measure(cluster: Cluster) -> None:
    cluster.sql("""CREATE TABLE IF NOT EXISTS calendar AS
        SELECT DATE '2000-01-01' + i::INT AS day, year(day) * 100 + month(day) AS month FROM range(10000) r(i)""")
    with cluster.connect() as db:
        for name, statement in STATEMENTS.items():
            millis = []
            for _ in range(REPEATS):
                start = time.monotonic()
                plan = db.execute(f"EXPLAIN {statement}".encode()).fetchall()
                millis.append(1000 * (time.monotonic() - start))
            print(f"  planning {name}:", spread(millis), *re.findall(r"\d+ of \d+ files", str(plan)))
