#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "catalog/write.pb.h"
#include "load/csv/csv_file.h"
#include "load/support/session.h"
#include "pgtypes/copy_format.h"

// PostgreSQL's text and binary formats of COPY. Each is rewritten as CSV in the default
// CsvDialect, one record for each row and without a header.
namespace varve::load {

// Quotes and bytes double on the way, and a list of small numbers grows more.
inline constexpr size_t kMaxRewrittenRecordBytes = 16 * kMaxRecordBytes;

// The fields of line 1.
std::vector<std::string> ReadTextHeader(const std::filesystem::path& file, const pgtypes::CopyFormat& format);

void TextToCsv(LoadSession& session, const std::filesystem::path& from, TextPosition start,
               const pgtypes::CopyFormat& format, size_t columns, const std::filesystem::path& to);

// The format does not say what type a value has: it is the one that stands for its column's.
void BinaryToCsv(LoadSession& session, const std::filesystem::path& from,
                 const std::vector<catalog::pb::Column>& columns, const std::filesystem::path& to);

}  // namespace varve::load
