#include "load/iceberg/deletes.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <unordered_map>

#include "base/files.h"
#include "load/iceberg/deletion_vector.h"
#include "load/values/exact_cast.h"

namespace varve::load::iceberg {
namespace {

using duckdb::FlatVector;
using KeyIds = std::set<int32_t>;

pb::Field RequiredLeaf(int32_t id, const char* name, const char* type) {
  pb::Field leaf;
  leaf.set_id(id);
  leaf.set_name(name);
  leaf.set_type(type);
  return leaf;
}

// As in other engines, a position beyond the file's end deletes nothing.
void Mark(DataFile& file, uint64_t position) {
  if (position < file.entry.rows()) file.dead.Add(position);
}

// Files that store the columns of an equality delete, in scans of those that store them alike.
class KeyScans {
 public:
  KeyScans(const pb::Snapshot& table, const KeyIds& ids) : table_(table), ids_(ids) {}

  void Add(const SourceFile& source, const StoredFile& stored, const pb::Entry& entry, size_t number) {
    std::vector<std::string> keys;
    for (const int32_t id : ids_)
      keys.push_back(fmt::format("{} AS k{}", stored.Key(table_.keys().at(id)), keys.size()));
    Scan& scan = scans_[{fmt::to_string(fmt::join(keys, ", ")), stored.type().ToString()}];
    scan.stored_as = stored.type();
    scan.files.push_back({source.name, source.path});
    scan.numbers.push_back(duckdb::Value::UBIGINT(number));
    scan.sequences.push_back(duckdb::Value::BIGINT(entry.sequence()));
    scan.partitions.push_back(duckdb::Value::BIGINT(entry.partition()));
  }

  std::vector<std::string> Queries() const {
    std::vector<std::string> queries;
    queries.reserve(scans_.size());
    for (const auto& [layout, scan] : scans_) {
      queries.push_back(fmt::format(
          "SELECT {}, {}::BIGINT AS file, file_row_number AS pos, {}::BIGINT AS seq, {}::BIGINT AS part FROM {}",
          layout.first, OfFileSql(scan.numbers), OfFileSql(scan.sequences), OfFileSql(scan.partitions),
          StoredScanSql(scan.files, scan.stored_as)));
    }
    return queries;
  }

  // After a join has failed: reads each file alone, so that a damaged one is named.
  void CheckEachFile(LoadSession& session) const {
    for (const auto& [layout, scan] : scans_) {
      for (const SourceFile& file : scan.files) {
        const std::string query =
            fmt::format("SELECT {} FROM {}", layout.first, StoredScanSql({&file, 1}, scan.stored_as));
        ReadingFile(file, [&] { session.Stream(query, [](auto) {}); });
      }
    }
  }

 private:
  struct Scan {
    duckdb::LogicalType stored_as;
    std::vector<SourceFile> files;
    std::vector<duckdb::Value> numbers;
    std::vector<duckdb::Value> sequences;
    std::vector<duckdb::Value> partitions;
  };

  const pb::Snapshot& table_;
  const KeyIds& ids_;
  std::map<std::pair<std::string, std::string>, Scan> scans_;  // By the keys' SQL and the stored columns.
};

class Marker {
 public:
  Marker(LoadSession& session, const Share& share, std::span<DataFile> files)
      : session_(session), share_(share), files_(files) {
    for (DataFile& file : files) by_path_.emplace(file.entry.path(), &file);
  }

  void ByPositions(const pb::Entry& deletes) {
    const auto mark = [&](auto chunk) {
      if (!FlatVector::Validity(chunk->data[0]).CheckAllValid(chunk->size()) ||
          !FlatVector::Validity(chunk->data[1]).CheckAllValid(chunk->size())) {
        throw Error(sqlstate::kBadFile, "a position delete in it is NULL");
      }
      const auto* paths = FlatVector::GetData<duckdb::string_t>(chunk->data[0]);
      DataFile* file = nullptr;
      for (size_t row = 0; row < chunk->size(); ++row) {
        if (row == 0 || paths[row] != paths[row - 1]) file = Target(deletes, paths[row].GetString());
        if (file != nullptr) Mark(*file, FlatVector::GetData<int64_t>(chunk->data[1])[row]);
      }
    };
    Reading(deletes, [&](const SourceFile& source) {
      const StoredFile stored(session_.context(), source.path, deletes, share_.snapshot);
      session_.Stream(
          fmt::format("SELECT {}, {} FROM {}", stored.Key(RequiredLeaf(kDeletedPathId, "file_path", "VARCHAR")),
                      stored.Key(RequiredLeaf(kDeletedPositionId, "pos", "BIGINT")),
                      StoredScanSql({&source, 1}, stored.type())),
          mark);
    });
  }

