#include "load/sources/source_file.h"

#include <parquet_reader.hpp>

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>

#include "base/files.h"
#include "base/text.h"
#include "catalog/stored_places.h"
#include "embedded/column_type.h"
#include "embedded/instance.h"
#include "load/csv/csv_header.h"
#include "load/csv/pg_file.h"
#include "load/csv/transcode.h"
#include "load/sources/csv_scan.h"
#include "load/sources/dead_rows.h"
#include "load/sources/doubtful_points.h"
#include "load/sources/folders.h"
#include "load/sources/gunzip.h"
#include "load/sources/parquet_footer.h"
#include "load/sources/unzstd.h"
#include "load/support/names.h"
#include "load/values/exact_cast.h"
#include "pgtypes/oids.h"
#include "pgtypes/types.h"

namespace varve::load {
namespace {

using catalog::pb::Column;
using Kind = pgtypes::CopyFormat::Kind;

constexpr size_t kMaxCharactersPerLine = 400;

Kind KindOf(std::string_view name, Kind stated) {
  if (stated == Kind::kIceberg) return Kind::kParquet;
  if (stated != Kind::kByName && stated != Kind::kBundle) return stated;
  if (HasParquetEnding(name)) return Kind::kParquet;
  if (HasCsvEnding(name)) return Kind::kCsv;
  if (HasJsonEnding(name)) return Kind::kJson;
  throw Error(sqlstate::kNotSupported,
              "its name must end in .parquet, .csv, .tsv or .jsonl, with .gz or .zst if it is packed");
}

class SourceOpener {
 public:
  // Its files' names start with `scratch_prefix`.
  SourceOpener(LoadSession& session, const InputOptions& options, const std::vector<Column>& columns,
               std::string scratch_prefix)
      : session_(session), options_(options), scratch_prefix_(std::move(scratch_prefix)) {
    for (const Column& column : columns) by_name_.emplace(Lowercase(column.name()), &column);
    names_.assign_range(by_name_ | std::views::keys);
    for (const std::string& name : options.columns) {
      if (!IsColumn(name)) throw Error(sqlstate::kUndefinedColumn, "the table has no column \"{}\"", name);
      listed_.push_back(*by_name_.at(Lowercase(name)));
    }
    if (listed_.empty()) listed_ = catalog::ListedColumns(columns);
    const std::string& for_name = format().filename_column;
    if (for_name.empty() || columns.empty()) return;
    if (!IsColumn(for_name)) throw Error(sqlstate::kUndefinedColumn, "the table has no column \"{}\"", for_name);
    if (columns.size() == 1) throw Error(sqlstate::kUndefinedColumn, "the table has no column but \"{}\"", for_name);
    if (options.columns.empty())
      std::erase_if(listed_, [&](const Column& column) { return Lowercase(column.name()) == Lowercase(for_name); });
  }

  void Open(SourceFile& source) {
    std::string name = Lowercase(source.name);
    if (name.ends_with(kGzipEnding) && IsGzipped(source.path)) {
      Rewrite(source, [&](const auto& to) { Gunzip(source.path, to, session_.cancel()); });
    } else if (name.ends_with(kZstdEnding) && IsZstd(source.path)) {
      Rewrite(source, [&](const auto& to) { Unzstd(source.path, to, session_.cancel()); });
    }
    name.resize(WithoutPackedEnding(name).size());
    source.layout = {.kind = KindOf(name, format().kind),
                     .date_format = format().date_format,
                     .timestamp_format = format().timestamp_format,
                     .ignores_extra_columns = format().ignore_extra_columns};
    if (format().header_must_match && source.layout.kind != Kind::kCsv && source.layout.kind != Kind::kText) {
      throw Error(sqlstate::kNotSupported, "it has no header, so HEADER match cannot check it");
    }
    const bool has_header = format().header && source.layout.kind == Kind::kCsv;
    if (has_header && File(source.path, O_RDONLY).Size() == 0) return;
    source.layout.is_parquet() ? OpenParquet(source) : OpenFields(source, name.ends_with(".tsv"));
    for (std::string& field : source.layout.names) field = ColumnFor(field);
    if (!options_.iceberg) ReadFolders(source);
    if (!format().filename_column.empty()) AddFilename(source);
  }

