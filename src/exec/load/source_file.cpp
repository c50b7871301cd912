#include "exec/load/source_file.h"

#include <parquet_reader.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/files.h"
#include "base/text.h"
#include "exec/load/csv_file.h"
#include "sql/column_type.h"
#include "sql/kernel.h"

namespace varve::exec {
namespace {

constexpr auto kParquetEndings = std::to_array<std::string_view>({".parquet", ".parq", ".pq"});
constexpr auto kCsvEndings = std::to_array<std::string_view>({".csv", ".tsv", ".txt"});
constexpr std::string_view kGzipEnding = ".gz";

// RFC 4180. Left to guess, DuckDB would skip leading lines, take some for comments, or choose another quote.
constexpr std::string_view kCsvDialect =
    "header = true, skip = 0, quote = '\"', escape = '\"', comment = '', strict_mode = true, compression = 'none', "
    "hive_partitioning = false";

// What DuckDB appends to its messages on CSV: advice on options that our users cannot set.
constexpr auto kAdviceFrom =
    std::to_array<std::string_view>({"\nPossible fixes", "\nPossible Solution", "\n  file = ", "\n\nLINE 1:"});

constexpr size_t kMaxCharactersPerLine = 400;

bool EndsWithAny(std::string_view name, std::span<const std::string_view> endings) {
  return std::ranges::any_of(endings, [&](std::string_view ending) { return name.ends_with(ending); });
}

SourceLayout ParquetLayout(LoadSession& session, const std::filesystem::path& path) {
  const duckdb::ParquetReader reader(session.context(), duckdb::OpenFileInfo(path), duckdb::ParquetOptions());
  SourceLayout layout;
  for (const auto& column : reader.columns) {
    layout.names.push_back(column.name);
    layout.types.push_back(column.type);
  }
  return layout;
}

SourceLayout Sniff(LoadSession& session, const std::filesystem::path& path, const std::string& options) {
  SourceLayout layout;
  session.Stream(
      fmt::format("SELECT Delimiter, Columns FROM sniff_csv({}, {}, {})", Literal(path), kCsvDialect, options),
      [&](auto row) {
        layout.csv_delimiter = row->GetValue(0, 0).ToString();
        const duckdb::Value columns = row->GetValue(1, 0);
        for (const duckdb::Value& column : duckdb::ListValue::GetChildren(columns)) {
          const auto& name_and_type = duckdb::StructValue::GetChildren(column);
          layout.names.push_back(name_and_type[0].ToString());
          layout.types.push_back(sql::ParseType(name_and_type[1].ToString()));
        }
      });
  return layout;
}

// DuckDB sees the header alone: with the rows, one bad row would make it settle on a delimiter that occurs nowhere.
SourceLayout CsvLayout(LoadSession& session, const std::string& header, const std::filesystem::path& scratch_dir) {
  if (header.find_first_not_of("\r\n") == std::string::npos) {
    throw Error(sqlstate::kBadFile, "its first line must name the columns, but is empty");
  }
  if (header.contains('\0') || !duckdb::Value::StringIsValid(header)) {
    throw Error(sqlstate::kBadFile, "it is not UTF-8 text; save it as UTF-8");
  }
  const std::filesystem::path path = scratch_dir / "header";
  File(path, O_WRONLY | O_CREAT | O_TRUNC).Write(header);
  SourceLayout layout;
  try {
    layout = Sniff(session, path, "all_varchar = true");
  } catch (const Error& error) {
    if (error.code() != sqlstate::kDataException) throw;
    throw Error(sqlstate::kBadFile, "line 1 must name the columns, but is not valid CSV; check its quotes");
  }
  // DuckDB makes up a name where one is missing or repeated, and so would take a title for the header.
  for (size_t i = 0; i < layout.names.size(); ++i) {
    if (!header.contains(duckdb::StringUtil::Replace(layout.names[i], "\"", "\"\""))) {
      throw Error(sqlstate::kBadFile, "line 1 must name the columns, but its field {} is empty or a repeat", i + 1);
    }
  }
  return layout;
}

// One line, without the scratch path, DuckDB's advice or the whole of a long row.
std::string ForUser(std::string message, const SourceFile& file) {
  message = duckdb::StringUtil::Replace(message, file.path, file.name);
  for (const std::string_view advice : kAdviceFrom) message.resize(std::min(message.size(), message.find(advice)));
  std::vector<std::string> lines = duckdb::StringUtil::Split(message, '\n');
  for (std::string& line : lines) {
    duckdb::StringUtil::Trim(line);
    line = fmt::format("{:.{}}", line, kMaxCharactersPerLine);
  }
  std::erase(lines, "");
  if (message.contains("invalid state") || message.contains("unterminated quote")) {
    lines.emplace_back("check that quotes are paired and that all lines end alike (LF or CRLF)");
  }
  return fmt::to_string(fmt::join(lines, "; "));
}

}  // namespace

std::vector<SourceFile> OpenSources(LoadSession& session, const std::vector<InputFile>& files,
                                    const std::filesystem::path& scratch_dir) {
  std::vector<SourceFile> sources;
  std::map<std::string, SourceLayout> layouts_by_header;
  for (const InputFile& file : files) {
    session.cancel().ThrowIfCanceled();
    SourceFile& source = sources.emplace_back(file.name, file.path);
    ReadingFile(source, [&] {
      std::string name = Lowercase(file.name);
      if (name.ends_with(kGzipEnding)) {
        name.resize(name.size() - kGzipEnding.size());
        source.path = scratch_dir / fmt::format("input-{}", sources.size());
        Gunzip(file.path, source.path, session.cancel());
      }
      if (EndsWithAny(name, kParquetEndings)) {
        source.layout = ParquetLayout(session, source.path);
      } else if (EndsWithAny(name, kCsvEndings)) {
        const auto [known, is_new] = layouts_by_header.try_emplace(ReadCsvHeader(source.path));
        if (is_new) known->second = CsvLayout(session, known->first, scratch_dir);
        source.layout = known->second;
      } else {
        throw Error(sqlstate::kNotSupported, "its name must end in .parquet, .csv or .tsv, with .gz if it is gzipped");
      }
    });
  }
  return sources;
}

std::string ScanSql(const SourceLayout& layout, std::span<const std::string> paths) {
  const auto list = [](auto&& items, auto spell) {
    return fmt::to_string(fmt::join(items | std::views::transform(spell), ", "));
  };
  const auto positions = std::views::iota(size_t{0}, layout.names.size());
  const std::string files = list(paths, Literal);
  if (!layout.csv_delimiter) {
    return fmt::format("read_parquet([{}], hive_partitioning = false) AS source({})", files,
                       list(positions, [](size_t i) { return fmt::format("c{}", i); }));
  }
  return fmt::format(
      "read_csv([{}], {}, auto_detect = false, allow_quoted_nulls = false, delim = {}, columns = {{{}}})", files,
      kCsvDialect, Literal(*layout.csv_delimiter),
      list(positions, [](size_t i) { return fmt::format("c{}: 'VARCHAR'", i); }));
}

std::vector<duckdb::LogicalType> InferTypes(LoadSession& session, const SourceFile& file) {
  if (!file.layout.csv_delimiter) return file.layout.types;
  std::vector<duckdb::LogicalType> types;
  ReadingFile(file, [&] {
    // The strict reader goes first, because it says where a file is broken and the sniffer does not.
    duckdb::unique_ptr<duckdb::DataChunk> counts;
    session.Stream("SELECT count(nullif(COLUMNS(*), '')) FROM " + ScanSql(file.layout, {{file.path}}),
                   [&](auto row) { counts = std::move(row); });
    types = Sniff(session, file.path, "sample_size = -1, delim = " + Literal(*file.layout.csv_delimiter)).types;
    if (types.size() != file.layout.types.size()) throw Error(sqlstate::kBadFile, "its rows do not match its header");
    for (size_t i = 0; i < types.size(); ++i) {
      if (counts->GetValue(i, 0) == 0) types[i] = duckdb::LogicalType::SQLNULL;
    }
  });
  return types;
}

void ReadingFile(const SourceFile& file, const std::function<void()>& read) {
  try {
    sql::IntoKernel(read);
  } catch (const Error& error) {
    const std::string& code = error.code();
    if (code == sqlstate::kCanceled || code == sqlstate::kOutOfMemory) throw;
    // Whatever else DuckDB's readers throw, even an internal error, comes of a file that they cannot make sense of.
    const bool is_precise = code == sqlstate::kNotSupported || code == sqlstate::kLimitExceeded ||
                            code == sqlstate::kInvalidText || code == sqlstate::kNotNullViolation ||
                            code == sqlstate::kUndefinedColumn || code == sqlstate::kDuplicateColumn;
    throw Error(is_precise ? code : sqlstate::kBadFile, "{}: {}", file.name, ForUser(error.what(), file));
  }
}

}  // namespace varve::exec
