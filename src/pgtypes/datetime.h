#pragma once

#include <duckdb.hpp>

#include <string>
#include <string_view>

#include "pgtypes/bytes.h"

// Dates, times and intervals as PostgreSQL writes them, with DateStyle ISO and IntervalStyle postgres.
namespace varve::pgtypes {

struct ZonedTimestamp {
  duckdb::timestamp_t utc;
  duckdb::timestamp_t local;
};

void AppendDate(std::string& out, duckdb::date_t date);
void AppendTime(std::string& out, duckdb::dtime_t time);
void AppendTimeTz(std::string& out, duckdb::dtime_tz_t time);
void AppendTimestamp(std::string& out, duckdb::timestamp_t timestamp);
void AppendZonedTimestamp(std::string& out, ZonedTimestamp timestamp);
void AppendInterval(std::string& out, duckdb::interval_t interval);

// DuckDB reads "0044-03-15 (BC) 12:00:00+00" where PostgreSQL writes "0044-03-15 12:00:00+00 BC".
std::string WithInnerEra(std::string_view client_text);
// Spells a date such as 20240307 as DuckDB reads it. Other text stays as it is.
std::string WithHyphens(std::string_view date);

void AppendBinaryDate(std::string& out, duckdb::date_t date);
void AppendBinaryTimeTz(std::string& out, duckdb::dtime_tz_t time);
void AppendBinaryTimestamp(std::string& out, duckdb::timestamp_t timestamp);
void AppendBinaryInterval(std::string& out, duckdb::interval_t interval);

duckdb::date_t ReadBinaryDate(FieldReader& reader);
duckdb::dtime_t ReadBinaryTime(FieldReader& reader);
duckdb::dtime_tz_t ReadBinaryTimeTz(FieldReader& reader);
duckdb::timestamp_t ReadBinaryTimestamp(FieldReader& reader);
duckdb::interval_t ReadBinaryInterval(FieldReader& reader);

}  // namespace varve::pgtypes
