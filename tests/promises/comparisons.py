"""Each comparison of two versions twice: as SQL, and as its answer over the model."""

from tests.promises.arrays import total
from tests.promises.model import Table

COMPARED = ("day", "store", "amount")  # Many rows are equal in these.
SIGN = "CASE _change WHEN 'insert' THEN 1 ELSE -1 END"


def surplus_sql(left, right, k):
    sides = (f"SELECT {', '.join(COMPARED)} FROM {side} WHERE store < {k}" for side in (left, right))
    return f"SELECT count(*), sum(day * store), sum(amount) FROM ({' EXCEPT ALL '.join(sides)})"


def net_changes_sql(table, older, newer):
    sums = ", ".join(f"coalesce(sum({SIGN} * {x}), 0)" for x in ("1", "id", "id % 97 * amount", "id % 89 * store"))
    return f"SELECT {sums} FROM table_changes('{table}', {older}, {newer})"


def expected(how, older, newer, k):
    if how == "net changes":
        sums = [(len(t), t.id.sum(), (t.id % 97 * t.amount).sum(), (t.id % 89 * t.store).sum()) for t in (older, newer)]
        return [[int(after - before) for before, after in zip(*sums, strict=True)]]
    older, newer = (Table({name: vars(t)[name][t.store < k] for name in COMPARED}) for t in (older, newer))
    rows = older.surplus(newer) if how == "removed" else newer.surplus(older)
    return [[len(rows), total(rows.day * rows.store), total(rows.amount)]]
