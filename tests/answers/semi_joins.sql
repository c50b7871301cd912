CREATE TABLE kept AS SELECT range % 50 AS k, range * 37 % 101 AS x FROM range(600);
CREATE TABLE other AS SELECT range % 40 AS k, 50 + range % 7 AS y FROM range(50000);

-- case: an inequality is judged for each row with the same key
SELECT count(*), sum(kept.k), sum(x) FROM kept SEMI JOIN other ON kept.k = other.k AND x > y;
--> 237 | 4667 | 17893
SELECT count(*), sum(kept.k), sum(x) FROM kept ANTI JOIN other ON kept.k = other.k AND x > y;
--> 363 | 10033 | 12073
