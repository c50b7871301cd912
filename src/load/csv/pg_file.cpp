#include "load/csv/pg_file.h"

#include <absl/strings/escaping.h>
#include <fmt/ranges.h>

#include <charconv>
#include <optional>
#include <ranges>

#include "embedded/column_type.h"
#include "load/csv/csv_file.h"
#include "pgtypes/array_text.h"
#include "pgtypes/bytes.h"
#include "pgtypes/dimensions.h"
#include "pgtypes/numeric.h"
#include "pgtypes/oids.h"
#include "pgtypes/parameter.h"
#include "pgtypes/types.h"

namespace varve::load {
namespace {

using Row = std::vector<std::optional<std::string>>;

constexpr uint32_t kCriticalFlags = 0xFFFF0000;
constexpr int16_t kTrailer = -1;

const CsvDialect kUnquoted{.quote = CsvDialect::kNone};

void WriteRow(const Row& row, BufferedFile& output) {
  std::string record;
  for (const auto& field : row) {
    if (field) {
      record += '"';
      for (const char c : *field) record.append(c == '"' ? 2 : 1, c);
      record += '"';
    }
    record += ',';
  }
  record.back() = '\n';
  pgtypes::CheckText(record);
  output.Write(record);
}

// Reads what follows a backslash.
char TakeEscape(std::string_view& rest) {
  if (rest.empty()) throw Error(sqlstate::kBadFile, "it ends in a backslash; write a line break as \\n");
  const bool hex = rest.front() == 'x';
  const std::string_view digits = hex ? rest.substr(1, 2) : rest.substr(0, 3);
  unsigned byte = 0;
  if (const auto [end, failure] = std::from_chars(digits.begin(), digits.end(), byte, hex ? 16 : 8);
      failure == std::errc()) {
    rest.remove_prefix(end - rest.begin());
    return static_cast<char>(byte);
  }
  const char c = rest.front();
  rest.remove_prefix(1);
  const size_t letter = pgtypes::kCopyEscapeLetters.find(c);
  return letter == std::string_view::npos ? c : pgtypes::kCopyEscapedControls[letter];
}

void SplitLine(std::span<char> line, const pgtypes::CopyFormat& format, Row& row) {
  std::string_view rest(line);
  row.clear();
  for (;; rest.remove_prefix(1)) {
    const char* const start = rest.begin();
    std::optional<std::string>& field = row.emplace_back(std::in_place);
    while (!rest.empty() && rest.front() != *format.delimiter) {
      const char c = rest.front();
      rest.remove_prefix(1);
      *field += c == '\\' ? TakeEscape(rest) : c;
    }
    if (std::string_view(start, rest.begin()) == format.null) field.reset();
    if (rest.empty()) return;
  }
}

class BinaryFile {
 public:
  explicit BinaryFile(const std::filesystem::path& path) : file_(path, O_RDONLY) {}

  std::string Bytes(uint64_t count) {
    if (count > kMaxRecordBytes) throw Error(sqlstate::kLimitExceeded, "a value is longer than 2 MB");
    if (count > size_ - offset_) throw Error(sqlstate::kBadFile, "the binary data is cut short");
    std::string bytes(count, '\0');
    file_.ReadAt(std::exchange(offset_, offset_ + count), bytes);
    return bytes;
  }
  template <std::integral T>
  T Int() {
    return pgtypes::FieldReader(Bytes(sizeof(T))).Int<T>();
  }
  bool AtEnd() const { return offset_ == size_; }

 private:
  const File file_;  // A scratch file, whose small reads are buffered.
  const uint64_t size_ = file_.Size();
  uint64_t offset_ = 0;
};

// How a column's values are sent.
struct BinaryType {
  explicit BinaryType(const duckdb::LogicalType& type) : scalar(pgtypes::OidOf(pgtypes::WithDimensions(type))) {
    if (const auto element = pgtypes::ElementOid(scalar)) {
      scalar = *element;
      dimensions = pgtypes::DimensionsOf(type);
    }
    const duckdb::LogicalType item = pgtypes::InnermostElement(duckdb::ArrayType::ConvertToList(type));
    if (item.id() == duckdb::LogicalTypeId::DECIMAL) places = duckdb::DecimalType::GetScale(item);
  }

