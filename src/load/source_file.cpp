#include "load/source_file.h"

#include <parquet_reader.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <map>
#include <ranges>

#include "base/files.h"
#include "base/text.h"
#include "embedded/instance.h"
#include "load/csv_header.h"
#include "load/pg_file.h"

namespace varve::load {
namespace {

using catalog::pb::Column;
using Kind = pgtypes::CopyFormat::Kind;

constexpr auto kParquetEndings = std::to_array<std::string_view>({".parquet", ".parq", ".pq"});
constexpr auto kCsvEndings = std::to_array<std::string_view>({".csv", ".tsv", ".txt"});
constexpr std::string_view kGzipEnding = ".gz";

// What DuckDB appends to its messages on CSV: advice on options that our users cannot set.
constexpr auto kAdviceFrom =
    std::to_array<std::string_view>({"\nPossible fixes", "\nPossible Solution", "\n  file = ", "\n\nLINE 1:"});

constexpr size_t kMaxCharactersPerLine = 400;

bool EndsWithAny(std::string_view name, std::span<const std::string_view> endings) {
  return std::ranges::any_of(endings, [&](std::string_view ending) { return name.ends_with(ending); });
}

Kind KindOf(std::string_view name, Kind stated) {
  if (stated != Kind::kByName && stated != Kind::kBundle) return stated;
  if (EndsWithAny(name, kParquetEndings)) return Kind::kParquet;
  if (EndsWithAny(name, kCsvEndings)) return Kind::kCsv;
  throw Error(sqlstate::kNotSupported, "its name must end in .parquet, .csv or .tsv, with .gz if it is gzipped");
}

class SourceOpener {
 public:
  // Its files' names start with `scratch_prefix`.
  SourceOpener(LoadSession& session, const InputOptions& options, const std::vector<Column>& columns,
               std::string scratch_prefix)
      : session_(session), options_(options), scratch_prefix_(std::move(scratch_prefix)), headers_(session, NewPath()) {
    for (const Column& column : columns) by_name_.emplace(Lowercase(column.name()), &column);
    for (const std::string& name : options.columns) {
      if (!IsColumn(name)) throw Error(sqlstate::kUndefinedColumn, "the table has no column \"{}\"", name);
      listed_.push_back(*by_name_.at(Lowercase(name)));
    }
    if (listed_.empty()) listed_ = columns;
  }

  void Open(SourceFile& source) {
    std::string name = Lowercase(source.name);
    if (name.ends_with(kGzipEnding)) {
      name.resize(name.size() - kGzipEnding.size());
      Rewrite(source, [&](const auto& to) { Gunzip(source.path, to, session_.cancel()); });
    }
    source.layout = {.kind = KindOf(name, format().kind),
                     .date_format = format().date_format,
                     .timestamp_format = format().timestamp_format};
    if (source.layout.is_parquet()) return OpenParquet(source);
    if (source.layout.kind == Kind::kCsv) {
      OpenCsv(source);
    } else if (source.layout.kind == Kind::kText) {
      source.layout.names = NamesOfFields(format().header ? ReadTextHeader(source.path, format()) : Names());
      source.dropped_lines = format().header ? 1 : 0;
      const size_t fields = source.layout.names.size();
      Rewrite(source, [&](const auto& to) { TextToCsv(session_, source.path, format(), fields, to); });
    } else {
      source.layout.names = NamesOfFields({});
      Rewrite(source, [&](const auto& to) { BinaryToCsv(session_, source.path, listed_, to); });
    }
    source.layout.types.assign(source.layout.names.size(), duckdb::LogicalType::VARCHAR);
  }

 private:
  using Names = std::vector<std::string>;

  const pgtypes::CopyFormat& format() const { return options_.format; }
  bool IsColumn(const std::string& name) const { return by_name_.contains(Lowercase(name)); }
  std::filesystem::path NewPath() { return fmt::format("{}-{}", scratch_prefix_, ++copies_); }

  void Rewrite(SourceFile& source, const std::function<void(const std::filesystem::path&)>& write) {
    const std::filesystem::path to = NewPath();
    write(to);
    source.path = to;
  }

  void OpenParquet(SourceFile& source) const {
    if (!options_.columns.empty()) {
      throw Error(sqlstate::kNotSupported, "Parquet columns match by name, so COPY takes no list of them");
    }
    const duckdb::ParquetReader reader(session_.context(), duckdb::OpenFileInfo(source.path), duckdb::ParquetOptions());
    source.values = reader.NumRows() * reader.columns.size();
    for (const auto& column : reader.columns) {
      source.layout.names.push_back(column.name);
      source.layout.types.push_back(column.type);
    }
  }

  void OpenCsv(SourceFile& source) {
    const auto is_column = [&](const std::string& name) { return IsColumn(name); };
    const CsvColumns header =
        format().header ? headers_.Read(source.path, format(), is_column) : CsvColumns{DialectOf(format())};
    source.layout.csv = header.dialect;
    source.layout.names = NamesOfFields(header.names);
    const std::filesystem::path tidied = NewPath();
    const CsvShape shape{header.dialect, source.layout.names.size(), header.titles};
    if (Tidy(source.path, shape, format(), tidied, session_.cancel())) source.path = tidied;
  }

