-- case: an abbreviation is one offset all year
CREATE TABLE t (id INT, zone TEXT);
INSERT INTO t VALUES (1, 'BST'), (2, 'PST'), (3, 'cet'), (4, 'CEST'), (5, 'AST'), (6, 'IST'), (7, 'ART'), (8, 'Europe/Oslo');
SELECT list(hour(TRY_CAST('2025-06-10 09:00:00 ' || zone AS TIMESTAMPTZ)) ORDER BY id) FROM t;
--> {8,17,8,7,13,NULL,NULL,7}
SELECT TIMESTAMPTZ '2025-06-10 09:00:00 BST', TIMESTAMP '2025-06-10 09:00' AT TIME ZONE 'PST';
--> 2025-06-10 08:00:00+00 | 2025-06-10 17:00:00+00
SELECT TIMESTAMPTZ '2025-06-10 09:00:00 IST';
--> ERROR 22P02
SET TimeZone = 'BST';
--> ERROR 22023
SELECT count(*) FROM pg_timezone_names() WHERE 'BST' IN (name, abbrev);
--> 0

-- case: an offset after GMT is west of Greenwich
CREATE TABLE t AS SELECT TIMESTAMPTZ '2025-01-01 12:00:00+00' AS ts;
SET TimeZone = 'GMT+2';
SELECT ts, hour(ts), ts = '2025-01-01 10:00' FROM t;
--> 2025-01-01 10:00:00-02 | 10 | t
SET TimeZone = 'UTC+2';
SELECT ts, current_setting('TimeZone') FROM t;
--> 2025-01-01 10:00:00-02 | UTC+2
SET TimeZone = 'GMT-05:30';
SELECT ts FROM t;
--> 2025-01-01 17:30:00+05:30
SELECT * FROM range(TIMESTAMPTZ '2025-01-31', TIMESTAMPTZ '2025-03-01', INTERVAL '1 month') ORDER BY 1;
--> 2025-01-31 00:00:00+05:30
--> 2025-02-28 00:00:00+05:30
SET TimeZone = 'utc+10';
SELECT ts, ts AT TIME ZONE 'UTC-3', ts = '2025-01-01 10:00 GMT+2', ts = '2025-01-01 14:00 GMT+0200' FROM t;
--> 2025-01-01 02:00:00-10 | 2025-01-01 15:00:00 | t | t

-- case: a row's zone does not reach the next row
SELECT hour(strptime(x, ['%H %Z', '%H'])) FROM (VALUES ('09 Japan'), ('09')) v(x);
--> 0
--> 9
SELECT hour(try_strptime(x, ['%H %z', '%H'])) FROM (VALUES ('09 +03'), ('09')) v(x);
--> 6
--> 9
SELECT hour(x::TIMESTAMPTZ) FROM (VALUES ('2025-01-01 09:00:00 Japan'), ('2025-01-01 09:00:00')) v(x);
--> 0
--> 9
SET TimeZone = 'Europe/Oslo';
SELECT strptime('2025-07-01 09 +00', ['%Y-%m-%d %H %z', '%Y']), try_strptime('2025-02-30 UTC', '%Y-%m-%d %Z');
--> 2025-07-01 11:00:00+02 | NULL

-- case: casts use the session's zone
CREATE TABLE t AS SELECT TIME '09:00' AS at_time, TIMESTAMP '2025-01-01 09:00' AS ts;
SET TimeZone = 'Asia/Tokyo';
SELECT TIME '09:00'::TIMETZ, at_time::TIMETZ, ts::TIMETZ FROM t;
--> 09:00:00+09 | 09:00:00+09 | 09:00:00+09
SELECT count(*) FILTER (at_time::TIMETZ = '09:00+09'), count(*) FILTER (at_time::TIMETZ = '09:00+00') FROM t;
--> 1 | 0
SELECT (TIMESTAMPTZ '1800-01-01 00:00:00+00')::TEXT;
--> 1800-01-01 09:18:59+09:18:59

-- case: a bad time names no version
CREATE TABLE t (a INT);
SET as_of = '2099-01-01T00:00Z';
--> ERROR 22023
SET as_of = '2025-13-45 00:00:00+00';
--> ERROR 22000
SELECT * FROM t AT (TIMESTAMP => '2099-01-01T00:00Z');
--> ERROR 22023
SELECT * FROM t AT (TIMESTAMP => 'yesterday noon');
--> ERROR 22000

-- case: age counts from the zone's day
SET TimeZone = 'Pacific/Kiritimati';
SELECT age(current_date - 3), age((current_date - 3)::TIMESTAMP);
--> 3 days | 3 days
SET TimeZone = 'Pacific/Pago_Pago';
SELECT age(current_date - 3), age((current_date - 3)::TIMESTAMP);
--> 3 days | 3 days

