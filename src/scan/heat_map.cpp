#include "scan/heat_map.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "base/memory/budget.h"

namespace varve::scan {
namespace {

// A column that is hot in fewer than one in so many of a kind's hot files is some analyst's, and not the dashboards'.
constexpr size_t kLeastShareDivisor = 16;
// These are what the messages take in memory, with a column's type and a part's description of its file.
constexpr uint64_t kBytesOfColumn = 112;
constexpr uint64_t kBytesOfPart = 384;

uint64_t MemoryOf(const pb::HotFile& part) {
  return kBytesOfPart + kBytesOfColumn * part.columns_size() + sizeof(uint32_t) * part.row_groups_size();
}

uint32_t CountRowGroups(const pb::HotFile& part) {
  return part.row_groups().empty() ? part.file().row_groups() : part.row_groups_size();
}

bool IsHot(const pb::HotColumn& column, const pb::HotFile& part) {
  return column.reads() > static_cast<float>(CountRowGroups(part));
}

void AddRowGroup(pb::HotFile& part, uint32_t row_group) {
  auto& listed = *part.mutable_row_groups();
  const auto place = std::ranges::lower_bound(listed, row_group) - listed.begin();
  if (place < listed.size() && listed[static_cast<int>(place)] == row_group) return;
  listed.Add(row_group);
  std::rotate(listed.begin() + place, listed.end() - 1, listed.end());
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

uint64_t KeyOf(const pb::HotFile& part) { return part.placement_key() != 0 ? part.placement_key() : part.file().id(); }

std::vector<uint32_t> RowGroupsOf(const pb::HotFile& part) {
  if (part.row_groups().empty()) return {std::from_range, std::views::iota(0U, part.file().row_groups())};
  return {std::from_range, part.row_groups()};
}

uint64_t BytesOf(const pb::HotFile& part) {
  uint64_t bytes = 0;
  for (const pb::HotColumn& column : part.columns()) bytes += column.bytes();
  return bytes * CountRowGroups(part) / std::max(part.file().row_groups(), 1U);
}

double ReadsPerByte(const pb::HotFile& file) { return ReadsOf(file) / static_cast<double>(BytesOf(file) + 1); }

void MergeHeat(const pb::HotFile& from, pb::HotFile& into) {
  into.set_joined(into.joined() || from.joined());
  for (const uint32_t row_group : RowGroupsOf(from)) AddRowGroup(into, row_group);
  for (const pb::HotColumn& column : from.columns()) {
    if (pb::HotColumn& known = ColumnOf(into, column.id()); column.reads() > known.reads()) known = column;
  }
}

void HeatMap::NoteRead(const catalog::pb::DataFile& file, uint64_t kind, catalog::ColumnId column,
                       const std::string& type, Read read, absl::FunctionRef<uint64_t()> bytes) {
  const memory::WorkingFor shared(memory::kNobody);
  const std::lock_guard lock(mutex_);
  pb::HotFile& part = PartOf(file, kind, read.placement_key);
  bytes_ -= MemoryOf(part);
  part.set_joined(read.joined);
  AddRowGroup(part, read.row_group);
  pb::HotColumn& known = ColumnOf(part, column);
  bytes_ += MemoryOf(part);
  if (known.type() != type) known.set_type(type);
  if (known.bytes() == 0) known.set_bytes(bytes());
  // A worker keeps what it has built from a joined table, so it reads that once however often it is joined.
  known.set_reads(known.reads() + (read.joined ? 2.F : 1.F));
  ++edition_;
}

void HeatMap::Inherit(const pb::HotFile& file) {
  const std::lock_guard lock(mutex_);
  pb::HotFile& known = PartOf(file.file(), file.kind(), file.placement_key());
  reads_when_cooled_ -= ReadsOf(known);
  bytes_ -= MemoryOf(known);
  MergeHeat(file, known);
  bytes_ += MemoryOf(known);
  reads_when_cooled_ += ReadsOf(known);
}

void HeatMap::Forget(catalog::FileId file) {
  const std::lock_guard lock(mutex_);
  const auto found = files_.find(file);
  if (found == files_.end()) return;
  for (const pb::HotFile& part : found->second) bytes_ -= MemoryOf(part);
  files_.erase(found);
}

void HeatMap::Cool() {
  const std::lock_guard lock(mutex_);
  if (static_cast<double>(edition_ - edition_when_cooled_) < reads_when_cooled_) return;
  edition_when_cooled_ = edition_;
  reads_when_cooled_ = 0;
  for (auto& [id, parts] : files_) {
    for (pb::HotFile& part : parts) {
      for (pb::HotColumn& column : *part.mutable_columns()) column.set_reads(column.reads() / 2);
      reads_when_cooled_ += ReadsOf(part);
    }
    std::erase_if(parts, [](const pb::HotFile& part) { return ReadsOf(part) < 1; });
  }
  absl::erase_if(files_, [](const auto& entry) { return entry.second.empty(); });
  CountBytes();
}

std::vector<pb::HotFile> HeatMap::HotFiles() const {
  std::vector<pb::HotFile> hot;
  const std::lock_guard lock(mutex_);
  for (const pb::HotFile& part : files_ | std::views::values | std::views::join) {
    const auto is_cold = [&](const pb::HotColumn& column) { return !IsHot(column, part); };
    if (std::ranges::all_of(part.columns(), is_cold)) continue;
    auto& columns = *hot.emplace_back(part).mutable_columns();
    columns.erase(std::ranges::remove_if(columns, is_cold).begin(), columns.end());
  }
  return hot;
}

std::vector<catalog::pb::Column> HeatMap::HotColumnsOf(uint64_t kind) const {
  std::map<catalog::ColumnId, std::pair<const pb::HotColumn*, size_t>> counts;
  size_t most = 0;
  const std::lock_guard lock(mutex_);
  for (const pb::HotFile& part : files_ | std::views::values | std::views::join) {
    if (part.kind() != kind) continue;
    for (const pb::HotColumn& column : part.columns()) {
      if (!IsHot(column, part)) continue;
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

pb::HotFile& HeatMap::PartOf(const catalog::pb::DataFile& file, uint64_t kind, uint64_t placement_key) {
  if (files_.size() >= kMostFiles || bytes_ > most_bytes_) DropColderHalf();
  Parts& parts = files_[file.id()];
  if (const auto known = std::ranges::find(parts, placement_key, &pb::HotFile::placement_key); known != parts.end())
    return *known;
  pb::HotFile& part = parts.emplace_back();
  part.set_kind(kind);
  part.set_placement_key(placement_key);
  catalog::pb::DataFile& stored = *part.mutable_file() = file;
  stored.clear_copy_reading();
  stored.clear_region();
  stored.clear_change();
  bytes_ += MemoryOf(part);
  return part;
}

void HeatMap::DropColderHalf() {
  std::vector<std::pair<double, catalog::FileId>> ranks;
  ranks.reserve(files_.size());
  for (const auto& [id, parts] : files_)
    ranks.emplace_back(std::ranges::max(parts | std::views::transform(ReadsPerByte)), id);
  std::ranges::nth_element(ranks, ranks.begin() + std::ssize(ranks) / 2);
  for (const auto& [rank, id] : ranks | std::views::take((ranks.size() + 1) / 2)) files_.erase(id);
  CountBytes();
}

void HeatMap::CountBytes() {
  bytes_ = 0;
  for (const pb::HotFile& part : files_ | std::views::values | std::views::join) bytes_ += MemoryOf(part);
}

catalog::pb::Column AsColumn(const pb::HotColumn& hot) {
  catalog::pb::Column column;
  column.set_id(hot.id());
  column.set_type(hot.type());
  return column;
}

}  // namespace varve::scan