 private:
  using Names = std::vector<std::string>;

  void OpenFields(SourceFile& source, bool is_named_tsv) {
    source.layout.decimal_comma = format().decimal_comma.value_or(false);
    source.layout.has_decimal_point = format().decimal_comma == false;
    if (is_transcoded()) {
      Rewrite(source, [&](const auto& to) { Transcode(source.path, format().encoding, to, session_.cancel()); });
    }
    if (source.layout.kind == Kind::kJson) return OpenJson(source);
    if (source.layout.kind == Kind::kCsv) {
      OpenCsv(source, is_named_tsv);
    } else if (source.layout.kind == Kind::kText) {
      const Names header = format().header ? ReadTextHeader(source.path, format()) : Names();
      if (format().header_must_match) RequireMatch(header, source);
      source.layout.names = NamesOfFields(header);
      source.dropped_lines = format().header ? 1 : 0;
      const size_t fields = source.layout.names.size();
      Rewrite(source,
              [&](const auto& to) { TextToCsv(session_, source.path, FirstRow(source), format(), fields, to); });
    } else {
      source.layout.names = NamesOfFields({});
      Rewrite(source, [&](const auto& to) { BinaryToCsv(session_, source.path, listed_, to); });
    }
    if (source.layout.kind != Kind::kCsv) {
      source.layout.csv = {.columns = source.layout.names.size(), .max_record_bytes = kMaxRewrittenRecordBytes};
    }
    source.layout.types.assign(source.layout.names.size(), duckdb::LogicalType::VARCHAR);
  }

  std::vector<PartitionValue> FolderValues(const SourceFile& source) const {
    std::vector<PartitionValue> values = PartitionValues(source.name);
    for (auto& [column, value] : values) {
      column = ColumnFor(column);
      if (const std::string text = column + value.value_or("");
          text.contains('\0') || !duckdb::Value::StringIsValid(text)) {
        throw Error(sqlstate::kBadFile, "the name of a folder is not UTF-8 text");
      }
    }
    return values;
  }

  // A column that the file has itself keeps the file's values.
  void ReadFolders(SourceFile& source) const {
    for (const auto& [column, value] : FolderValues(source)) {
      if (std::ranges::contains(source.layout.names, Lowercase(column), Lowercase)) continue;
      source.layout.folder_names.push_back(column);
      source.folder_values.push_back(value ? duckdb::Value(*value) : duckdb::Value(duckdb::LogicalType::VARCHAR));
    }
  }

  void AddFilename(SourceFile& source) const {
    const std::string& column = format().filename_column;
    for (const Names* names : {&source.layout.names, &source.layout.folder_names}) {
      if (!std::ranges::contains(*names, Lowercase(column), Lowercase)) continue;
      throw Error(sqlstate::kDuplicateColumn, "it has values for column \"{}\", which is to get the file's name",
                  column);
    }
    if (source.name.contains('\0') || !duckdb::Value::StringIsValid(source.name))
      throw Error(sqlstate::kBadFile, "its name is not UTF-8 text");
    source.layout.folder_names.push_back(column);
    source.layout.ends_with_filename = true;
    source.folder_values.emplace_back(source.name);
  }

  // Empty if a bad record is an error.
  BadRecordSink SinkFor(const SourceFile& source) const {
    if (!options_.rejects) return nullptr;
    return [&](uint64_t line, std::string_view cause, std::string_view content) {
      options_.rejects->Add({source.name, line, std::string(cause), std::string(content)});
    };
  }

