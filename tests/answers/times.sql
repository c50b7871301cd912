-- case: date_trunc keeps the type of a time
SELECT date_trunc('day', TIMESTAMP '2025-03-31 18:00') = '2025-03-31 09:00';
--> f
CREATE TABLE t (ts TIMESTAMP, d DATE);
INSERT INTO t VALUES ('2025-03-31 18:00', '2025-03-31'), (NULL, NULL);
SELECT date_trunc('month', ts), date_trunc('week', d) < '2025-03-31 09:00' FROM t;
--> 2025-03-01 00:00:00 | t
--> NULL | NULL
SELECT count(date_trunc('year', ts)), count(*) FILTER (date_trunc('day', d) IS NULL) FROM t;
--> 1 | 1

-- case: date_trunc never moves forward
-- only in duckdb
SELECT date_trunc('decade', DATE '0044-03-15 BC'), date_trunc('decade', TIMESTAMPTZ '0044-03-15 BC');
--> 0051-01-01 00:00:00 BC | 0051-01-01 00:00:00+00 BC
SELECT date_trunc('isoyear', TIMESTAMPTZ '2021-01-02'), date_trunc('isoyear', TIMESTAMPTZ '2024-12-31');
--> 2019-12-30 00:00:00+00 | 2024-12-30 00:00:00+00
SET TimeZone = 'America/New_York';
SELECT date_trunc('hour', TIMESTAMPTZ '2025-11-02 01:30-04'), date_trunc('day', TIMESTAMPTZ '2025-11-02 01:30-05');
--> 2025-11-02 01:00:00-04 | 2025-11-02 00:00:00-04
SET TimeZone = 'America/Asuncion';
SELECT date_trunc('year', TIMESTAMPTZ '2023-10-15 12:00'), date_trunc('decade', TIMESTAMPTZ '2023-10-15 12:00');
--> 2023-01-01 00:00:00-03 | 2020-01-01 00:00:00-03

-- case: only a time may follow a date
SELECT '2025-03-01 or so'::DATE;
--> ERROR 22007
CREATE TABLE t (id INT, x TEXT);
INSERT INTO t VALUES (1, '2025-03-01 '), (2, '2025-03-01T10:00:00.5Z'), (3, '2025-03-01 10:00 Europe/Oslo'),
  (4, '2025-03-01 10:00 PM'), (5, '2025-03-01 +02'), (6, '2025-03-01x'), (7, '2025-03-01 10:00 or'),
  (8, '2025-03-01 25:00:00'), (9, '2025-03-01-02'), (10, '2025-03-01 10:00:00 to 11:00:00'), (11, '2025-03-01T');
SELECT list(id ORDER BY id) FROM t WHERE TRY_CAST(x AS DATE) = '2025-03-01';
--> {1,2,3,4,5}
SELECT count(TRY_CAST(x AS DATE)) FROM t;
--> 5
SELECT '0044-03-15 BC'::DATE, '0044-03-15 10:00:00 BC'::DATE, '0044-03-15 10:00:00+01 BC'::TIMESTAMPTZ;
--> 0044-03-15 BC | 0044-03-15 BC | 0044-03-15 09:00:00+00 BC
SELECT '0044-03-15 BC '::DATE, '2025-03-01 AD'::DATE, '2016-12-31t23:59:60z'::DATE, '2025-03-01 10:00  +2'::TIMESTAMPTZ;
--> 0044-03-15 BC | 2025-03-01 | 2016-12-31 | 2025-03-01 08:00:00+00

-- case: a year has its century
SELECT '01/02/26'::DATE;
--> ERROR 22007
SELECT TRY_CAST('1-2-3' AS DATE), TRY_CAST('01-02-26 10:00' AS TIMESTAMP), TRY_CAST('26/01/02' AS TIMESTAMPTZ),
  '0026/01/02'::DATE;
--> NULL | NULL | NULL | 0026-01-02

-- case: what follows a time counts
SELECT '10:30:00 PM'::TIME, '12:05 am'::TIME, '2025-03-01 01:00 pm'::TIMESTAMP, '10:30+02'::TIME;
--> 22:30:00 | 00:05:00 | 2025-03-01 13:00:00 | 10:30:00
SELECT TRY_CAST('10:30:00 or so' AS TIME), TRY_CAST('10:30:00x' AS TIME_NS), TRY_CAST('10:30:00+02 or' AS TIMETZ),
  TRY_CAST('25:00:00+00' AS TIMETZ), TRY_CAST('13:00 PM' AS TIME), TRY_CAST('2025-03-01 10:00:00+02:99' AS TIMESTAMPTZ);
