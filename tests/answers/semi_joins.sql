CREATE TABLE kept AS SELECT range % 50 AS k, range * 37 % 101 AS x FROM range(600);
CREATE TABLE other AS SELECT range % 40 AS k, 50 + range % 7 AS y FROM range(50000);

-- case: an inequality is judged for each row with the same key
SELECT count(*), sum(kept.k), sum(x) FROM kept SEMI JOIN other ON kept.k = other.k AND x > y;
--> 237 | 4667 | 17893
SELECT count(*), sum(kept.k), sum(x) FROM kept ANTI JOIN other ON kept.k = other.k AND x > y;
--> 363 | 10033 | 12073

-- case: computed keys at the ends of their type
CREATE TABLE facts AS SELECT k::BIGINT AS k FROM (VALUES (-9223372036854775808), (-9223372036854775807), (-1), (0), (NULL),
  (9223372036854775806), (9223372036854775807)) AS t(k);
SELECT k FROM facts SEMI JOIN (SELECT k FROM facts WHERE k > 0 GROUP BY k HAVING k % 2 = 1) AS side USING (k);
--> 9223372036854775807
SELECT k FROM facts SEMI JOIN (SELECT k FROM facts WHERE k < -1 GROUP BY k) AS side USING (k);
--> -9223372036854775808
--> -9223372036854775807
SELECT count(*) FROM facts SEMI JOIN (SELECT k FROM facts GROUP BY k) AS side USING (k);
--> 6
SELECT k FROM facts ANTI JOIN (SELECT k FROM facts WHERE k <> 0 OR k IS NULL GROUP BY k) AS side USING (k);
--> 0
--> NULL
SELECT facts.k FROM facts
SEMI JOIN (SELECT k FROM facts WHERE k = -1 OR k IS NULL GROUP BY k) AS side ON facts.k IS NOT DISTINCT FROM side.k;
--> -1
--> NULL