  void OpenJson(SourceFile& source) {
    if (!options_.columns.empty()) {
      throw Error(sqlstate::kNotSupported, "JSON's keys match columns by name, so COPY takes no list of them");
    }
    JsonTarget target{.filename_column = format().filename_column,
                      .ignores_extra_keys = format().ignore_extra_columns,
                      .on_bad_line = SinkFor(source)};
    for (auto& [column, value] : FolderValues(source))
      target.folder_values.emplace(Lowercase(column), std::move(value));
    if (!by_name_.empty()) {
      target.column_for = [this](const std::string& key) {
        const auto found = by_name_.find(Lowercase(ColumnFor(key)));
        return found == by_name_.end() ? nullptr : found->second;
      };
    }
    source.json_path = std::exchange(source.path, NewPath());
    JsonFields fields = JsonLinesToCsv(source.json_path, target, source.path, session_.cancel());
    if (fields.rows > 0 && fields.names.empty())
      throw Error(sqlstate::kUndefinedColumn, "none of its lines names a column");
    // Without rows it lacks no column, and is no mistake.
    if (fields.rows == 0 && !listed_.empty()) fields = {.names = NamesOfFields({}), .width = listed_.size() + 1};
    SourceLayout& layout = source.layout;
    layout.csv = {.columns = fields.width, .max_record_bytes = kMaxRewrittenRecordBytes};
    layout.types.assign(fields.names.size(), duckdb::LogicalType::VARCHAR);
    layout.names = std::move(fields.names);
    layout.defaulted = std::move(fields.defaulted);
    layout.left_out = std::move(fields.left_out);
    layout.decimal_comma = false;
    layout.has_decimal_point = true;
    source.json_kinds = std::move(fields.kinds);
  }

  // As PostgreSQL's COPY does, one that states its format takes a point before a fraction for what it is.
  std::vector<NumberField> NumberFieldsOf(const SourceFile& source) const {
    std::vector<NumberField> fields;
    for (size_t i = 0; i < source.layout.names.size(); ++i) {
      const auto column = by_name_.find(Lowercase(ColumnFor(source.layout.names[i])));
      if (column == by_name_.end()) continue;
      const duckdb::LogicalType type = embedded::ParseType(column->second->type());
      const bool is_whole = type.IsIntegral() ||
                            (type.id() == duckdb::LogicalTypeId::DECIMAL && duckdb::DecimalType::GetScale(type) == 0);
      if (is_whole || (type.IsNumeric() && format().kind != Kind::kCsv)) fields.push_back({i, is_whole});
    }
    return fields;
  }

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
    source.layout.forms = FormsOfColumns(reader, options_.time_zone);
    source.places = PlacesOfColumns(reader);
    for (const auto& [column, stored] : std::views::zip(reader.columns, reader.root_schema->children)) {
      source.layout.names.push_back(reader.GetFileMetadata()->schema.at(ElementOf(stored)).name);
      source.layout.forms[source.layout.types.size()].repeated_field =
          RepeatedFieldOf(stored, *reader.GetFileMetadata());
      source.layout.types.push_back(column.type);
    }
    if (const auto index = RangeIndexOf(reader); index && format().kind != Kind::kIceberg) AddIndex(*index, source);
  }

  void AddIndex(const RangeIndex& index, SourceFile& source) const {
    SourceLayout& layout = source.layout;
    if (std::ranges::contains(layout.names, Lowercase(index.name), Lowercase)) return;
    if (!by_name_.empty() && !IsColumn(index.name)) return layout.left_out.push_back(index.name);
    layout.names.push_back(index.name);
    layout.types.emplace_back(duckdb::LogicalType::BIGINT);
    layout.forms.emplace_back();
    source.places.emplace_back();
    layout.computed_column = fmt::format("({} + {} * file_row_number::HUGEINT)::BIGINT", index.start, index.step);
  }

