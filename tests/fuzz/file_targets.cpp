// What is in the files that users load.
#include <absl/strings/escaping.h>

#include <fstream>

#include "base/files.h"
#include "embedded/column_type.h"
#include "fuzz/loading.h"
#include "fuzz/targets.h"
#include "load/iceberg/export.h"
#include "load/iceberg/metadata.h"
#include "load/sources/arrow_schema.h"
#include "load/sources/source_file.h"
#include "load/sources/text_survey.h"
#include "load/values/exact_cast.h"

namespace varve::fuzz {
namespace {

using namespace std::string_literals;
using Seeds = std::vector<std::string>;

// The bits of the first byte choose the options, and whether the table exists.
void OpenCsv(std::string_view input) {
  const size_t choices = TakeByte(input);
  load::InputOptions options;
  options.format.ignore_extra_columns = (choices & 1) != 0;
  if ((choices & 2) != 0) options.format.decimal_comma = true;
  if ((choices & 4) != 0) options.format.empty_rows = pgtypes::CopyFormat::EmptyRows::kSkip;
  if ((choices & 8) != 0) options.format.escape = '\\';
  if ((choices & 16) != 0) options.format.encoding = "utf-16";
  std::vector<catalog::pb::Column> columns((choices & 32) != 0 ? 2 : 0);
  for (size_t i = 0; i < columns.size(); ++i) {
    columns[i].set_name(i == 0 ? "a" : "b");
    columns[i].set_type(i == 0 ? "INTEGER" : "DECIMAL(9,3)");
  }
  const ScratchDir dir;
  std::ofstream(dir.path() / "file") << input;
  const auto files = load::OpenSources(Loading(), {{dir.path() / "file", "file.csv"}}, options, columns, dir.path(), 1);
  for (const load::SourceFile& file : files) load::PlaceOfRow(file, 2);
}

Seeds CsvFiles() {
  return {"\0a,b\n1,\"x\"\"\ny\"\n"s, "\x26\xef\xbb\xbfTitle\r\n\r\na;b\r\n1;2.000,5\r\n;\r\n",
          "\x29"
          "a, b, c\n1.000, 2.5, \"\\\"\"\n",
          "\x10\xff\xfe"
          "a\0\t\0b\0\n\0"s};
}

const std::vector<std::pair<std::string, std::string>>& TypesAndTexts() {
  static const std::vector<std::pair<std::string, std::string>> samples = {
      {"BIGINT", "-1 200"},
      {"DECIMAL(38,9)", "1.002,75e-2"},
      {"DOUBLE", "+1.5E300"},
      {"BOOLEAN", "yes"},
      {"BLOB", "\\x00ff"},
      {"DATE", "0044-03-15 BC"},
      {"DATE", "2 Jan 2026"},
      {"TIME", "14:00:00.25"},
      {"TIMESTAMP", "2026-01-31 14:00:00.25"},
      {"TIMESTAMPTZ", "2026-01-31T14:00:00 Europe/Paris"},
      {"INTERVAL", "1 day 02:03:04"},
      {"INTEGER[]", "{1,NULL,\"2\"}"},
      {"STRUCT(a DECIMAL(9,2), b BLOB[])", R"({"a": 1.50, "b": ["\\x41", null]})"},
      {"MAP(VARCHAR, DATE)", R"({"k": "2026-01-31"})"}};
  return samples;
}

void ReadValue(std::string_view input) {
  const size_t choice = TakeByte(input);
  const duckdb::LogicalType type = embedded::ParseType(TypesAndTexts()[choice % TypesAndTexts().size()].first);
  const load::ValueForm form{.date_format = (choice & 128) != 0 && type == duckdb::LogicalType::DATE ? "%d/%m/%Y" : "",
                             .decimal_comma = (choice & 64) != 0};
  embedded::IntoDuckDb([&] {
    duckdb::Vector text(duckdb::LogicalType::VARCHAR, 1);
    text.SetValue(0, std::string(input));
    load::TextSurvey survey;
    survey.Add(Loading().context(), text, 1, {.decimal_comma = form.decimal_comma}, "file");
    survey.Type();
    duckdb::Vector value(type, 1);
    // Printing shows a value that was accepted but is not valid.
    if (!load::TryCastExactly(Loading().context(), text, value, 1, form)) value.GetValue(0).ToString();
  });
}

Seeds Values() {
  Seeds seeds;
  for (const auto& [type, text] : TypesAndTexts()) seeds.push_back(static_cast<char>(seeds.size()) + text);
  return seeds;
}

void ReadArrowSchema(std::string_view input) { load::ArrowLeaves(absl::Base64Escape(input)); }

// Of a timestamp with a zone, and a list of durations.
Seeds ArrowSchemas() {
  std::string schema;
  absl::Base64Unescape(
      "/////+AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAIAAAB0AAAABAAAAKT///8AAAEMFAAAABwAAAAEAAAA"
      "AQAAABQAAAABAAAAbAAAAAQABAAEAAAA0P///wAAARIQAAAAHAAAAAQAAAAAAAAABAAAAGl0ZW0AAAYACAAGAAYAAAAAAAAAEAAUAAgABgAHAAwA"
      "AAAQABAAAAAAAAEKEAAAABwAAAAEAAAAAAAAAAEAAAB0AAAACAAMAAYACAAIAAAAAAADAAQAAAADAAAAVVRDAA==",
      &schema);
  return {schema};
}

// An export of one row, by the names of its files.
const std::map<std::string, std::string>& IcebergMetadata() {
  static const auto files = [] {
    std::map<std::string, std::string> stored;
    const auto upload = [&](const std::string& name, const std::filesystem::path& file) {
      if (name.ends_with(".avro") || name.ends_with(".json")) stored[name] = ReadFile(file);
    };
    duckdb::DataChunk row;
    row.data.emplace_back(duckdb::Value::INTEGER(1));
    row.SetCardinality(1);
    const ScratchDir dir;
    load::iceberg::ExportTable(
        [next = &row]() mutable { return std::exchange(next, nullptr); }, embedded::MakeColumns({"n"}, row.GetTypes()),
        {.dir = dir.path(), .encoding_bytes = 1 << 20}, {"", upload, [] {}}, /*times_as_text=*/false);
    return stored;
  }();
  return files;
}

// The first byte chooses the file that the rest replaces.
void ReadIcebergTable(std::string_view input) {
  const size_t choice = TakeByte(input) % IcebergMetadata().size();
  const std::string& replaced = std::next(IcebergMetadata().begin(), static_cast<int>(choice))->first;
  load::iceberg::ReadSnapshot(load::iceberg::kMetadataName, [&](const std::string& path) {
    // Names are random, so an input that another process made has others.
    for (const auto& [name, content] : IcebergMetadata()) {
      if (name.contains("snap-") == path.contains("snap-") && name.ends_with(".json") == path.ends_with(".json")) {
        return name == replaced ? std::string(input) : content;
      }
    }
    return std::string();
  });
}

Seeds IcebergFiles() {
  Seeds seeds;
  for (const auto& [name, content] : IcebergMetadata()) seeds.push_back(static_cast<char>(seeds.size()) + content);
  return seeds;
}

const bool registered = Register("iceberg", {ReadIcebergTable, IcebergFiles}) &&
                        Register("csv_file", {OpenCsv, CsvFiles}) && Register("text_value", {ReadValue, Values}) &&
                        Register("arrow_schema", {ReadArrowSchema, ArrowSchemas});

}  // namespace
}  // namespace varve::fuzz
