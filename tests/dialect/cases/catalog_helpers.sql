-- Spreadsheet tools describe columns with the functions behind information_schema.
CREATE TABLE t (s smallint, i int, b bigint, r real, f float8, n numeric(12, 2), v varchar(9), c char(2), x text, d date,
  t time(2), ts timestamp(3), z timestamptz, span interval, ok boolean, list int[], stamps timestamp[]);
SELECT attname, information_schema._pg_truetypid(a.*, y.*), information_schema._pg_truetypmod(a, y)
  FROM pg_attribute a JOIN pg_type y ON y.oid = atttypid WHERE attrelid = 't'::regclass AND attnum > 0;
SELECT attname::information_schema.sql_identifier,
    information_schema._pg_numeric_precision(information_schema._pg_truetypid(a.*, y.*),
      information_schema._pg_truetypmod(a.*, y.*))::information_schema.cardinal_number AS digits,
    CAST(information_schema._pg_numeric_scale(atttypid, atttypmod) AS information_schema.cardinal_number) AS places,
    information_schema._pg_datetime_precision(atttypid, atttypmod), information_schema._pg_char_max_length(atttypid, atttypmod)
  FROM pg_attribute a JOIN pg_type y ON y.oid = atttypid WHERE attrelid = 't'::regclass AND attnum > 0;
SELECT column_name, numeric_precision, numeric_scale, datetime_precision, character_maximum_length
  FROM information_schema.columns WHERE table_schema = 'catalog_helpers';
SELECT coalesce(inet_server_addr()::text, 'none');

-- QuickSight asks what the server is and what it can hold.
SELECT implementation_info_name, character_value FROM INFORMATION_SCHEMA.SQL_IMPLEMENTATION_INFO WHERE implementation_info_id = '17';
SELECT character_value LIKE current_setting('server_version_num')::int / 10000 || '.__.0000' AS is_version
  FROM information_schema.sql_implementation_info WHERE implementation_info_id = '18';
SELECT sizing_id, sizing_name, supported_value FROM INFORMATION_SCHEMA.SQL_SIZING
  WHERE sizing_id BETWEEN 30 AND 107 OR sizing_id = 10005;
