#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "load/session.h"
#include "pgtypes/copy_format.h"

// PostgreSQL's text and binary formats of COPY, which DuckDB cannot read. Each is rewritten as CSV in the default
// CsvDialect, one record for each row and without a header.
namespace varve::load {

// The fields of line 1.
std::vector<std::string> ReadTextHeader(const std::filesystem::path& file, const pgtypes::CopyFormat& format);

void TextToCsv(LoadSession& session, const std::filesystem::path& from, const pgtypes::CopyFormat& format,
               size_t columns, const std::filesystem::path& to);

// The format does not say what type a value has: it is the one that stands for its column's.
void BinaryToCsv(LoadSession& session, const std::filesystem::path& from,
                 const std::vector<catalog::pb::Column>& columns, const std::filesystem::path& to);

}  // namespace varve::load