  // A list of columns overrides the header, as in PostgreSQL, unless that would swap two of them.
  Names NamesOfFields(const Names& header) const {
    if (options_.columns.empty() && !header.empty()) return header;
    Names names;
    for (const Column& column : listed_) names.push_back(Lowercase(column.name()));
    if (!header.empty() && header.size() != names.size()) {
      throw Error(sqlstate::kBadFile, "its header has {} fields, but COPY lists {}", header.size(), names.size());
    }
    for (size_t i = 0; i < header.size(); ++i) {
      if (const std::string name = Lowercase(header[i]); name != names[i] && std::ranges::contains(names, name)) {
        throw Error(sqlstate::kBadFile, "field {} is \"{}\" in its header, but \"{}\" in the list of columns", i + 1,
                    header[i], names[i]);
      }
    }
    return names;
  }

  LoadSession& session_;
  const InputOptions& options_;
  const std::string scratch_prefix_;
  size_t copies_ = 0;
  HeaderReader headers_;
  std::map<std::string, const Column*> by_name_;
  std::vector<Column> listed_;  // Those that the fields of a file without names fill.
};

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
    lines.emplace_back("check that quotes are paired");
  }
  return fmt::to_string(fmt::join(lines, "; "));
}

}  // namespace

std::vector<SourceFile> OpenSources(LoadSession& session, const std::vector<InputFile>& files,
                                    const InputOptions& options, const std::vector<Column>& columns,
                                    const std::filesystem::path& scratch_dir, size_t threads) {
  session.SetTimeZone(options.time_zone);
  std::vector<SourceFile> sources(files.size());
  std::vector<std::optional<SourceOpener>> openers(threads);
  session.InParallel(files.size(), threads, [&](size_t file, size_t thread, LoadSession& own) {
    auto& opener = openers[thread];
    if (!opener) opener.emplace(own, options, columns, scratch_dir / fmt::format("input-{}", thread));
    sources[file] = {files[file].name, files[file].path};
    ReadingFile(sources[file], [&] { opener->Open(sources[file]); });
  });
  return sources;
}

std::string ScanSql(const SourceLayout& layout, std::span<const std::string> paths) {
  const auto list = [](auto&& items, auto spell) {
    return fmt::to_string(fmt::join(items | std::views::transform(spell), ", "));
  };
  const auto positions = std::views::iota(size_t{0}, layout.names.size());
  const std::string files = list(paths, Literal);
  if (layout.is_parquet()) {
    return fmt::format("read_parquet([{}], hive_partitioning = false) AS source({})", files,
                       list(positions, [](size_t i) { return fmt::format("c{}", i); }));
  }
  return fmt::format("read_csv([{}], {}, auto_detect = false, allow_quoted_nulls = false, columns = {{{}}})", files,
                     CsvOptionsSql(layout.csv),
                     list(positions, [](size_t i) { return fmt::format("c{}: 'VARCHAR'", i); }));
}

std::string PlaceOfRow(const SourceFile& file, uint64_t row) {
  const SourceLayout& layout = file.layout;
  if (layout.kind == Kind::kText) return fmt::format("line {}", file.dropped_lines + row);
  if (layout.kind != Kind::kCsv) return fmt::format("row {}", row);
  return fmt::format("line {}", LineOfCsvRow(file.path, layout.csv, row, layout.names.size() == 1));
}

std::vector<duckdb::LogicalType> InferTypes(LoadSession& session, const SourceFile& file) {
  if (file.layout.is_parquet()) return file.layout.types;
  std::vector<duckdb::LogicalType> types;
  ReadingFile(file, [&] {
    // The strict reader goes first, because it says where a file is broken and the sniffer does not.
    duckdb::unique_ptr<duckdb::DataChunk> counts;
    session.Stream("SELECT count(nullif(COLUMNS(*), '')) FROM " + ScanSql(file.layout, {{file.path}}),
                   [&](auto row) { counts = std::move(row); });
    std::string options = CsvOptionsSql(file.layout.csv) + ", sample_size = -1";
    if (!file.layout.date_format.empty()) options += ", dateformat = " + Literal(file.layout.date_format);
    if (!file.layout.timestamp_format.empty())
      options += ", timestampformat = " + Literal(file.layout.timestamp_format);
    types = Sniff(session, file.path, file.layout.csv, options).types;
    if (types.size() != file.layout.types.size()) throw Error(sqlstate::kBadFile, "its rows do not match its header");
    for (size_t i = 0; i < types.size(); ++i) {
      if (counts->GetValue(i, 0) == 0) types[i] = duckdb::LogicalType::SQLNULL;
    }
  });
  return types;
}

void ReadingFile(const SourceFile& file, const std::function<void()>& read) {
  try {
    embedded::IntoDuckDb(read);
  } catch (const Error& error) {
    const std::string& code = error.code();
    if (code.starts_with("53") || code.starts_with("57")) throw;
    // Whatever else DuckDB's readers throw, even an internal error, comes of a file that they cannot make sense of.
    const bool is_precise = code == sqlstate::kNotSupported || code == sqlstate::kLimitExceeded ||
                            code == sqlstate::kInvalidText || code == sqlstate::kInvalidBinary ||
                            code == sqlstate::kInvalidEncoding || code == sqlstate::kNotNullViolation ||
                            code == sqlstate::kUndefinedColumn || code == sqlstate::kDuplicateColumn;
    throw Error(is_precise ? code : sqlstate::kBadFile, "{}: {}", file.name, ForUser(error.what(), file));
  }
}

}  // namespace varve::load