  pgtypes::TypeOid scalar;
  size_t dimensions = 0;
  size_t places = 0;  // That its numerics can hold.
};

std::string ScalarAsText(std::string bytes, const BinaryType& type, duckdb::ClientContext& context) {
  if (type.scalar == pgtypes::oid::kText || type.scalar == pgtypes::oid::kJson) return bytes;
  if (type.scalar == pgtypes::oid::kBytea) return "\\x" + absl::BytesToHexString(bytes);
  if (type.scalar == pgtypes::oid::kNumeric) {
    pgtypes::FieldReader reader(bytes, sqlstate::kInvalidBinary);
    std::string digits = pgtypes::ReadBinaryNumeric(reader);
    reader.ExpectEnd();
    return pgtypes::WithShortestFloat(std::move(digits), type.places);
  }
  return pgtypes::ParameterValue({type.scalar, pgtypes::Format::kBinary, std::move(bytes)}, context).ToString();
}

std::string BinaryAsText(std::string bytes, const BinaryType& type, duckdb::ClientContext& context) {
  if (type.dimensions == 0) return ScalarAsText(std::move(bytes), type, context);
  // COPY writes a ragged array as text, and DuckDB's dialect every list of lists as JSON.
  if (type.dimensions > 1 && !bytes.starts_with('\0')) return bytes;
  auto array = pgtypes::SplitBinaryArray(bytes, type.scalar, type.dimensions);
  if (array.sizes.empty()) return "{}";
  std::vector<std::string> texts;
  for (auto& element : array.elements) {
    texts.push_back(element ? ScalarAsText(std::move(*element), type, context) : "NULL");
    if (element) pgtypes::QuoteArrayElement(texts.back(), 0);
  }
  for (const uint32_t size : std::views::reverse(array.sizes)) {
    std::vector<std::string> arrays;
    for (const auto& members : std::views::chunk(texts, size))
      arrays.push_back(fmt::format("{{{}}}", fmt::join(members, ",")));
    texts = std::move(arrays);
  }
  return texts.front();
}

}  // namespace

std::vector<std::string> ReadTextHeader(const std::filesystem::path& file, const pgtypes::CopyFormat& format) {
  RecordReader lines(file, StartOfText(file), kUnquoted);
  Row row;
  SplitLine(lines.Next().value_or(std::span<char>()), format, row);
  std::vector<std::string> names;
  for (const auto& field : row) pgtypes::CheckText(names.emplace_back(field.value_or(format.null)));
  return names;
}

void TextToCsv(LoadSession& session, const std::filesystem::path& from, TextPosition start,
               const pgtypes::CopyFormat& format, size_t columns, const std::filesystem::path& to) {
  RecordReader lines(from, start, kUnquoted);
  BufferedFile output(to);
  if (format.header) lines.Next();
  Row row;
  bool ended = false;
  std::string_view ending = lines.ending();
  while (const auto line = lines.Next()) {
    session.cancel().ThrowIfCanceled();
    try {
      if (ended) throw Error(sqlstate::kBadFile, "data follows the end marker \\.");
      ended = std::string_view(*line) == pgtypes::kCopyEndMarker;
      if (ended) continue;
      if (ending.empty()) ending = lines.ending();
      if ((lines.ending() != ending && !lines.ending().empty()) || ending.starts_with("\r\r")) {
        throw Error(sqlstate::kBadFile,
                    "it ends unlike the first line; write a CR in a value as \\r, and an LF as \\n");
      }
      SplitLine(*line, format, row);
      if (row.size() != columns) throw Error(sqlstate::kBadFile, "expected {} fields, found {}", columns, row.size());
      WriteRow(row, output);
    } catch (const Error& error) {
      throw Error(error.code(), "line {}: {}", lines.line(), error.what());
    }
  }
  output.Flush();
}

void BinaryToCsv(LoadSession& session, const std::filesystem::path& from,
                 const std::vector<catalog::pb::Column>& columns, const std::filesystem::path& to) {
  BinaryFile input(from);
  if (input.Bytes(pgtypes::kBinaryCopySignature.size()) != pgtypes::kBinaryCopySignature ||
      (input.Int<uint32_t>() & kCriticalFlags) != 0) {
    throw Error(sqlstate::kBadFile, "it does not start like PostgreSQL's binary format");
  }
  input.Bytes(input.Int<uint32_t>());  // An extension, which readers may skip.
  std::vector<BinaryType> types;
  types.reserve(columns.size());
  for (const auto& column : columns) types.emplace_back(embedded::ParseType(column.type()));
  BufferedFile output(to);
  Row row(columns.size());
  for (uint64_t number = 1; !input.AtEnd(); ++number) {
    session.cancel().ThrowIfCanceled();
    const auto fields = input.Int<int16_t>();
    if (fields == kTrailer && input.AtEnd()) break;
    if (fields != std::ssize(row)) {
      throw Error(sqlstate::kBadFile, "row {}: expected {} fields, found {}", number, row.size(), fields);
    }
    uint64_t bytes = 0;
    for (size_t i = 0; i < row.size(); ++i) {
      try {
        const auto length = input.Int<int32_t>();
        row[i].reset();
        if (length == pgtypes::kNullLength) continue;
        bytes += static_cast<uint32_t>(length);
        if (bytes > kMaxRecordBytes) throw Error(sqlstate::kLimitExceeded, "the row is longer than 2 MB");
        row[i] = BinaryAsText(input.Bytes(length), types[i], session.context());
      } catch (const Error& error) {
        throw Error(error.code(), "row {}, column \"{}\" of type {}: {}", number, columns[i].name(), columns[i].type(),
                    error.what());
      }
    }
    WriteRow(row, output);
  }
  output.Flush();
}

}  // namespace varve::load