  void ByVector(const pb::Entry& vector) {
    DataFile* const target = Target(vector, vector.lowest_path());
    if (target == nullptr) return;
    Reading(vector, [&](const SourceFile& source) {
      if (vector.offset() > vector.bytes() || vector.length() > vector.bytes() - vector.offset()) {
        throw Error(sqlstate::kBadFile, "it ends before one of its deletion vectors does");
      }
      std::string blob(vector.length(), '\0');
      File(source.path, O_RDONLY).ReadAt(vector.offset(), blob);
      uint64_t count = 0;
      ReadDeletionVector(blob, [&](uint64_t position) {
        if (++count % STANDARD_VECTOR_SIZE == 0) session_.cancel().ThrowIfCanceled();
        Mark(*target, position);
      });
      if (count == vector.rows()) return;
      throw Error(sqlstate::kBadFile, "it deletes {} rows of a file, but its manifest says {}", count, vector.rows());
    });
  }

  // The join's condition is that of Applies.
  void ByEquality(const KeyIds& ids, bool are_global, const std::vector<const pb::Entry*>& delete_files) {
    KeyScans deletes(share_.snapshot, ids);
    for (const pb::Entry* entry : delete_files) {
      Reading(*entry, [&](const SourceFile& source) {
        const StoredFile stored(session_.context(), source.path, *entry, share_.snapshot);
        if (!std::ranges::all_of(ids, std::bind_front(&StoredFile::Has, &stored))) {
          throw Error(sqlstate::kBadFile, "it lacks a column by which it deletes");
        }
        deletes.Add(source, stored, *entry, 0);
      });
    }
    KeyScans data(share_.snapshot, ids);
    for (const auto& [number, file] : std::views::enumerate(files_)) {
      if (std::ranges::none_of(delete_files, [&](const auto* entry) { return Applies(*entry, file.entry); })) continue;
      ReadingFile(file.source, [&] { data.Add(file.source, file.stored, file.entry, number); });
    }
    std::string condition = are_global ? "" : "r.part = d.part AND ";
    for (size_t i = 0; i < ids.size(); ++i) condition += fmt::format("r.k{0} IS NOT DISTINCT FROM d.k{0} AND ", i);
    const auto mark = [&](auto chunk) {
      const auto* numbers = FlatVector::GetData<int64_t>(chunk->data[0]);
      const auto* positions = FlatVector::GetData<int64_t>(chunk->data[1]);
      for (size_t row = 0; row < chunk->size(); ++row) Mark(files_[numbers[row]], positions[row]);
    };
    try {
      for (const std::string& rows : data.Queries()) {
        session_.Stream(fmt::format("SELECT r.file, r.pos FROM ({}) r SEMI JOIN ({}) d ON {}r.seq < d.seq", rows,
                                    fmt::join(deletes.Queries(), " UNION ALL "), condition),
                        mark);
      }
    } catch (const Error&) {
      deletes.CheckEachFile(session_);
      data.CheckEachFile(session_);
      throw;
    }
  }

 private:
  DataFile* Target(const pb::Entry& deletes, const std::string& path) const {
    const auto found = by_path_.find(path);
    return found != by_path_.end() && Applies(deletes, found->second->entry) ? found->second : nullptr;
  }

  void Reading(const pb::Entry& deletes, const std::function<void(const SourceFile&)>& read) const {
    const SourceFile source{deletes.path(), share_.delete_files.at(deletes.key())};
    ReadingFile(source, [&] { read(source); });
  }

  LoadSession& session_;
  const Share& share_;
  const std::span<DataFile> files_;
  std::unordered_map<std::string, DataFile*> by_path_;
};

}  // namespace

void MarkDeadRows(LoadSession& session, const Share& share, std::span<DataFile> files) {
  Marker marker(session, share, files);
  std::map<std::pair<KeyIds, bool>, std::vector<const pb::Entry*>> by_keys;
  for (const pb::Entry& deletes : share.snapshot.deletes()) {
    if (deletes.content() == pb::Entry::POSITION_DELETES) {
      marker.ByPositions(deletes);
    } else if (deletes.content() == pb::Entry::DELETION_VECTOR) {
      marker.ByVector(deletes);
    } else {
      by_keys[{KeyIds(deletes.key_ids().begin(), deletes.key_ids().end()), deletes.partition() == 0}].push_back(
          &deletes);
    }
  }
  for (const auto& [kind, delete_files] : by_keys) marker.ByEquality(kind.first, kind.second, delete_files);
}

}  // namespace varve::load::iceberg