--> NULL | NULL | NULL | NULL | NULL | NULL
SELECT '2099-01-01T00:00Z'::TIMESTAMPTZ, '2025-03-01 10:00 +02:00'::TIMESTAMPTZ, '2025-03-01 10:00+02'::TIMETZ;
--> 2099-01-01 00:00:00+00 | 2025-03-01 08:00:00+00 | 10:00:00+02
SELECT '2025-03-01 10:00:00+02'::TIMESTAMP_NS;
--> 2025-03-01 10:00:00

-- case: fractions in intervals
SELECT INTERVAL '1.25 months', INTERVAL '-1.25 months', INTERVAL '0.35 quarters', INTERVAL '1.99 years';
--> 1 mon 7 days 12:00:00 | -1 mons -7 days -12:00:00 | 1 mon 1 day 12:00:00 | 2 years
SELECT INTERVAL '0.33333333 hours', INTERVAL '0.123456789 days', INTERVAL '1.0000001 weeks', INTERVAL '0.0000009 seconds';
--> 00:19:59.999988 | 02:57:46.66657 | 7 days 00:00:00.06048 | 00:00:00.000001

-- case: every part of an interval counts
SELECT INTERVAL '1 hour -00:30:00', INTERVAL '01:00:00 ago', INTERVAL '01:00 3 days', INTERVAL '-1 day +02:00:00';
--> 00:30:00 | -01:00:00 | 3 days 01:00:00 | -1 days +02:00:00
SELECT TRY_CAST('1 day 5 or 6' AS INTERVAL), TRY_CAST('01:00:00 or so' AS INTERVAL), TRY_CAST('9999999999 days' AS INTERVAL);
--> NULL | NULL | NULL
SELECT '1 day 5'::INTERVAL, '01:00:00.1234567'::INTERVAL;
--> 1 day 00:00:05 | 01:00:00.123457
SELECT INTERVAL '9999999999 days';
--> ERROR 22003

-- case: parts
CREATE TABLE t (part TEXT, ts TIMESTAMPTZ);
INSERT INTO t VALUES ('epoch', '1970-01-02'), ('day', '1970-01-02');
SELECT date_part(part, ts) FROM t;
--> ERROR 0A000
SELECT max(date_part('EPOCH', ts)), max(date_part('jd', ts)) FROM t;
--> 86400 | 2440589
SELECT year(TIMESTAMPTZ '0044-03-15 BC') = year(DATE '0044-03-15 BC'), century(TIMESTAMPTZ '0044-03-15 BC');
--> t | -1

-- case: differences
SELECT list(date_diff(p, TIMESTAMPTZ '0044-03-15 (BC)', TIMESTAMPTZ '0014-08-19') ORDER BY p)
FROM unnest(['decade', 'era', 'isoyear', 'quarter', 'year']) v(p);
--> {6,1,57,230,57}
SELECT list(date_diff(p, DATE '0044-03-15 (BC)', DATE '0014-08-19') ORDER BY p)
FROM unnest(['decade', 'isoyear', 'quarter', 'year']) v(p);
--> {6,57,230,57}
SELECT list(date_sub(p, TIMESTAMPTZ '0044-09-15 (BC)', TIMESTAMPTZ '0014-08-19') ORDER BY p)
FROM unnest(['era', 'isoyear', 'year']) v(p);
--> {1,56,56}
SELECT date_diff('week', DATE '-4000000-01-01', DATE '4000000-01-01');
--> 417420000
SELECT date_diff('microsecond', DATE '-200000-01-01', DATE '200000-01-01');
--> ERROR 22003
SELECT date_diff('hour', TIMESTAMPTZ '-200000-01-01', TIMESTAMPTZ '200000-01-01');
--> 3506328000
SELECT date_sub('day', TIMESTAMPTZ '2025-03-01 00:00:00.0005', TIMESTAMPTZ '2025-03-02 00:00:00.0001');
--> 0
SELECT TIMESTAMPTZ '1960-01-02 00:00:00.0001' - TIMESTAMPTZ '1960-01-01 00:00:00.0005';
--> 23:59:59.9996
SET TimeZone = 'America/Asuncion';
SELECT date_diff('day', TIMESTAMPTZ '2023-10-01 12:00', TIMESTAMPTZ '2023-10-02 12:00');
--> 1

