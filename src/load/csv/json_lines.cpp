#include "load/csv/json_lines.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/text.h"
#include "catalog/limits.h"
#include "embedded/column_type.h"
#include "embedded/json_text.h"
#include "embedded/jsonb.h"
#include "load/csv/csv_header.h"

namespace varve::load {
namespace {

namespace json = embedded::json;

constexpr size_t kLeftOut = SIZE_MAX;
// Keys may be data, such as IDs, and then there is no end to them.
constexpr size_t kMostKnownKeys = 4 * catalog::kMaxColumns;

struct Field {
  std::string name;
  bool takes_json = false;
  bool has_default = false;
  bool not_null = false;
  bool is_defaulted = false;
  std::optional<std::string> of_folder;
  JsonKinds kinds;
  std::string_view value;  // On this line, as it is spelled.
};

void AppendQuoted(std::string_view text, std::string& record) {
  record += '"';
  for (size_t quote = 0; (quote = text.find('"')) != std::string_view::npos; text.remove_prefix(quote + 1)) {
    record.append(text.substr(0, quote + 1)) += '"';
  }
  record.append(text) += '"';
}

void AppendValue(Field& field, std::string& record) {
  if (field.value.empty() && field.of_folder) AppendQuoted(*field.of_folder, record);
  if (field.value.empty()) return;
  const json::Kind kind = json::KindOf(field.value);
  if (kind == json::Kind::kNull) {
    if (!field.not_null) return;
    throw Error(sqlstate::kNotNullViolation, "column \"{}\" is NOT NULL, but has no value", field.name);
  }
  field.kinds.Merge({kind == json::Kind::kString, kind == json::Kind::kNumber, kind == json::Kind::kBoolean,
                     kind >= json::Kind::kArray, field.value == R"("")"});
  if (kind != json::Kind::kString || field.takes_json) return AppendQuoted(field.value, record);
  if (field.value.contains('\\')) return AppendQuoted(json::Unquote(field.value), record);
  record += field.value;
}

void CheckObject(std::string_view line) {
  constexpr std::string_view kAdvice = "each line must be one whole JSON object, in UTF-8";
  if (json::KindOf(line) != json::Kind::kObject) throw Error(sqlstate::kBadFile, "it is no object; {}", kAdvice);
  const std::string problem = duckdb::StringUtil::ValidateJSON(line.data(), line.size());
  if (problem.empty()) return;
  throw Error(sqlstate::kBadFile, "{}; {}", problem.substr(0, problem.find(". Input:")), kAdvice);
}

class Rewriter {
 public:
  explicit Rewriter(const JsonTarget& target) : target_(target) {}

  // False if a later line needed more fields than the first had. The next call then knows them all.
  bool Rewrite(const std::filesystem::path& from, const std::filesystem::path& to, const BadRecordSink& on_bad_line,
               const Cancellation& cancel) {
    std::filesystem::remove(to);
    BufferedFile output(to);
    rows_ = 0;
    has_widened_ = false;
    for (RecordReader lines(from, StartOfText(from), DialectOfJson(from)); const auto bytes = lines.Next();) {
      cancel.ThrowIfCanceled();
      const std::string_view line(bytes->data(), bytes->size());
      record_.clear();
      try {
        if (!absl::StripLeadingAsciiWhitespace(line).empty()) MakeRecord(line);
      } catch (const Error& error) {
        if (!IsOfOneRow(error)) throw;
        if (!on_bad_line) throw Error(error.code(), "line {}: {}", lines.line(), error.what());
        on_bad_line(lines.line(), error.what(), line);
        record_.clear();
      }
      if (!has_widened_) output.Write(record_ += '\n');
    }
    output.Flush();
    return !has_widened_;
  }

  JsonFields Describe() const {
    JsonFields described{.left_out = left_out_, .rows = rows_};
    for (const Field& field : fields_) {
      if (field.is_defaulted) described.defaulted.push_back(described.names.size());
      described.names.push_back(field.name);
      described.kinds.push_back(field.kinds);
    }
    // A spare field tells a row of one NULL from a blank line.
    described.width = fields_.size() + described.defaulted.size() + 1;
    return described;
  }

