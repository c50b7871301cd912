#include "scan/heat_map.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/memory/budget.h"

namespace varve::scan {
namespace {

// A column that is hot in fewer than one in so many of a kind's hot files is some analyst's, and not the dashboards'.
constexpr size_t kLeastShareDivisor = 16;

bool IsHot(const pb::HotColumn& column, const pb::HotFile& file) {
  return column.reads() > static_cast<float>(file.file().row_groups());
}

double ReadsOf(const pb::HotFile& file) {
  return std::ranges::fold_left(file.columns() | std::views::transform(&pb::HotColumn::reads), 0.0, std::plus());
}

pb::HotColumn& ColumnOf(pb::HotFile& file, catalog::ColumnId id) {
  const auto known = std::ranges::find(*file.mutable_columns(), id, &pb::HotColumn::id);
  if (known != file.mutable_columns()->end()) return *known;
  pb::HotColumn& column = *file.add_columns();
  column.set_id(id);
  return column;
}

}  // namespace

double ReadsPerByte(const pb::HotFile& file) {
  uint64_t bytes = 1;
  for (const pb::HotColumn& column : file.columns()) bytes += column.bytes();
  return ReadsOf(file) / static_cast<double>(bytes);
}

void MergeHeat(const pb::HotFile& from, pb::HotFile& into) {
  for (const pb::HotColumn& column : from.columns()) {
    if (pb::HotColumn& known = ColumnOf(into, column.id()); column.reads() > known.reads()) known = column;
  }
}

void HeatMap::NoteRead(const catalog::pb::DataFile& file, uint64_t kind, catalog::ColumnId column,
                       const std::string& type, float weight, absl::FunctionRef<uint64_t()> bytes) {
  const memory::WorkingFor shared(memory::kNobody);
  const std::lock_guard lock(mutex_);
  pb::HotColumn& known = ColumnOf(EntryOf(file, kind), column);
  if (known.type() != type) known.set_type(type);
  if (known.bytes() == 0) known.set_bytes(bytes());
  known.set_reads(known.reads() + weight);
  ++edition_;
}

void HeatMap::Inherit(const pb::HotFile& file) {
  const std::lock_guard lock(mutex_);
  pb::HotFile& known = EntryOf(file.file(), file.kind());
  reads_when_cooled_ -= ReadsOf(known);
  MergeHeat(file, known);
  reads_when_cooled_ += ReadsOf(known);
}

void HeatMap::Forget(catalog::FileId file) {
  const std::lock_guard lock(mutex_);
  files_.erase(file);
}

void HeatMap::Cool() {
  const std::lock_guard lock(mutex_);
  if (static_cast<double>(edition_ - edition_when_cooled_) < reads_when_cooled_) return;
  edition_when_cooled_ = edition_;
  reads_when_cooled_ = 0;
  for (auto& [id, file] : files_) {
    for (pb::HotColumn& column : *file.mutable_columns()) column.set_reads(column.reads() / 2);
    reads_when_cooled_ += ReadsOf(file);
  }
  absl::erase_if(files_, [](const auto& entry) { return ReadsOf(entry.second) < 1; });
}

std::vector<pb::HotFile> HeatMap::HotFiles() const {
  std::vector<pb::HotFile> hot;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, file] : files_) {
    const auto is_cold = [&](const pb::HotColumn& column) { return !IsHot(column, file); };
    if (std::ranges::all_of(file.columns(), is_cold)) continue;
    auto& columns = *hot.emplace_back(file).mutable_columns();
    columns.erase(std::ranges::remove_if(columns, is_cold).begin(), columns.end());
  }
  return hot;
}

std::vector<catalog::pb::Column> HeatMap::HotColumnsOf(uint64_t kind) const {
  std::map<catalog::ColumnId, std::pair<const pb::HotColumn*, size_t>> counts;
  size_t most = 0;
  const std::lock_guard lock(mutex_);
  for (const auto& [id, file] : files_) {
    if (file.kind() != kind) continue;
    for (const pb::HotColumn& column : file.columns()) {
      if (!IsHot(column, file)) continue;
      auto& [hottest, count] = counts[column.id()];
      if (hottest == nullptr || column.reads() > hottest->reads()) hottest = &column;
      most = std::max(most, ++count);
    }
  }
  std::vector<catalog::pb::Column> columns;
  for (const auto& [hottest, count] : counts | std::views::values) {
    if (count * kLeastShareDivisor >= most) columns.push_back(AsColumn(*hottest));
  }
  return columns;
}

uint64_t HeatMap::edition() const {
  const std::lock_guard lock(mutex_);
  return edition_;
}

pb::HotFile& HeatMap::EntryOf(const catalog::pb::DataFile& file, uint64_t kind) {
  if (files_.size() >= kMostFiles) DropColderHalf();
  const auto [entry, is_new] = files_.try_emplace(file.id());
  if (!is_new) return entry->second;
  entry->second.set_kind(kind);
  catalog::pb::DataFile& stored = *entry->second.mutable_file() = file;
  stored.clear_copy_reading();
  stored.clear_region();
  stored.clear_change();
  return entry->second;
}

void HeatMap::DropColderHalf() {
  std::vector<std::pair<double, catalog::FileId>> ranks;
  ranks.reserve(files_.size());
  for (const auto& [id, file] : files_) ranks.emplace_back(ReadsPerByte(file), id);
  std::ranges::nth_element(ranks, ranks.begin() + std::ssize(ranks) / 2);
  for (const auto& [rank, id] : ranks | std::views::take(ranks.size() / 2)) files_.erase(id);
}

catalog::pb::Column AsColumn(const pb::HotColumn& hot) {
  catalog::pb::Column column;
  column.set_id(hot.id());
  column.set_type(hot.type());
  return column;
}

}  // namespace varve::scan