-- case: an interval's months come before its time
SELECT TIMESTAMPTZ '2025-03-31' - INTERVAL '1 month 1 hour', TIMESTAMPTZ '1960-01-01 00:00:00.0001' - INTERVAL '900 us';
--> 2025-02-27 23:00:00+00 | 1959-12-31 23:59:59.9992+00

-- case: milliseconds of far years
CREATE TABLE t AS SELECT TIMESTAMPTZ '294000-01-10 00:00:00.003' AS ts;
SELECT microsecond(ts), millisecond(ts), ts::TEXT, ts::TIMESTAMP, date_trunc('millisecond', ts) = ts FROM t;
--> 3000 | 3 | 294000-01-10 00:00:00.003+00 | 294000-01-10 00:00:00.003 | t
SELECT ts + INTERVAL '1 day 2 ms', ts - TIMESTAMPTZ '294000-01-09', make_timestamptz(294000, 1, 10, 0, 0, 0.003) = ts FROM t;
--> 294000-01-11 00:00:00.005+00 | 1 day 00:00:00.003 | t

-- case: nanoseconds before 1970, and infinity
CREATE TABLE t AS SELECT TIMESTAMP_NS '1960-05-05 23:59:59.9999999' AS ns;
SELECT ns::TIME_NS::TEXT, ns::DATE, ns::TIME, ns::TIMESTAMP, day(ns) FROM t;
--> 23:59:59.9999999 | 1960-05-05 | 23:59:59.999999 | 1960-05-05 23:59:59.999999 | 5
SELECT epoch_ns('infinity'::TIMESTAMP_NS), epoch_ns('-infinity'::TIMESTAMP_NS), 'infinity'::TIMESTAMP_MS::DATE;
--> NULL | NULL | infinity

-- case: digits past a microsecond are rounded
SELECT TIME '10:00:00.1234567', TIME '23:59:59.9999999', TIMETZ '10:00:00.0000006+02', TIMESTAMP '2025-12-31 23:59:59.9999996';
--> 10:00:00.123457 | 24:00:00 | 10:00:00.000001+02 | 2026-01-01 00:00:00
SELECT TIMESTAMPTZ '1960-01-01 00:00:00.1234564999+00', TIMESTAMP_NS '2025-01-01 00:00:00.9999999996'::TEXT, DATE '2025-12-31 23:59:59.9999996';
--> 1960-01-01 00:00:00.123456+00 | 2025-01-01 00:00:01 | 2025-12-31

-- case: a century starts with the year 01
-- only in duckdb
CREATE TABLE c AS SELECT d::DATE AS d FROM (VALUES ('2000-12-31'), ('2001-01-01'), ('0001-06-01 BC'), ('0005-06-01 BC')) v(d);
SELECT date_trunc('century', d), date_trunc('millennium', d::TIMESTAMPTZ), date_diff('century', DATE '2000-01-01', d),
  date_diff('millennium', TIMESTAMPTZ '2000-01-01', d::TIMESTAMPTZ), decade(d), decade(d::TIMESTAMPTZ) FROM c;
--> 1901-01-01 00:00:00 | 1001-01-01 00:00:00+00 | 0 | 0 | 200 | 200
--> 2001-01-01 00:00:00 | 2001-01-01 00:00:00+00 | 1 | 1 | 200 | 200
--> 0100-01-01 00:00:00 BC | 1000-01-01 00:00:00+00 BC | -20 | -2 | 0 | 0
--> 0100-01-01 00:00:00 BC | 1000-01-01 00:00:00+00 BC | -20 | -2 | -1 | -1
SELECT d FROM c WHERE date_trunc('century', d) = DATE '1901-01-01' AND date_trunc('millennium', d) < DATE '2000-01-01';
--> 2000-12-31