-- case: a day or month added into a repeated hour gives the later instant
-- only in duckdb
SET TimeZone = 'Europe/Berlin';
CREATE TABLE eve AS SELECT TIMESTAMPTZ '2026-10-24 02:30' AS t;
SELECT t + INTERVAL 1 DAY, t + INTERVAL 24 HOURS, t + INTERVAL 2 DAYS - INTERVAL 1 DAY FROM eve;
--> 2026-10-25 02:30:00+01 | 2026-10-25 02:30:00+02 | 2026-10-25 02:30:00+01
SELECT TIMESTAMPTZ '2026-09-25 02:30' + INTERVAL 1 MONTH, TIMESTAMPTZ '2027-07-25 02:30' - INTERVAL 9 MONTHS;
--> 2026-10-25 02:30:00+01 | 2026-10-25 02:30:00+01
SELECT TIMESTAMPTZ '2026-10-25 02:30+02' + INTERVAL 1 MINUTE, TIMESTAMPTZ '2026-03-28 02:30' + INTERVAL 1 DAY;
--> 2026-10-25 02:31:00+02 | 2026-03-29 03:30:00+02
SELECT count(*) FILTER (t + (later - t) <> later),
  count(*) FILTER (time_bucket(INTERVAL 1 DAY, later, t) > later),
  count(*) FILTER (time_bucket(INTERVAL 1 DAY, later, t + INTERVAL 9 MONTHS) > later)
FROM (SELECT t, t + to_minutes(1300 + i * 15) AS later FROM eve, range(24) r(i));
--> 0 | 0 | 0

-- case: an instant is cast to a timestamp of any unit in the session's zone
SET TimeZone = 'Asia/Tokyo';
CREATE TABLE ticks AS SELECT TIMESTAMP_NS '2024-03-08 09:00:00.000000001' AS tick, TIMESTAMPTZ '2024-03-08 00:00+00' AS t;
SELECT tick > t::TIMESTAMP_NS, tick = t::TIMESTAMP_NS, t::TIMESTAMP_NS, t::TIMESTAMP_MS, t::TIMESTAMP_S FROM ticks;
--> t | f | 2024-03-08 09:00:00 | 2024-03-08 09:00:00 | 2024-03-08 09:00:00
SELECT count(*) FROM ticks WHERE tick::TIMESTAMP_MS = t;
--> 1
SELECT count(*) FROM ticks WHERE tick = t;
--> ERROR 42804
SELECT tick FROM ticks UNION SELECT t FROM ticks;
--> ERROR 42804
SELECT TRY_CAST(t + INTERVAL 900 YEARS AS TIMESTAMP_NS) FROM ticks;
--> NULL
SELECT TRY_CAST(TIMESTAMP_NS '2024-03-08 09:00:00.0004999' AS TIMESTAMP_MS), TIMESTAMP_NS '2024-03-08 09:00:00.5'::TIMESTAMP_S,
  TRY_CAST(TIMESTAMP_MS '2024-03-08 09:00:00.499' AS TIMESTAMP_S);
--> 2024-03-08 09:00:00 | 2024-03-08 09:00:01 | 2024-03-08 09:00:00

-- case: a date that the zone skipped counts among the days that are added
SET TimeZone = 'Pacific/Apia';
SELECT TIMESTAMPTZ '2011-12-25 12:00' + INTERVAL '10 days', TIMESTAMPTZ '2026-01-05 12:00' - INTERVAL '6000 days',
  TIMESTAMPTZ '2011-12-29 12:00' + INTERVAL '1 day', TIMESTAMPTZ '2011-11-29 12:00' + INTERVAL '1 month 2 days';
--> 2012-01-04 12:00:00+14 | 2009-08-02 12:00:00-11 | 2011-12-31 12:00:00+14 | 2011-12-31 12:00:00+14
SELECT TIMESTAMPTZ '2026-01-05 12:00' + INTERVAL '2147483647 days';
--> ERROR 22008

-- case: a date that the zone skipped counts in differences and buckets
SET TimeZone = 'Pacific/Apia';
SELECT time_bucket(INTERVAL '1 day', TIMESTAMPTZ '2026-01-07 00:00', 'Pacific/Apia'),
  time_bucket(INTERVAL '7 days', TIMESTAMPTZ '2026-01-05 00:00', 'Pacific/Apia');
--> 2026-01-07 00:00:00+13 | 2026-01-05 00:00:00+13
SELECT date_sub('day', a, b), date_sub('day', b, a), date_sub('week', a, b), date_diff('day', a, b)
FROM (VALUES (TIMESTAMPTZ '2011-12-25 12:00', TIMESTAMPTZ '2012-01-08 12:00'), ('2011-12-25 12:00', '2012-01-08 11:00'),
  ('2011-07-01 12:00', '2012-01-01 12:00'), ('2011-12-01 12:00', '2012-07-01 12:00')) AS v(a, b);
--> 14 | -14 | 2 | 14
--> 13 | -13 | 1 | 14
--> 184 | -184 | 26 | 184
--> 213 | -213 | 30 | 213