 private:
  void MakeRecord(std::string_view line) {
    CheckObject(line);
    for (Field& field : fields_) field.value = {};
    for (const auto& [key, value] : json::MembersOf(line)) {
      const auto known = by_key_.find(key);
      const size_t place = known != by_key_.end() ? known->second : PlaceOfNewKey(key);
      if (place == kLeftOut || std::exchange(fields_[place].value, value).empty()) continue;
      throw Error(sqlstate::kDuplicateColumn, "column \"{}\" is given more than once", fields_[place].name);
    }
    for (Field& field : fields_) {
      AppendValue(field, record_);
      record_ += ',';
    }
    for (Field& field : fields_) {
      if (field.has_default && field.value.empty() && !std::exchange(field.is_defaulted, true))
        has_widened_ |= rows_ > 0;
      if (field.is_defaulted) record_ += field.value.empty() ? "1," : ",";
    }
    ++rows_;
  }

  size_t PlaceOfNewKey(std::string_view key) {
    const bool has_room = by_key_.size() < kMostKnownKeys;
    const std::string name = json::Unquote(key);
    const size_t place = PlaceOf(name);
    if (has_room) by_key_.emplace(key, place);
    if (has_room && place == kLeftOut) left_out_.push_back(name);
    return place;
  }

  size_t PlaceOf(const std::string& name) {
    Field field{name};
    bool holds_text = true;
    const catalog::pb::Column* column = target_.column_for ? target_.column_for(name) : nullptr;
    if (column) {
      const duckdb::LogicalType type = embedded::ParseType(column->type());
      field = {column->name(), type.IsJSONType() || embedded::IsJsonb(type), column->has_default_value(),
               column->not_null()};
      holds_text = type == duckdb::LogicalType::VARCHAR;
    } else if (target_.column_for || name.empty() || name.contains('\0')) {
      if (target_.ignores_extra_keys) return kLeftOut;
      throw Error(sqlstate::kUndefinedColumn, "the table has no column {:.100}; {}", json::Quote(name),
                  kExtraColumnsAdvice);
    }
    if (Lowercase(field.name) == Lowercase(target_.filename_column)) {
      throw Error(sqlstate::kDuplicateColumn, "it has a value for column \"{}\", which is to get the file's name",
                  field.name);
    }
    if (const auto folder = target_.folder_values.find(Lowercase(field.name)); folder != target_.folder_values.end()) {
      field.has_default = false;
      if (holds_text || folder->second != "") field.of_folder = folder->second;
    }
    field.is_defaulted = field.has_default && rows_ > 0;
    const auto [named, is_new] = by_name_.emplace(Lowercase(field.name), fields_.size());
    if (!is_new) return named->second;
    if (fields_.size() == catalog::kMaxColumns) {
      throw Error(sqlstate::kLimitExceeded, "it has more than {} different keys", catalog::kMaxColumns);
    }
    has_widened_ |= rows_ > 0;
    fields_.push_back(std::move(field));
    return named->second;
  }

  const JsonTarget& target_;
  std::vector<Field> fields_;
  absl::flat_hash_map<std::string, size_t> by_key_;  // As it is spelled, in its quotes.
  absl::flat_hash_map<std::string, size_t> by_name_;
  std::vector<std::string> left_out_;
  std::string record_;
  uint64_t rows_ = 0;
  bool has_widened_ = false;
};

}  // namespace

CsvDialect DialectOfJson(const std::filesystem::path& file) {
  CsvDialect dialect{.quote = CsvDialect::kNone};
  dialect.endings = FindEndings(file, dialect);
  return dialect;
}

JsonFields JsonLinesToCsv(const std::filesystem::path& from, const JsonTarget& target, const std::filesystem::path& to,
                          const Cancellation& cancel) {
  Rewriter rewriter(target);
  if (!rewriter.Rewrite(from, to, target.on_bad_line, cancel)) {
    const bool is_whole = rewriter.Rewrite(from, to, [](auto...) {}, cancel);
    VARVE_CHECK(is_whole);
  }
  return rewriter.Describe();
}

}  // namespace varve::load