-- case: infinity is no number, and a year has no day too many
CREATE TABLE e WITH (file_rows = 1, auto_compact = false) AS SELECT unnest(['2025-01-01', 'infinity', '-infinity'])::TIMESTAMP AS t;
SELECT avg(t) FILTER (t > '2000-01-01'), avg(t::TIMESTAMPTZ) FILTER (t < '3000-01-01'), avg(t) FILTER (isfinite(t)) FROM e;
--> infinity | -infinity | 2025-01-01 00:00:00
SELECT avg(t) FROM e;
--> ERROR 22003
SELECT t::DATE - DATE '2025-01-01' FROM e;
--> ERROR 22000
SELECT count(*) FROM e WHERE t::TIMETZ IS NULL;
--> 2
SELECT try_strptime('2025 366', '%Y %j'), try_strptime('2024 366', '%Y %j'), try_strptime('2021 53 7', '%G %V %u'),
  TRY(make_timestamptz(2025, 2, 30, 0, 0, 0)), TRY(make_timestamptz(2025, 1, 1, 25, 0, 0)), epoch_ms(TIMESTAMP '1969-12-31 23:59:59.9995');
--> NULL | 2024-12-31 00:00:00 | NULL | NULL | NULL | -1

-- case: a later timestamp can have an earlier time of day
CREATE TABLE days AS SELECT unnest(['2025-01-01 10:00', '2025-01-02 23:00', '2025-01-03 11:00'])::TIMESTAMP_NS AS t;
SELECT count(*) FROM days WHERE t::TIME_NS > '12:00'::TIME_NS;
--> 1

-- case: a result past the last timestamp
SELECT TIMESTAMP '294247-01-10' + INTERVAL 1 DAY;
--> ERROR 22008
SELECT epoch_ms(9223372036854775806);
--> ERROR 22008

-- case: the epoch of a time with an offset is in UTC
CREATE TABLE zoned_times AS FROM (VALUES ('01:00:00+02'::TIMETZ), ('23:00:00-03'::TIMETZ)) v(z);
SELECT epoch(z), epoch_ms(z) FROM zoned_times WHERE epoch(z) < 0 OR epoch(z) > 90000 ORDER BY 1;
--> -3600 | -3600000
--> 93600 | 93600000

-- case: try_strptime reads the special words as strptime does
SELECT try_strptime(s, '%d.%m.%Y')::TEXT, try_strptime(s, ['%Y', '%d'])::TEXT, try_strptime(s, '%S.%n')::TEXT
FROM (VALUES ('infinity'), (' -infinity '), ('epoch'), ('infinity!'), ('  ')) v(s);
--> infinity | infinity | infinity
--> -infinity | -infinity | -infinity
--> 1970-01-01 00:00:00 | 1970-01-01 00:00:00 | 1970-01-01 00:00:00
--> NULL | NULL | NULL
--> NULL | NULL | NULL

-- case: interval text with loose signs, commas and bare days
SELECT INTERVAL '1 month - 1 day' = INTERVAL '1 month' - INTERVAL '1 day', DATE '2026-02-01' + INTERVAL '1 month - 1 day';
--> t | 2026-02-28 00:00:00
SELECT epoch(TRY_CAST(s AS INTERVAL))::INT FROM (VALUES (1, '- 1 min'), (2, '1 day + 1 s'), (3, '1 day - 01:00'), (4, '1 day, 2 secs'),
  (5, '1 00:00:03'), (6, '-1 00:00:04'), (7, '1 day -'), (8, '1 day - - 1 s'), (9, '1,5 days'), (10, '1 2')) v(n, s) ORDER BY n;
--> -60
--> 86401
--> 82800
--> 86402
--> 86403
--> -86396
--> NULL
--> NULL
--> NULL
--> NULL

-- case: no digit of an ISO year, and no Hangul vowel, is dropped
SELECT strftime(DATE '10026-06-01', '%G');
--> ERROR 22003
SELECT length(nfc_normalize(chr(45208) || chr(4519)));
--> 2

-- case: a series of times that runs the wrong way is joined
SELECT count(*) FROM range(TIMESTAMP '2026-06-01', TIMESTAMP '2026-01-01', INTERVAL '1 month') a, range(3) b;
--> 0

-- case: a sum of intervals overflows
SELECT sum(span) FROM (VALUES (INTERVAL '2000000000 days'), (INTERVAL '2000000000 days')) v(span);
--> ERROR 22008
