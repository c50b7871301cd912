#include "coordinator/write/export.h"

#include <set>

#include "coordinator/lake/partitioned_messages.h"
#include "coordinator/write/export_target.h"
#include "load/iceberg/export.h"
#include "load/write/parquet_export.h"
#include "load/write/partitioned_rows.h"
#include "meta/room/full_store.h"
#include "pgtypes/bytes.h"
#include "pgwire/copy_out.h"
#include "pgwire/portal.h"
#include "sql/parse/clauses.h"

namespace varve::coordinator {
namespace {

using Kind = pgtypes::CopyFormat::Kind;

constexpr char kCopyOutResponse = 'H';
constexpr char kCopyData = 'd';
constexpr char kCopyDone = 'c';
constexpr size_t kMostPartitions = 100'000;

// The messages of COPY ... TO STDOUT for one file, which it takes for its own.
class FileAsCopyData : public pgtypes::Rows {
 public:
  explicit FileAsCopyData(const std::filesystem::path& path) : file_(path, O_RDONLY) {}

  const std::vector<pgtypes::ResultColumn>& columns() const override { return columns_; }

  // Counts messages.
  size_t Encode(size_t, std::span<const pgtypes::Format>, std::string& out) override {
    if (sent_ == 0) {
      pgtypes::AppendMessage(out, kCopyOutResponse, [&] {
        pgtypes::AppendInt<int8_t>(out, 1);  // Binary, and not in columns.
        pgtypes::AppendInt<int16_t>(out, 0);
      });
    }
    std::string piece(std::min<uint64_t>(pgtypes::kEncodeBytes, file_.Size() - sent_), '\0');
    if (piece.empty()) return 0;
    file_.ReadAt(sent_, piece);
    sent_ += piece.size();
    pgtypes::AppendMessage(out, kCopyData, [&] { out += piece; });
    if (sent_ == file_.Size()) pgtypes::AppendMessage(out, kCopyDone, [] {});
    return 1;
  }

