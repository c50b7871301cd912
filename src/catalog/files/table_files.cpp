#include "catalog/files/table_files.h"

#include <algorithm>
#include <optional>

#include "catalog/files/implied_stats.h"

namespace varve::catalog {
namespace {

class IndexedTable final : public Table {
 public:
  IndexedTable(std::shared_ptr<const TableDefinition> definition, TableFiles files)
      : definition_(std::move(definition)), files_(std::move(files)) {}

  const TableDefinition& definition() const override { return *definition_; }
  const TableFiles& files() const override { return files_; }
  uint64_t row_count() const override { return files_.row_count; }
  uint64_t file_count() const override { return files_.file_count; }

  std::optional<Version> last_change() const override {
    return files_.committed ? std::optional(files_.at) : std::nullopt;
  }

  std::vector<LiveFile> Prune(const Predicate& predicate) const override {
    return files_.index.Prune(ForIndex(predicate), files_.at);
  }

  std::vector<LiveFile> PruneTo(const Predicate& predicate, Match match, uint64_t enough_rows) const override {
    return files_.index.PruneTo(ForIndex(predicate), files_.at, match, enough_rows);
  }

  FileCount Count(const Predicate& predicate) const override {
    return files_.index.Count(ForIndex(predicate), files_.at);
  }

  pb::ColumnStats Summarize(ColumnId column) const override {
    // Whatever a plan made of the values in hidden rows, its user could observe.
    if (definition_->options.has_row_rule()) return Bounds().ToStats(column);
    const auto has_absent_value = [&](const pb::Column& known) {
      return known.id() == column && known.has_absent_value();
    };
    const bool is_known = std::ranges::none_of(definition_->columns, has_absent_value);
    pb::ColumnStats stats = (is_known ? files_.index.Enclose(column) : Bounds()).ToStats(column);
    stats.set_distinct_count(std::min(files_.index.EstimateDistinct(column), files_.row_count));
    return stats;
  }

 private:
  Predicate ForIndex(const Predicate& predicate) const {
    if (!definition_->options.has_row_rule()) return WithAbsentValues(predicate, definition_->columns);
    return WithAbsentValues(predicate, ScannedColumns(*definition_));
  }

  std::shared_ptr<const TableDefinition> definition_;
  TableFiles files_;
};

// Empty unless the later index holds the whole story since `before`.
std::optional<IndexDiff> DiffInOneIndex(const TableFiles& before, const TableFiles& after) {
  const bool in_order = before.committed && (before.at < after.at || (before.at == after.at && after.committed));
  if (!in_order || before.table != after.table || before.generation != after.generation) return std::nullopt;
  IndexDiff diff{after.index.OnlyAt(after.at, before.at), after.index.OnlyAt(before.at, after.at)};
  const bool none_collected = before.file_count + diff.added.ids.size() == after.file_count + diff.removed.ids.size();
  return none_collected ? std::optional(std::move(diff)) : std::nullopt;
}

}  // namespace

std::shared_ptr<const Table> MakeTable(std::shared_ptr<const TableDefinition> definition, TableFiles files) {
  return std::make_shared<IndexedTable>(std::move(definition), std::move(files));
}

std::vector<pb::Column> ScannedColumns(const TableDefinition& table) {
  std::vector<pb::Column> columns = table.columns;
  for (const pb::Column& ruled : table.options.row_rule().columns()) {
    if (ruled.id() != 0 && !std::ranges::contains(columns, ruled.id(), &pb::Column::id)) columns.push_back(ruled);
  }
  return columns;
}

IndexDiff Diff(const TableFiles& before, const TableFiles& after) {
  std::optional<IndexDiff> diff = DiffInOneIndex(before, after);
  if (!diff) diff = {after.index.OnlyAt(after.at, 0), before.index.OnlyAt(before.at, 0)};
  // A file that was restored or cloned is in both.
  const IdSet added = std::exchange(diff->added.ids, diff->added.ids.Without(diff->removed.ids));
  diff->removed.ids = diff->removed.ids.Without(added);
  return *std::move(diff);
}

FileDiff DiffFiles(const Table* before, const Table* after) {
  const TableFiles none;
  const TableFiles& old_files = before ? before->files() : none;
  const TableFiles& new_files = after ? after->files() : none;
  const IndexDiff diff = Diff(old_files, new_files);
  return {new_files.index.List(diff.added, new_files.at), old_files.index.List(diff.removed, old_files.at)};
}

}  // namespace varve::catalog