  void OpenCsv(SourceFile& source, bool is_named_tsv) {
    const HeaderHints hints{[&](const std::string& name) { return IsColumn(ColumnFor(name)); }, options_.columns.size(),
                            is_named_tsv};
    const CsvHeader header =
        format().header ? ReadCsvHeader(source.path, format(), hints)
                        : CsvHeader{.dialect = DialectOf(format(), source.path), .first_row = FirstRow(source)};
    source.first_row = header.first_row;
    source.title_lines = header.title_lines;
    if (format().header_must_match) {
      Names fields = header.names;
      if (header.has_spare_delimiter) fields.emplace_back();
      RequireMatch(fields, source);
    }
    source.layout.names = NamesOfFields(header.names);
    source.layout.csv = {header.dialect, source.layout.names.size(), format().empty_rows};
    source.layout.csv.has_spare_delimiter =
        header.has_spare_delimiter && RowsHaveSpareDelimiter(source.path, source.first_row, source.layout.csv);
    if (options_.rejects)
      SetAsideBadRecords(source.path, source.first_row, source.layout.csv, SinkFor(source), session_.cancel());
    if (!format().decimal_comma) source.number_fields = NumberFieldsOf(source);
    if (!options_.rejects) RefuseDoubtfulPoints(session_, source);
  }

  // For PostgreSQL, U+FEFF is a character like any other. It is a byte order mark where it can be no value's start.
  TextPosition FirstRow(const SourceFile& source) const {
    const TextPosition past_mark = StartOfText(source.path);
    const bool is_postgres = format().kind == Kind::kText || format().kind == Kind::kCsv;
    if (past_mark.offset == 0 || !is_postgres || format().header || is_transcoded() || listed_.empty() ||
        embedded::ParseType(listed_.front().type()) != duckdb::LogicalType::VARCHAR) {
      return past_mark;
    }
    const File file(source.path, O_RDONLY);
    char next = 0;
    if (file.Size() > past_mark.offset) file.ReadAt(past_mark.offset, {&next, 1});
    return next == 0 || (format().kind == Kind::kCsv && next == format().quote) ? past_mark : TextPosition();
  }

  bool is_transcoded() const { return !format().encoding.empty() && format().encoding != "UTF8"; }

  // The table's own spelling, for a name that differs from just one of them in the case of letters beyond ASCII.
  std::string ColumnFor(const std::string& name) const {
    if (IsColumn(name)) return name;
    return FindName(name, names_).transform([&](size_t column) { return names_[column]; }).value_or(name);
  }