 private:
  const File file_;
  const std::vector<pgtypes::ResultColumn> columns_;
  uint64_t sent_ = 0;
};

// The lines that a client would get. Each file starts with the header.
uint64_t ExportCsv(std::unique_ptr<pgtypes::Rows> rows, const pgtypes::CopyFormat& format,
                   const load::ExportFiles& files) {
  const auto lines = pgwire::AsCopyData(std::move(rows), format);
  std::optional<std::string> header = format.header ? std::nullopt : std::optional<std::string>("");
  std::optional<File> file;
  std::filesystem::path path;
  uint64_t total = 0;
  size_t files_begun = 0;
  for (size_t count = 1; count > 0; total += count) {
    std::string messages;
    std::string text;
    count = lines->Encode(pgwire::kAllRows, {}, messages);
    for (std::string_view rest = messages; !rest.empty();) {
      pgtypes::FieldReader fields(rest);
      const auto type = fields.Int<char>();
      const std::string_view body = fields.Bytes(fields.Int<uint32_t>() - sizeof(uint32_t));
      if (type == kCopyData) (header ? text : header.emplace()) += body;
      rest = fields.Rest();
    }
    if (!file && (count > 0 || files_begun == 0)) {
      path = files.dir / fmt::format("{}-{}", files.prefix, files_begun++);
      file.emplace(File::Scratch(path)).Write(header.value_or(""));
    }
    if (!file) continue;
    file->Write(text);
    if (count > 0 && file->Size() < files.bytes_each) continue;
    file.reset();
    files.take({path});
  }
  return total;
}

// Sums of integers are HUGEINTs, and should arrive as numbers. Parquet's largest ones have a digit less.
bool NarrowHugeIntegers(std::vector<catalog::pb::Column>& columns) {
  bool any = false;
  for (catalog::pb::Column& column : columns) {
    if (column.type() != "HUGEINT") continue;
    column.set_type("DECIMAL(38,0)");
    any = true;
  }
  return any;
}

// `write` exports the current partition. An export without rows still has one file, which tells its columns.
uint64_t ExportPartitions(auto& partitions, load::ExportFiles files, ExportTarget& target, const load::Notify& notify,
                          const std::function<uint64_t(const load::ExportFiles&)>& write) {
  auto values = partitions.NextPartition();
  if (!values) return write(files);
  files.take = [&](const load::ExportedFile& file) { target.Add(file.path, load::PartitionFolders(*values)); };
  uint64_t count = 0;
  std::set<std::string> with_empty_text;
  for (size_t number = 0; values; values = partitions.NextPartition()) {
    if (++number > kMostPartitions) {
      throw Error(sqlstate::kLimitExceeded, "an export has at most {} partitions", kMostPartitions);
    }
    // Hive's only other spelling is that of NULL, which would change the value.
    for (const auto& [column, value] : *values) {
      if (value != "" || !with_empty_text.insert(column).second) continue;
      notify(fmt::format(
          "column \"{0}\" has empty text, whose folder Spark cannot read; for Spark, export nullif({0}, '')", column));
    }
    files.prefix = std::to_string(number);
    count += write(files);
  }
  return count;
}

// `columns` are those of Parquet files, and empty for CSV.
uint64_t ExportRows(std::unique_ptr<sql::Cursor> rows, const std::vector<catalog::pb::Column>& columns,
                    const pgtypes::CopyFormat& format, const load::ExportFiles& files,
                    std::optional<ExportTarget>& target, bool times_as_text, const load::Notify& notify) {
  const load::RowSource chunks = std::bind_front(&sql::Cursor::NextChunk, rows.get());
  if (format.kind == Kind::kIceberg) {
    return load::iceberg::ExportTable(chunks, columns, files,
                                      {target->url(), std::bind_front(&ExportTarget::AddAs, &*target),
                                       std::bind_front(&ExportTarget::AwaitUploads, &*target), notify},
                                      times_as_text);
  }
  const bool is_csv = format.kind == Kind::kCsv;
  if (format.partition_by.empty()) {
    return is_csv ? ExportCsv(std::move(rows), format, files) : load::ExportParquet(chunks, columns, files);
  }
  const std::vector<size_t> keys = load::PartitionKeys(rows->TableColumns(), format.partition_by);
  if (is_csv) {
    PartitionedMessages partitions(std::move(rows), keys);
    return ExportPartitions(partitions, files, *target, notify,
                            [&](const auto& own) { return ExportCsv(partitions.RowsOfPartition(), format, own); });
  }
  load::PartitionedRows partitions(chunks, columns, keys);
  return ExportPartitions(partitions, files, *target, notify, [&](const auto& own) {
    return load::ExportParquet([&] { return partitions.NextChunk(); }, partitions.columns(), own);
  });
}

}  // namespace

pgwire::Outcome Export(const Services& services, const CopyLocations& locations, const sql::Statement& copy,
                       const std::function<std::unique_ptr<sql::Cursor>()>& start, std::vector<std::string>& notices) {
  const pgtypes::CopyFormat& format = std::get<sql::CopyOut>(copy.body).format;
  const std::optional<std::string> destination = sql::CopyDestination(copy);
  const bool is_parquet = format.kind == Kind::kParquet || format.kind == Kind::kIceberg;
  if (!destination && !is_parquet) return {"COPY", start()};

  bool narrow = true;
  bool narrowed = false;
  bool times_as_text = false;
  const auto attempt = [&] {
    pgwire::Outcome outcome;
    const ScratchPool::Loan dir(services.spool_folders);
    std::optional<ExportTarget> target;
    load::ExportFiles files{
        .dir = dir.path(), .encoding_bytes = services.loader.encoding_bytes(), .take = [&](const auto& file) {
          outcome.rows = std::make_unique<FileAsCopyData>(file.path);
        }};
    if (destination) {
      // Its folder may be under the database's quota.
      if (services.meta.IsStoreFull()) throw meta::StoreIsFull();
      target.emplace(locations, services.export_sweeper, *destination, is_parquet ? ".parquet" : ".csv");
      files.take = [&](const load::ExportedFile& file) { target->Add(file.path); };
      if (target->is_folder()) files.bytes_each = load::kFileBytes;
    }
    std::unique_ptr<sql::Cursor> rows = start();
    std::vector<catalog::pb::Column> columns;
    if (is_parquet) columns = rows->TableColumns();
    narrowed = narrow && NarrowHugeIntegers(columns);
    std::vector<std::string> of_attempt;
    const uint64_t count = ExportRows(std::move(rows), columns, format, files, target, times_as_text,
                                      [&](std::string notice) { of_attempt.push_back(std::move(notice)); });
    if (target) target->Finish(dir.path());
    notices.append_range(of_attempt);
    if (format.kind == Kind::kIceberg) {
      notices.push_back(fmt::format("the table's metadata file is {}{}", target->url(), load::iceberg::kMetadataName));
    }
    outcome.tag = fmt::format("COPY {}", count);
    return outcome;
  };
  while (true) {
    try {
      return attempt();
    } catch (const Error& error) {
      if (format.kind == Kind::kIceberg && !times_as_text && error.code() == load::iceberg::kTimeBeyondDay) {
        times_as_text = true;
        notices.emplace_back("Iceberg lacks the time 24:00, so the columns of type TIME were written as text");
      } else if (narrowed && error.code() == sqlstate::kOutOfRange) {
        narrow = narrowed = false;
        notices.emplace_back("a HUGEINT has more than 38 digits, so the columns of that type were written as text");
      } else {
        throw;
      }
    }
  }
}

}  // namespace varve::coordinator
