#pragma once

#include <duckdb.hpp>

#include <span>
#include <string>

#include "load/sources/source_file.h"

namespace varve::load {

// Makes the SQL of CsvScanSql work.
void RegisterCsvScan(duckdb::DatabaseInstance& database);

// As ScanSql. A chunk has the rows of one piece at most, and so a few MB, however wide they are.
std::string CsvScanSql(std::span<const SourceFile> files);

}  // namespace varve::load
