#pragma once

#include <array>

// Tables and queries on which distributed execution must agree with plain DuckDB. Each query has one right answer, as a
// set of rows; a query with LIMIT orders them fully.
namespace varve::testing {

// `facts` is clustered by `id`, has every awkward value, and has keys that `shops` and `items` lack or repeat.
inline constexpr const char* kCreateTables = R"(
  CREATE MACRO pick(i, salt, n) AS (hash(i * 31 + salt) % n)::INTEGER;
  CREATE MACRO sometimes(i, salt, x) AS CASE WHEN pick(i, salt, 9) > 0 THEN x END;
  CREATE TABLE facts AS SELECT
    i AS id,
    DATE '2024-01-01' + (i // 300)::INTEGER AS day,
    TIMESTAMPTZ '2024-01-01 00:00:00+00' + to_minutes(i * 7) AS moment,
    sometimes(i, 1, pick(i, 2, 44)) AS shop,
    pick(i, 3, 3200) AS item,
    sometimes(i, 4, pick(i, 5, 4000) * 25::BIGINT - 50000) AS buyer,
    hash(i % 700)::HUGEINT::DECIMAL(38, 0) AS huge,
    (hash(i % 900) >> 1)::BIGINT AS wide,
    sometimes(i, 6, pick(i, 7, 10)::SMALLINT) AS units,
    sometimes(i, 8, (pick(i, 9, 20000) / 100 - 20)::DECIMAL(12, 2)) AS price,
    sometimes(i, 10, pick(i, 11, 64) / 8) AS weight,
    ['NaN', 'inf', '-inf', '0', '-0', NULL, '1.5']::DOUBLE[] AS oddities,
    oddities[pick(i, 12, 7) + 1] AS odd,
    ['web', 'Web', 'shop', NULL, 'téléphone, a long name'][pick(i, 13, 5) + 1] AS channel,
    sometimes(i, 14, 'a note that is not short ' || pick(i, 15, 5000)) AS note,
    sometimes(i, 16, pick(i, 17, 2) = 0) AS flag,
    sometimes(i, 18, range(pick(i, 19, 4))) AS tags,
    sometimes(i, 20, {'x': sometimes(i, 21, pick(i, 22, 5)), 'y': 'y' || pick(i, 23, 3)}) AS point,
    NULL::INTEGER AS absent
  FROM range(12000) t(i);
  ALTER TABLE facts DROP oddities;
  CREATE TABLE shops AS SELECT nullif(i, 45)::INTEGER AS shop, sometimes(i, 1, 'region ' || i % 4) AS region,
    DATE '2024-01-01' + i::INTEGER AS opened FROM range(3, 50) t(i);
  CREATE TABLE items AS SELECT i::INTEGER AS item, 'kind ' || i % 7 AS kind, pick(i, 1, 50) AS maker,
    (pick(i, 2, 9000) / 100)::DECIMAL(9, 2) AS cost FROM range(3000) t(i);
  CREATE TABLE twins AS SELECT (i // 2)::INTEGER AS shop, i AS twin FROM range(20) t(i);
  CREATE TABLE nothing AS FROM shops LIMIT 0;
)";

// Late joins, shortlists and sets in blocks.
inline constexpr auto kManyGroups = std::to_array<const char*>({
    "SELECT item, kind, sum(price), count(*) FROM facts JOIN items USING (item) GROUP BY ALL ORDER BY 3 DESC, 1 LIMIT "
    "7",
    "SELECT i.item, kind, avg(price) FROM facts f LEFT JOIN items i ON f.item = i.item GROUP BY ALL",
    "SELECT f.item, coalesce(kind, '?'), min(note) FROM facts f LEFT JOIN items i ON f.item = i.item GROUP BY ALL",
    "SELECT cost, kind, sum(units), stddev(price) FROM facts JOIN items USING (item) WHERE maker < 30 GROUP BY ALL",
    "SELECT shop, twin // 3, sum(price), count(DISTINCT buyer), max(note) FROM facts JOIN twins USING (shop) GROUP BY "
    "ALL",
    "SELECT twin // 2, channel, count(*), median(id) FROM facts LEFT JOIN twins USING (shop) GROUP BY ALL",
    "SELECT item, kind, shop, region, count(*) FROM facts JOIN items USING (item) JOIN shops USING (shop) GROUP BY ALL",
    "SELECT item, region, sum(price) FROM facts JOIN items USING (item) LEFT JOIN shops ON maker = shops.shop GROUP BY "
    "ALL",
    "SELECT item, kind, sum(price * cost) FROM facts JOIN items USING (item) GROUP BY ALL",
    "SELECT item, kind, sum(1000 // (3000 - item)), sum((2999 - item)::UINTEGER) FROM facts JOIN items USING (item) "
    "GROUP BY ALL",
    "SELECT item, kind || channel, count(*) FROM facts JOIN items USING (item) WHERE price > cost GROUP BY ALL",
    "SELECT item, kind FROM facts JOIN items USING (item) GROUP BY ALL HAVING sum(price) > 500 AND count(*) > 5",
    "SELECT item, sum(price) FROM facts GROUP BY 1 ORDER BY 2 NULLS FIRST, 1 LIMIT 20 OFFSET 70",
    "SELECT item, sum(price) FROM facts GROUP BY 1 ORDER BY 2 DESC NULLS FIRST, 1 LIMIT 90",
    "SELECT item, count(*) FROM facts GROUP BY 1 ORDER BY 2, 1 DESC LIMIT 5",
    "SELECT item, max(odd) + 0 FROM facts GROUP BY 1 ORDER BY max(odd) DESC, 1 LIMIT 5",
    "SELECT item, sum(huge) FROM facts GROUP BY 1 ORDER BY 2, 1 LIMIT 5",
    "SELECT buyer, sum(wide) FROM facts GROUP BY 1 HAVING count(*) = 1 ORDER BY 2 DESC, 1 LIMIT 5",
    "SELECT buyer FROM facts GROUP BY 1 HAVING buyer % 2 = 0 OR count(*) = 1 ORDER BY count(*) DESC, 1 LIMIT 5",
    "SELECT note FROM facts GROUP BY 1 HAVING count(units) > 0 ORDER BY sum(price) / count(units), 1 LIMIT 5",
    "SELECT note, wide, buyer, huge, flag, day, count(*) FROM facts GROUP BY ALL",
    "SELECT odd + 0, channel COLLATE nocase = 'web', count(DISTINCT odd), count(tags) FROM facts GROUP BY ALL",
    "SELECT channel, count(DISTINCT buyer), count(DISTINCT buyer) FILTER (flag), avg(price), min(note) FROM facts "
    "GROUP BY 1",
    "SELECT count(DISTINCT buyer), count(*), max(note) FROM facts WHERE id % 13 > 20",
    "SELECT region, count(DISTINCT (buyer, flag)) FILTER (units > 2) FROM facts LEFT JOIN shops USING (shop) GROUP BY "
    "1",
    "SELECT item, sum(DISTINCT units), count(DISTINCT channel) FILTER (flag), count(DISTINCT point) FROM facts GROUP "
    "BY 1",
    "SELECT item, avg(DISTINCT units) FILTER (flag), count(DISTINCT channel), min(DISTINCT note) FROM facts GROUP BY 1",
});

inline constexpr auto kScans = std::to_array<const char*>({
    "FROM facts",
    "FROM nothing",
    "SELECT 1 FROM facts",
    "SELECT id, tags, point FROM facts WHERE id % 97 = 0",
    "SELECT id FROM facts WHERE day BETWEEN '2024-01-10' AND '2024-01-12' AND price > 100",
    "SELECT id FROM facts WHERE odd = 'NaN' OR odd < 0",
    "SELECT id FROM facts WHERE odd > 1",
    "SELECT id FROM facts WHERE units < 8 AND shop < 40 AND weight < 7",
    "SELECT id FROM facts WHERE point.x = 3 AND point.y > 'y0'",
    "SELECT id FROM facts WHERE note LIKE '%12_' AND channel IS NOT NULL",
    "SELECT id FROM facts WHERE shop IN (1, 5, 9, 13, 17, 21, 25, 40)",
    "SELECT id FROM facts WHERE shop + 1 NOT IN (1, 5, 9, 13, 17, 21, 25, 40)",
    "SELECT id, shop IN (1, 5, 9, 13, 17, 21, 25, NULL) FROM facts",
    "SELECT id FROM facts WHERE id < 0",
    "SELECT id, unnest(tags) FROM facts",
    "SELECT id, t FROM facts, unnest(tags) u(t) WHERE id < 3000",
    "SELECT id, r FROM facts, range(units) u(r) WHERE id < 500",
    "SELECT list_transform(tags, x -> x + units), list_sum(tags), list_sort(tags, 'DESC') FROM facts",
    "SELECT strftime(day, '%Y/%m'), regexp_extract(note, '[0-9]+'), try_cast(note[-2:] AS INT), md5(channel) FROM "
    "facts",
    "SELECT map([1], [channel]), [units, shop]::INT[2], union_value(n := id), channel::ENUM('web', 'Web', 'shop', "
    "'téléphone, a long name'), NULL, moment - TIMESTAMPTZ '2024-02-01', wide::BIGNUM, units::BIT FROM facts",
    "SELECT id, to_json(point), to_json(point)->>'y', round(price, 1), price * units FROM facts",
    "SELECT id, try(note[-3:]::INT) FROM facts",
    "SELECT id FROM facts WHERE channel COLLATE NOCASE = 'WEB'",
    "SELECT id, alias(id), typeof(price), length(stats(units)) > 0 FROM facts",
});

inline constexpr auto kAggregates = std::to_array<const char*>({
    "SELECT count(*) FROM facts",
    "SELECT count(*), count(shop), sum(shop), min(region), avg(shop), count(DISTINCT shop), first(region) FROM nothing",
    "SELECT count(*), sum(price), min(note), count(DISTINCT buyer), count(DISTINCT note) FROM facts WHERE id % 2 = 3",
    "SELECT shop, count(*) FROM facts WHERE id % 2 = 3 GROUP BY 1",
    "SELECT sum(units), sum(price), sum(wide), sum(huge), sum(weight), sum(odd), sum(flag), sum(absent) FROM facts",
    "SELECT shop, avg(units), avg(price), avg(wide), avg(weight), avg(odd), avg(absent), avg(day) FROM facts GROUP BY "
    "1",
    "SELECT day, min(COLUMNS(*)), max(COLUMNS(*)) FROM facts GROUP BY day",
    "SELECT min(COLUMNS(*)), max(COLUMNS(*)), count(COLUMNS(*)) FROM facts",
    "SELECT odd, flag, count(*), count(note), count_if(units > 3) FROM facts GROUP BY ALL",
    "SELECT point, tags, count(*) FROM facts GROUP BY ALL",
    "SELECT id, note, sum(price) FROM facts GROUP BY ALL",
    "SELECT shop FROM facts GROUP BY shop",
    "SELECT 1 FROM facts GROUP BY ()",
    "SELECT shop, bool_and(flag), bool_or(flag), bit_and(item), bit_or(item), bit_xor(wide) FROM facts GROUP BY 1",
    "SELECT shop, stddev(price), var_pop(units), sem(weight), corr(price, units), covar_samp(price, weight), "
    "skewness(weight), kurtosis(weight), kurtosis_pop(weight), fsum(weight), favg(weight) FROM facts GROUP BY 1",
    "SELECT units, regr_avgx(price, item), regr_avgy(price, item), regr_count(price, item), regr_r2(price, item), "
    "regr_intercept(price, item), regr_slope(price, item), regr_sxx(price, item), regr_sxy(price, item), "
    "regr_syy(price, item) FROM facts GROUP BY 1",
    "SELECT item, product(weight), corr(price, weight), stddev(weight) FILTER (flag) FROM facts GROUP BY 1",
    "SELECT shop, approx_count_distinct(note), approx_count_distinct(item) FROM facts GROUP BY 1",
    "SELECT shop, arg_min(price, id), arg_max(day, id), arg_max_null(price, id) FROM facts GROUP BY 1",
    "SELECT shop, arg_min(note, id), first(note ORDER BY id), last(price ORDER BY id), min(id, 3) FROM facts GROUP BY "
    "1",
    "SELECT shop, first(shop::TEXT), any_value(shop::TEXT) FILTER (id % 50 = 0), last(shop + 1), "
    "first(shop * 2) FILTER (id % 50 = 0) FROM facts GROUP BY 1",
    "SELECT first(note), first(price) FROM facts WHERE id % 100000 = 7001",
    "SELECT shop, first(note) FILTER (id = 7001) FROM facts GROUP BY 1",
    "SELECT shop, sum(price) FILTER (flag), count(*) FILTER (units > 8), min(note) FILTER (id % 99 = 0) FROM facts "
    "GROUP BY 1",
    "SELECT sum(price) FILTER (flag), count(*) FILTER (id < 0), max(note) FILTER (id = 7001) FROM facts",
    "SELECT channel, count(DISTINCT buyer) FROM facts GROUP BY 1",
    "SELECT item, count(DISTINCT buyer), count(DISTINCT units) FROM facts GROUP BY 1",
    "SELECT count(DISTINCT COLUMNS(*)) FROM facts",
    "SELECT shop, count(DISTINCT buyer) FILTER (flag), count(DISTINCT note) FILTER (units > 4), sum(price), "
    "count(DISTINCT wide), sum(DISTINCT units), avg(DISTINCT price), count(*) FROM facts GROUP BY 1",
    "SELECT count(DISTINCT 1), count(DISTINCT (shop, units)), count(DISTINCT item + 1) FROM facts",
    "SELECT shop, count(DISTINCT shop), sum(DISTINCT shop) FROM facts GROUP BY 1",
    "SELECT shop, string_agg(DISTINCT channel, '|' ORDER BY channel), list(DISTINCT units ORDER BY units), count(*) "
    "FROM facts GROUP BY 1",
    "SELECT shop, median(price), quantile_disc(units, [0.1, 0.9]), list(id ORDER BY id), sum(units) FROM facts GROUP "
    "BY 1",
    "SELECT histogram(units), entropy(shop), mad(price), bitstring_agg(shop) FROM facts",
    "SELECT channel, units, grouping(channel, units), count(*), sum(price), max(note), count(DISTINCT buyer), "
    "count(DISTINCT note) FROM facts GROUP BY CUBE (channel, units)",
    "SELECT shop, day, count(*) FROM facts GROUP BY GROUPING SETS ((shop), (day), (shop), ())",
    "SELECT shop, count(*), sum(price), count(DISTINCT buyer) FROM facts WHERE id % 2 = 3 GROUP BY ROLLUP (shop)",
    "SELECT count(*) FROM facts GROUP BY GROUPING SETS ((), ())",
    "SELECT lower(c), n FROM (SELECT channel COLLATE NOCASE c, count(*) n FROM facts GROUP BY 1)",
    "SELECT lower(min(channel COLLATE NOCASE)), count(DISTINCT channel COLLATE NOCASE) FROM facts",
    "SELECT date_trunc('week', moment), hour(moment), sum(price + 1) FROM facts GROUP BY ALL HAVING count(*) > 5",
    "SELECT n, count(*) FROM (SELECT buyer, count(*) n FROM facts GROUP BY 1) GROUP BY 1",
    "SELECT t, count(*), count(DISTINCT buyer) FROM (SELECT unnest(tags) t, buyer FROM facts) GROUP BY 1",
    "PIVOT facts ON units IN (1, 2, 3) USING sum(price) GROUP BY shop",
});

inline constexpr auto kReducers = std::to_array<const char*>({
    "SELECT DISTINCT shop, channel, odd FROM facts",
    "SELECT DISTINCT tags, point FROM facts",
    "SELECT lower(c) FROM (SELECT DISTINCT channel COLLATE NOCASE c FROM facts)",
    "SELECT DISTINCT ON (shop) shop, id, note, tags FROM facts ORDER BY shop, price DESC, id",
    "FROM facts ORDER BY price DESC, id LIMIT 7",
    "SELECT id FROM facts ORDER BY id DESC LIMIT 5 OFFSET 1200",
    "SELECT id FROM facts ORDER BY odd DESC NULLS FIRST, channel COLLATE NOCASE, id LIMIT 3000",
    "SELECT note FROM facts ORDER BY note LIMIT 10",
    "SELECT id FROM facts ORDER BY id LIMIT 9000 OFFSET 5",
    "SELECT id FROM facts ORDER BY id LIMIT 1%",
    "SELECT id FROM facts ORDER BY id LIMIT (SELECT count(*) FROM shops)",
    "SELECT count(*), count(DISTINCT id) FROM (FROM facts LIMIT 2500 OFFSET 9000)",
    "SELECT count(*) FROM (FROM facts LIMIT 100 OFFSET 11950)",
    "SELECT count(*) FROM (FROM facts OFFSET 100)",
    "SELECT count(*) FROM (SELECT DISTINCT item FROM facts LIMIT 10)",
    "SELECT count(*), count(DISTINCT id) FROM facts USING SAMPLE 100 ROWS",
    "SELECT count(*) BETWEEN 5000 AND 7000 FROM facts USING SAMPLE 50% (bernoulli)",
    "SELECT count(*) FROM facts USING SAMPLE 100% (system)",
});

inline constexpr auto kJoins = std::to_array<const char*>({
    "SELECT region, kind, sum(price - cost), count(DISTINCT buyer) FROM facts JOIN shops USING (shop) JOIN items USING "
    "(item) WHERE region <> 'region 1' AND day > '2024-01-20' GROUP BY ALL",
    "SELECT id, kind FROM facts JOIN items USING (item) WHERE id = 77",
    "SELECT id, kind, region FROM items JOIN facts USING (item) JOIN shops USING (shop) WHERE wide % 900 = 5 AND id < "
    "40",
    "SELECT id, twin FROM facts JOIN twins USING (shop)",
    "SELECT count(*), min(note) FROM facts JOIN shops USING (shop) WHERE region LIKE '%none%'",
    "SELECT id, region FROM facts LEFT JOIN shops USING (shop)",
    "SELECT id, region FROM facts LEFT JOIN nothing USING (shop)",
    "SELECT id, s.shop FROM facts f LEFT JOIN (FROM shops WHERE region LIKE '%none%') s USING (shop)",
    "SELECT id, kind FROM (FROM facts WHERE units = 3 AND shop = 5) LEFT JOIN items USING (item)",
    "SELECT id, s.shop FROM facts RIGHT JOIN shops s USING (shop)",
    "SELECT id, s.shop, f.shop FROM facts f FULL JOIN shops s USING (shop)",
    "SELECT s.shop, count(id), count(DISTINCT buyer) FROM shops s LEFT JOIN facts USING (shop) GROUP BY 1",
    "SELECT id FROM facts SEMI JOIN twins USING (shop)",
    "SELECT id FROM facts ANTI JOIN shops USING (shop)",
    "SELECT id FROM (FROM facts WHERE units = 3 AND shop = 5) SEMI JOIN items USING (item)",
    "SELECT id FROM (FROM facts WHERE units = 3 AND shop = 5) ANTI JOIN items USING (item)",
    "FROM shops SEMI JOIN facts USING (shop)",
    "FROM shops ANTI JOIN facts USING (shop)",
    "SELECT id, shop IN (SELECT shop FROM shops), shop NOT IN (SELECT shop FROM twins), shop IN (SELECT shop FROM "
    "nothing) FROM facts",
    "SELECT shop, shop IN (SELECT shop FROM facts) FROM shops",
    "SELECT id, units > ALL (SELECT shop FROM twins WHERE twin < 9) FROM facts",
    "SELECT id, region FROM facts f JOIN shops s ON f.shop IS NOT DISTINCT FROM s.shop",
    "SELECT id, region FROM facts f JOIN shops s ON f.shop = s.shop AND f.day > s.opened",
    "SELECT id, twin FROM facts f LEFT JOIN twins t ON f.shop = t.shop AND f.units + t.twin > 9",
    "SELECT twin, count(*) FROM facts f JOIN twins t ON f.units < t.shop GROUP BY 1",
    "SELECT s.shop, count(*) FROM facts f LEFT JOIN shops s ON f.day BETWEEN s.opened AND s.opened + 2 GROUP BY 1",
    "SELECT count(*), sum(cost) FROM facts f JOIN items i ON f.item > i.item AND f.item < i.item + 3",
    "SELECT twin, count(*) FROM facts f LEFT JOIN twins t ON f.shop = t.shop OR f.units = t.twin GROUP BY 1",
    "SELECT count(*) FROM facts f JOIN twins t ON f.shop <> t.shop",
    "SELECT twin, sum(price) FROM twins, facts GROUP BY 1",
    "SELECT count(*), sum(a.id - b.id) FROM facts a JOIN facts b USING (buyer, shop)",
    "SELECT count(*) FROM facts a JOIN (SELECT DISTINCT odd FROM facts) b USING (odd)",
    "SELECT id, n FROM facts JOIN (SELECT maker AS shop, count(*) n FROM items GROUP BY 1) USING (shop)",
    "SELECT id, name FROM facts JOIN (VALUES (1, 'one'), (2, 'two'), (NULL, 'none')) v(units, name) USING (units)",
    "SELECT r, count(id) FROM range(12) t(r) JOIN facts ON r = units GROUP BY 1",
    "SELECT id FROM facts JOIN (SELECT shop FROM twins UNION ALL SELECT maker FROM items WHERE item < 9) USING (shop)",
    "SELECT id, s.shop FROM facts ASOF JOIN shops s ON day >= opened",
    "SELECT count(*), count(region) FROM facts POSITIONAL JOIN shops",
    "SELECT id FROM facts f JOIN (VALUES ('WEB')) v(c) ON f.channel COLLATE NOCASE = v.c",
});

inline constexpr auto kSubqueries = std::to_array<const char*>({
    "SELECT count(*) FROM facts WHERE price > (SELECT avg(price) FROM facts)",
    "SELECT id FROM facts WHERE day >= (SELECT max(day) - 2 FROM facts) AND shop = (SELECT min(shop) FROM shops)",
    "SELECT id FROM facts WHERE shop = (SELECT shop FROM shops WHERE opened = '2024-01-09')",
    "SELECT id, (SELECT shop FROM nothing) FROM facts",
    "SELECT id FROM facts WHERE shop IN (SELECT shop FROM facts GROUP BY 1 ORDER BY sum(price) DESC, shop LIMIT 3)",
    "SELECT id FROM facts JOIN (SELECT shop, median(price) m FROM facts GROUP BY 1) USING (shop) WHERE price > m",
    "SELECT count(*) FROM facts WHERE price > (SELECT avg(price) FROM facts WHERE units > (SELECT avg(units) FROM "
    "facts))",
    "SELECT id FROM facts f WHERE price > (SELECT 2 * avg(price) FROM facts g WHERE g.item = f.item)",
    "SELECT id, (SELECT region FROM shops s WHERE s.shop = f.shop) FROM facts f",
    "SELECT id FROM facts f WHERE EXISTS (FROM facts g WHERE g.buyer = f.buyer AND g.id > f.id)",
    "SELECT id FROM facts f WHERE NOT EXISTS (FROM twins t WHERE t.shop = f.shop)",
    "SELECT id, units IN (SELECT twin FROM twins t WHERE t.shop = f.shop) FROM facts f",
    "SELECT s.shop, id FROM shops s, LATERAL (SELECT id FROM facts f WHERE f.shop = s.shop ORDER BY id LIMIT 2)",
    "SELECT shop, (SELECT count(*) FROM facts f WHERE f.day < s.opened AND price > (SELECT avg(price) FROM facts)) "
    "FROM shops s",
    "WITH t AS MATERIALIZED (SELECT shop, sum(price) p FROM facts GROUP BY 1) SELECT a.shop, count(*) FROM t a, t b "
    "WHERE a.p > b.p GROUP BY 1",
    "WITH t AS MATERIALIZED (FROM facts WHERE flag) SELECT id FROM facts WHERE price > (SELECT max(price) - 1 FROM t)",
    "WITH t AS MATERIALIZED (FROM shops) SELECT id, region FROM facts JOIN t USING (shop)",
    "WITH RECURSIVE r(n) AS (SELECT min(units)::INT FROM facts UNION SELECT n + 1 FROM r JOIN facts ON units = n) FROM "
    "r",
    "WITH RECURSIVE r(n, c) AS (SELECT 0, 0::BIGINT UNION ALL SELECT n + 1, (SELECT count(*) FROM facts JOIN shops "
    "USING (shop) WHERE units = n) FROM r WHERE n < 5) FROM r",
    "WITH RECURSIVE r(n) AS (SELECT 0 UNION SELECT min(item) FROM facts WHERE item > (SELECT max(n) + 500 FROM r)) "
    "FROM r",
    "SELECT id, rank() OVER (PARTITION BY shop ORDER BY price), sum(units) OVER (ORDER BY id) FROM facts",
    "SELECT id FROM facts QUALIFY row_number() OVER (PARTITION BY item ORDER BY id) = 2",
    "SELECT day, sum(price) - lag(sum(price)) OVER (ORDER BY day) FROM facts GROUP BY day",
    "SELECT shop FROM facts UNION SELECT maker FROM items",
    "SELECT shop, count(*), max(t) FROM (SELECT shop, note t FROM facts UNION ALL SELECT shop, region FROM shops) "
    "GROUP BY 1",
    "SELECT item FROM facts EXCEPT SELECT item FROM items",
    "SELECT shop FROM facts EXCEPT ALL SELECT maker FROM items",
    "SELECT shop FROM facts INTERSECT SELECT shop FROM shops",
    "SELECT shop FROM facts INTERSECT ALL SELECT maker FROM items",
    "(SELECT id FROM facts ORDER BY id LIMIT 2) UNION ALL (SELECT count(*) FROM facts) UNION ALL (SELECT 1 FROM "
    "nothing)",
});

// Where equal values look different, NULLs have a say, or one step relies on how another left its rows.
inline constexpr auto kSeams = std::to_array<const char*>({
    "SELECT count(*), count(DISTINCT a.id) FROM facts a JOIN (FROM facts WHERE id < 40) b USING (odd)",
    "SELECT shop, quantile_cont(price::DOUBLE, [0.25, 0.5]), median((-units)::DOUBLE), median(id::DOUBLE) FROM facts "
    "GROUP BY 1",
    "SELECT odd + 0 AS o, median(id) FROM facts GROUP BY odd",
    "SELECT count(*) FROM facts a JOIN (FROM facts WHERE id < 9) b ON a.channel COLLATE NOCASE = b.channel",
    "SELECT lower(any_value(channel)), median(id) FROM facts GROUP BY channel COLLATE NOCASE",
    "SELECT id, count(*) OVER (PARTITION BY channel COLLATE NOCASE), max(id) OVER (PARTITION BY odd) FROM facts",
    "SELECT count(*) FROM facts a JOIN twins ON to_days(a.units * 30) = to_months(twin::INT)",
    "SELECT count(*) FROM facts a JOIN (FROM facts WHERE id < 30) b USING (tags, point)",
    "SELECT id, twin FROM facts f JOIN twins t ON f.units = t.twin",
    "SELECT id, buyer IN (SELECT buyer FROM facts WHERE id < 900), item IN (SELECT units FROM facts) FROM facts",
    "SELECT id, buyer NOT IN (SELECT item FROM items), absent IN (SELECT item FROM items WHERE cost * 2 < 0) FROM "
    "facts",
    "SELECT id, item IN (SELECT absent + id FROM facts) FROM facts",
    "SELECT id, (shop, units) IN (SELECT shop, twin FROM twins) FROM facts",
    "SELECT id, shop IN (SELECT g.shop FROM facts g WHERE g.item = f.item AND g.id <> f.id) FROM facts f",
    "SELECT s.shop, count(*) FROM facts f LEFT JOIN shops s ON f.item = s.shop GROUP BY 1",
    "SELECT f.item, count(*) FROM facts f RIGHT JOIN items i USING (item) GROUP BY 1",
    "SELECT f.item, i.item, count(*) FROM facts f FULL JOIN items i USING (item) GROUP BY 1, 2",
    "SELECT item, kind, median(price) FROM facts JOIN items USING (item) GROUP BY ALL",
    "SELECT a.id, b.id FROM facts a ASOF LEFT JOIN facts b ON a.item = b.item AND a.id > b.id",
    "SELECT item, shop, grouping(shop), sum(price) FROM facts GROUP BY item, ROLLUP (shop)",
    "SELECT item, shop, grouping(shop, item), sum(price), min(note) FROM facts GROUP BY CUBE (item, shop)",
    "SELECT item, count(*), count(DISTINCT note) FROM facts GROUP BY GROUPING SETS ((item), (), (item))",
    "SELECT item, count(*), avg(price) FROM facts WHERE wide % 900 < 0 GROUP BY ROLLUP (item)",
    "SELECT shop, count(*) FROM nothing GROUP BY ROLLUP (shop)",
    "SELECT flag, count(DISTINCT note), count(DISTINCT note) FILTER (units > 5), sum(price) FROM facts GROUP BY 1",
    "SELECT count(DISTINCT odd), count(*) FROM facts",
    "SELECT count(DISTINCT region) FROM nothing",
    "SELECT k, sum(v) FROM (SELECT item k, id v FROM facts UNION ALL SELECT item, maker FROM items UNION ALL SELECT "
    "shop, count(*) FROM facts GROUP BY 1) JOIN items ON k = item GROUP BY 1",
    "SELECT k, count(*) FROM (SELECT item k FROM facts UNION ALL VALUES (1), (NULL)) GROUP BY 1",
    "SELECT r, count(id) FROM range(-5, 20) t(r) LEFT JOIN facts ON r = units GROUP BY 1",
    "SELECT r FROM range(-5, 20) t(r) EXCEPT SELECT units FROM facts",
    "SELECT string_agg(id::VARCHAR) FROM (FROM facts ORDER BY odd DESC, channel COLLATE NOCASE NULLS FIRST, tags, id)",
    "SELECT id FROM facts WHERE day IN (SELECT opened FROM shops WHERE region = 'region 1')",
    "SELECT f.id FROM facts f JOIN (SELECT nullif(twin * 500, 0) AS id FROM twins) t ON f.id IS NOT DISTINCT FROM t.id",
});

// Random values and arbitrary choices, in queries whose result shows whether they were made once.
inline constexpr auto kVolatile = std::to_array<const char*>({
    "SELECT count(DISTINCT uuid()), count(*) FILTER (random() < 2) FROM facts",
    "SELECT count(DISTINCT r) FROM facts, (SELECT random() r)",
    "SELECT count(DISTINCT r) FROM facts JOIN (SELECT shop, random() r FROM shops) USING (shop)",
    "SELECT count(DISTINCT shop) FROM facts JOIN (SELECT shop FROM twins ORDER BY random() LIMIT 1) USING (shop)",
    "SELECT count(DISTINCT shop) FROM facts JOIN (SELECT shop FROM twins USING SAMPLE 1 ROWS) USING (shop)",
    "SELECT count(DISTINCT r) FROM facts, (SELECT list_transform([shop], x -> random()) r FROM twins)",
    "WITH t AS MATERIALIZED (SELECT id, random() r FROM facts) SELECT count(*) FROM t a JOIN t b USING (id, r)",
    "SELECT count(*), count(DISTINCT id) FROM (SELECT id, rank() OVER (PARTITION BY random()) r FROM facts) WHERE r = "
    "1",
    "SELECT count(*) FROM (SELECT median(id) FROM facts GROUP BY random() < 0.5)",
    "SELECT sum(n) FROM (SELECT random() < 0.5 AS heads, count(*) n FROM facts GROUP BY 1)",
    "SELECT count(DISTINCT now() + to_days(id - id)), count(DISTINCT age(moment - to_minutes(id * 7))) FROM facts",
});

}  // namespace varve::testing