  // This is PostgreSQL's HEADER match, except that the header need not name a column which the file's folder fills.
  void RequireMatch(const Names& header, const SourceFile& source) const {
    if (source.title_lines > 0) throw Error(sqlstate::kBadFile, "HEADER match allows no title above the header");
    if (by_name_.empty()) throw Error(sqlstate::kUndefinedTable, "HEADER match needs a table that exists");
    const auto key_of = [this](const std::string& name) { return Lowercase(ColumnFor(name)); };
    Names wanted =
        listed_ | std::views::transform([](const Column& column) { return column.name(); }) | std::ranges::to<Names>();
    for (const auto& [column, value] : FolderValues(source)) {
      if (std::ranges::contains(header, key_of(column), key_of)) continue;
      std::erase_if(wanted, [&](const std::string& name) { return key_of(name) == key_of(column); });
    }
    const auto [given, due] = std::ranges::mismatch(header, wanted, {}, key_of, key_of);
    if (given == header.end() && due == wanted.end()) return;
    throw Error(sqlstate::kBadFile, "its header has {} as field {}, where HEADER match expects {}",
                given == header.end() ? "nothing" : Shown(*given), given - header.begin() + 1,
                due == wanted.end() ? "no further one" : Shown(*due));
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
  std::map<std::string, const Column*> by_name_;
  Names names_;                 // They are the keys of that.
  std::vector<Column> listed_;  // Those that the fields of a file without names fill.
};

// One line, without the scratch path, our own query or the whole of a long value.
std::string ForUser(std::string message, const SourceFile& file) {
  message = duckdb::StringUtil::Replace(message, file.path, file.name);
  message.resize(std::min(message.size(), message.find("\n\nLINE 1:")));
  std::vector<std::string> lines = duckdb::StringUtil::Split(message, '\n');
  for (std::string& line : lines) {
    duckdb::StringUtil::Trim(line);
    line = fmt::format("{:.{}}", line, kMaxCharactersPerLine);
  }
  std::erase(lines, "");
  return fmt::to_string(fmt::join(lines, "; "));
}

}  // namespace

std::vector<SourceFile> OpenSources(LoadSession& session, const std::vector<InputFile>& files,
                                    const InputOptions& options, const std::vector<Column>& columns,
                                    const std::filesystem::path& scratch_dir, size_t threads) {
  if (!options.format.encoding.empty()) CheckEncoding(options.format.encoding);
  session.SetTimeZone(options.time_zone);
  std::vector<SourceFile> sources(files.size());
  std::vector<std::optional<SourceOpener>> openers(threads);
  session.InParallel(files.size(), threads, [&](size_t file, size_t thread, LoadSession& own) {
    auto& opener = openers[thread];
    if (!opener) opener.emplace(own, options, columns, scratch_dir / fmt::format("input-{}", thread));
    sources[file] = {files[file].name, files[file].path};
    ReadingFile(sources[file], [&] { opener->Open(sources[file]); });
  });
  std::erase_if(sources,
                [](const SourceFile& source) { return !source.layout.is_parquet() && source.layout.names.empty(); });
  return sources;
}

std::string SourceLayout::DateFormatFor(const duckdb::LogicalType& type) const {
  if (type == duckdb::LogicalType::DATE) return date_format;
  const pgtypes::TypeOid oid = pgtypes::OidOf(type);
  return oid == pgtypes::oid::kTimestamp || oid == pgtypes::oid::kTimestampTz ? timestamp_format : "";
}

std::vector<std::vector<SourceFile>> ByLayout(const std::vector<SourceFile>& files) {
  std::vector<std::vector<SourceFile>> groups;
  for (const SourceFile& file : files) {
    auto same = std::ranges::find_if(groups, [&](const auto& group) {
      const auto lacks = &std::string::empty;
      return group.front().layout == file.layout &&
             std::ranges::equal(group.front().places, file.places, {}, lacks, lacks);
    });
    (same == groups.end() ? groups.emplace_back() : *same).push_back(file);
  }
  return groups;
}

static std::string ParquetScanSql(std::span<const SourceFile> files, char letter, size_t columns) {
  const auto paths = files | std::views::transform([](const SourceFile& file) { return Literal(file.path); });
  return fmt::format("read_parquet([{}], hive_partitioning = false) AS source({}{})", fmt::join(paths, ", "), letter,
                     fmt::join(std::views::iota(size_t{0}, columns), fmt::format(", {}", letter)));
}

std::string StoredScanSql(std::span<const SourceFile> files, const duckdb::LogicalType& stored_as) {
  return ParquetScanSql(files, 's', duckdb::StructType::GetChildCount(stored_as));
}

std::string ScanSql(std::span<const SourceFile> files) {
  const SourceLayout& layout = files.front().layout;
  if (!layout.is_parquet()) return CsvScanSql(files);
  if (layout.expressions.empty()) {
    const bool computes = !layout.computed_column.empty();
    const size_t stored = layout.names.size() - (computes ? 1 : 0);
    std::string scan = ParquetScanSql(files, 'c', stored);
    if (layout.set_aside.empty() && !computes) return scan;
    return fmt::format("(SELECT *, {}file_index, file_row_number FROM {} WHERE NOT {})",
                       computes ? fmt::format("{} AS c{}, ", layout.computed_column, stored) : "", scan,
                       IsAmongSql("file_row_number + 1", layout.set_aside));
  }
  std::string list;
  for (const auto& [i, sql] : std::views::enumerate(layout.expressions)) list += fmt::format("{} AS c{}, ", sql, i);
  const auto dead = files | std::views::transform(&SourceFile::dead_rows) | std::ranges::to<std::vector>();
  return fmt::format("(SELECT {}file_index, file_row_number FROM {} WHERE {})", list,
                     StoredScanSql(files, layout.stored_as),
                     std::ranges::all_of(dead, &std::filesystem::path::empty) ? "true" : IsLiveSql(dead));
}

std::string PlaceOfRow(const SourceFile& file, uint64_t row) {
  const SourceLayout& layout = file.layout;
  if (layout.kind == Kind::kText) return fmt::format("line {}", file.dropped_lines + row);
  if (layout.kind != Kind::kCsv && layout.kind != Kind::kJson)
    return fmt::format("{}row {}", file.dead_rows.empty() ? "" : "live ", row);
  uint64_t line = 0;
  VisitCsvRows(file.path, file.first_row, layout.csv, {&row, 1}, [&](const RecordReader& records) {
    line = layout.kind == Kind::kJson ? records.count() : records.line();
  });
  return fmt::format("line {}", line);
}

void SetAside(SourceFile& file, std::vector<Reject> rows, Rejects& rejects) {
  auto numbers = rows | std::views::transform(&Reject::line) | std::ranges::to<std::vector>();
  if (file.layout.is_parquet()) {
    for (Reject& row : rows) rejects.Add(std::move(row));
    file.layout.set_aside = std::move(numbers);
    return;
  }
  const File csv(file.path, O_RDONLY);
  std::optional<RecordReader> lines;
  if (file.layout.kind == Kind::kJson)
    lines.emplace(file.json_path, StartOfText(file.json_path), DialectOfJson(file.json_path));
  std::vector<uint64_t> offsets = file.layout.csv.set_aside;
  auto row = rows.begin();
  VisitCsvRows(file.path, file.first_row, file.layout.csv, numbers, [&](const RecordReader& records) {
    offsets.push_back(records.offset());
    while (lines && lines->count() + 1 < records.count()) lines->Next();
    row->content = lines ? std::string(std::string_view(*lines->Next())) : OriginalRecord(csv, records);
    row->line = lines ? lines->line() : records.line();
    rejects.Add(std::move(*row++));
  });
  std::ranges::sort(offsets);
  file.layout.csv.set_aside = std::move(offsets);
}

// DuckDB reports these as it does a file that ends early.
static bool IsOfTheHost(const Error& error) {
  const auto is_named = [&](int cause) {
    return std::string_view(error.what()).contains(std::generic_category().message(cause));
  };
  return error.code() == sqlstate::kIoError &&
         std::ranges::any_of(std::array{EMFILE, ENFILE, EIO, EFBIG, EROFS, EDQUOT, ENOMEM, EACCES, ENOENT}, is_named);
}

void ReadingFile(const SourceFile& file, const std::function<void()>& read) {
  try {
    embedded::IntoDuckDb(read);
  } catch (const Error& error) {
    const std::string& code = error.code();
    if (code.starts_with("53") || code.starts_with("57") || IsOfTheHost(error)) throw;
    // Whatever else DuckDB's readers throw, even an internal error, comes of a file that they cannot make sense of.
    const bool is_precise = code == sqlstate::kNotSupported || code == sqlstate::kLimitExceeded ||
                            code == sqlstate::kInvalidText || code == sqlstate::kInvalidBinary ||
                            code == sqlstate::kInvalidEncoding || code == sqlstate::kNotNullViolation ||
                            code == sqlstate::kUndefinedColumn || code == sqlstate::kDuplicateColumn ||
                            code == sqlstate::kCorrupt || code == "22001";
    throw Error(is_precise ? code : sqlstate::kBadFile, "{}: {}", file.name, ForUser(error.what(), file));
  }
}

}  // namespace varve::load
