#pragma once

#include <parquet_reader.hpp>

#include <string>
#include <vector>

#include "load/values/value_form.h"

namespace varve::load {

// What the footer of a user's file says of each column. Julian timestamps are taken to be written in `session_zone`
// if it names no zone, as Spark does.
std::vector<ValueForm> FormsOfColumns(const duckdb::ParquetReader& reader, const std::string& session_zone);

}  // namespace varve::load
