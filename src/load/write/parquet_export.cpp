#include "load/write/parquet_export.h"

#include <map>

#include "base/error.h"
#include "embedded/instance.h"
#include "load/values/exported_places.h"
#include "load/write/library_encoder.h"
#include "load/write/row_group_line.h"

namespace varve::load {
namespace {

constexpr size_t kEncoderThreads = 4;
constexpr uint64_t kMostEncodingBytes = 2 * kRowGroupBytes;
// Every reader parses a footer whole, and several refuse one of 100 MB. A part ends once its runs of places have the
// first size, and a single file is refused past the second.
constexpr size_t kPlacesBytesOfPart = 4 << 20;
constexpr size_t kMostPlacesBytes = 64 << 20;
// Far above what the rows in flight take. The node's own limit is the one that binds.
constexpr uint64_t kInstanceBytes = 1ULL << 50;

// For all exports of the process. An instance and threads for each would take megabytes that cannot be refused.
struct SharedTools {
  static SharedTools& Get() {
    const memory::WorkingFor shared(memory::kNobody);
    static SharedTools& tools = *new SharedTools;
    return tools;
  }

  duckdb::DuckDB database{nullptr, embedded::InstanceConfig({.memory_bytes = kInstanceBytes}).get()};
  ThreadPool threads{std::max(kEncoderThreads, UsableCpus())};
};

class Exporter {
 public:
  Exporter(const std::vector<catalog::pb::Column>& columns, const ExportFiles& files, Readers readers)
      : columns_(columns),
        files_(files),
        readers_(readers),
        encoder_(*connection_.context, columns, files.dir, readers),
        groups_(SharedTools::Get().threads, {kEncoderThreads, std::min(files.encoding_bytes, kMostEncodingBytes)},
                [this](Chunks chunks) {
                  return [this, group = encoder_.Encode(std::move(chunks))](bool) { Write(*group); };
                }) {
    for (size_t i = 0; i < columns.size(); ++i) {
      if (columns[i].keeps_places()) places_.try_emplace(i);
    }
  }

  void Append(duckdb::DataChunk& rows) {
    for (size_t next = columns_.size(); auto& [column, recorder] : places_)
      recorder.Add(rows.data[column], rows.data.at(next++), rows.size());
    duckdb::DataChunk listed;
    for (size_t i = 0; i < columns_.size(); ++i) listed.data.emplace_back(rows.data[i]);
    listed.SetCardinality(rows.size());
    groups_.AppendCopy(listed);
  }

  void Finish() {
    groups_.Finish();
    if (files_begun_ == 0) BeginFile();
    if (writer_) EndFile();
  }

 private:
  void Write(LibraryRowGroup& group) {
    if (!writer_) BeginFile();
    writer_->FlushRowGroup(group.pages);
    file_.rows += group.rows;
    for (size_t i = 0; i < summaries_.size(); ++i) summaries_[i].Merge(group.summaries[i]);
    size_t places_bytes = 0;
    for (auto& [column, recorder] : places_) {
      recorder.Take(group.rows, runs_of_file_[column]);
      places_bytes += runs_of_file_[column].size();
    }
    const bool has_parts = files_.bytes_each != UINT64_MAX;
    if (writer_->FileSize() >= files_.bytes_each || (has_parts && places_bytes >= kPlacesBytesOfPart)) return EndFile();
    if (places_bytes > kMostPlacesBytes) {
      throw Error(sqlstate::kLimitExceeded,
                  "one Parquet file cannot note the trailing zeros of so many numerics; export to a folder, or cast "
                  "them to numeric(p, s)");
    }
  }

  void BeginFile() {
    summaries_.assign(columns_.size(), {});
    file_ = {files_.dir / fmt::format("{}-{}", files_.prefix, files_begun_++), 0, &summaries_};
    writer_ = NewParquetWriter(*connection_.context, columns_, file_.path, Dictionaries::kWhereTheyPay, readers_);
  }

  void EndFile() {
    for (const auto& [column, runs] : std::exchange(runs_of_file_, {})) writer_->AddKeyValue(PlacesKey(column), runs);
    std::exchange(writer_, nullptr)->Finalize();
    files_.take(file_);
  }

  const std::vector<catalog::pb::Column>& columns_;
  const ExportFiles& files_;
  const Readers readers_;
  duckdb::Connection connection_{SharedTools::Get().database};
  const LibraryEncoder encoder_;
  size_t files_begun_ = 0;
  ExportedFile file_;
  std::vector<ColumnSummary> summaries_;
  std::map<size_t, PlacesRecorder> places_;  // Both are by column.
  std::map<size_t, std::string> runs_of_file_;
  std::unique_ptr<duckdb::ParquetWriter> writer_;
  RowGroupLine groups_;
};

}  // namespace

uint64_t ExportParquet(const RowSource& rows, const std::vector<catalog::pb::Column>& columns, const ExportFiles& files,
                       Readers readers) {
  return embedded::IntoDuckDb([&] {
    Exporter exporter(columns, files, readers);
    uint64_t count = 0;
    while (duckdb::DataChunk* chunk = rows()) {
      if (chunk->size() > 0) exporter.Append(*chunk);
      count += chunk->size();
    }
    exporter.Finish();
    return count;
  });
}

}  // namespace varve::load
