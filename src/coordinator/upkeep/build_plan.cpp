#include "coordinator/upkeep/build_plan.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/file_bounds.h"
#include "catalog/files/masked_file.h"

namespace varve::coordinator {
namespace {

using catalog::DerivedPart;
using catalog::pb::DataFile;

// So few rows are scanned about as fast as a further file is opened. A small table's limit is lower.
constexpr uint64_t kFewestRows = 1 << 16;
constexpr uint64_t kSmallestShareOfTable = 16;
constexpr double kTolerableLoss = 0.1;
// Compaction soon replaces files this much smaller than the largest, so they share no part with those.
constexpr uint64_t kSmallerBy = 8;
// A part is built again with its new neighbours only if that grows it by half, so a row is built a few times.
constexpr uint64_t kMergesUpTo = 2;
constexpr uint64_t kLiveBytesForEachPastByte = 4;
// A query pays for each part, and a key with many values shrinks only large ones. So parts grow with their table.
constexpr double kUsualParts = 64;
// One worker sorts such a part.
constexpr double kMostGrowthOfCopy = 4;

uint64_t RowsOf(const auto& files) {
  uint64_t rows = 0;
  for (const DataFile& file : files) rows += file.row_count() + file.mask().dead_rows();
  return rows;
}

// A part's live sources, or a file that has no part.
struct Piece {
  const DerivedPart* part = nullptr;
  PlannedBuild build;
  bool is_due = true;
};

void Judge(Piece& piece, const BuildRules& rules) {
  piece.build.rows = RowsOf(piece.build.sources);
  const auto rows = static_cast<double>(piece.build.rows);
  double loss = 1;
  if (piece.part) {
    const auto& sources = piece.part->stored.sources();
    const double gone = 1 - rows / static_cast<double>(RowsOf(sources));
    loss = std::max(gone, rules.decay(*piece.part, piece.build.sources));
    if (gone > 0 && rules.outlives_source(*piece.part)) loss = std::max(loss, kTolerableLoss);
    piece.is_due = rules.is_complete ? loss > 0 : loss >= kTolerableLoss;
  }
  piece.build.unserved_rows = loss * rows;
}

std::vector<Piece> PiecesOf(const catalog::DerivedSet& set, const std::vector<DataFile>& files,
                            const BuildRules& rules) {
  std::vector<Piece> pieces;
  std::map<const DerivedPart*, size_t> places;
  for (const DataFile& file : files) {
    const DerivedPart* part = set.PartOf(file);
    const size_t place = part ? places.try_emplace(part, pieces.size()).first->second : pieces.size();
    if (place == pieces.size()) pieces.push_back({.part = part});
    pieces[place].build.sources.push_back(file);
  }
  for (Piece& piece : pieces) Judge(piece, rules);
  return pieces;
}

void Add(PlannedBuild& build, const PlannedBuild& more) {
  build.sources.append_range(more.sources);
  build.rows += more.rows;
  build.unserved_rows += more.unserved_rows;
}

// Each run of due pieces, with the small parts before it.
void Gather(const std::vector<Piece>& lane, uint64_t fewest_rows, uint64_t most_rows,
            std::vector<PlannedBuild>& builds) {
  size_t taken = 0;
  for (size_t begin = 0, end = 0; begin < lane.size(); begin = end) {
    end = begin + 1;
    if (!lane[begin].is_due) continue;
    uint64_t rows = lane[begin].build.rows;
    bool replaces = lane[begin].part != nullptr;
    for (; end < lane.size() && lane[end].is_due && rows + lane[end].build.rows <= most_rows; ++end) {
      rows += lane[end].build.rows;
      replaces |= lane[end].part != nullptr;
    }
    if (rows < fewest_rows && !replaces) continue;
    for (; begin > taken; --begin) {
      const uint64_t more = lane[begin - 1].build.rows;
      if (more > kMergesUpTo * rows || rows + more > most_rows) break;
      rows += more;
    }
    builds.emplace_back();
    for (size_t i = begin; i < end; ++i) Add(builds.back(), lane[i].build);
    taken = end;
  }
}

bool IsTime(const catalog::pb::Column& column) {
  return column.type() == "DATE" || column.type().starts_with("TIMESTAMP");
}

// Returns the files in the order of their latest times, each with the rank of that time.
std::vector<std::pair<DataFile, size_t>> RankedByTime(const catalog::Table& table) {
  std::vector<std::pair<DataFile, size_t>> files;
  for (catalog::LiveFile& live : table.Prune({})) files.emplace_back(std::move(live.file), files.size());
  const catalog::TableDefinition& definition = table.definition();
  const auto first = std::ranges::find_if(definition.columns, IsTime);
  const catalog::ColumnId period = definition.options.period().column_id();
  if (first == definition.columns.end() && period == 0) return files;
  auto bounds = catalog::BoundsOfFiles(table, {}, period != 0 ? period : first->id());
  const auto end_of = [&](const auto& file) { return bounds[file.first.id()].max.view(); };
  std::ranges::stable_sort(files, {}, end_of);
  for (size_t i = 0; i < files.size(); ++i)
    files[i].second = i > 0 && end_of(files[i]) == end_of(files[i - 1]) ? files[i - 1].second : i;
  return files;
}

}  // namespace

std::vector<DataFile> FilesByTime(const catalog::Table& table) {
  return {std::from_range, RankedByTime(table) | std::views::keys | std::views::as_rvalue};
}

std::map<catalog::FileId, double> AgesOfFiles(const catalog::Table& table) {
  std::map<catalog::FileId, double> ages;
  uint64_t later_rows = 0;
  const auto end_together = [](const auto& one, const auto& other) { return one.second == other.second; };
  for (const auto files : RankedByTime(table) | std::views::reverse | std::views::chunk_by(end_together)) {
    const double age = static_cast<double>(later_rows) / static_cast<double>(table.row_count() + 1);
    for (const DataFile& file : files | std::views::keys) {
      ages[catalog::DataId(file)] = age;
      later_rows += file.row_count();
    }
  }
  return ages;
}

Density DensityOf(const catalog::DerivedSet& set) {
  double source_rows = 0;
  Density sum{.rows = 0};
  for (const auto& part : set.parts | std::views::values) {
    const auto rows = static_cast<double>(RowsOf(part->stored.sources()) + part->stored.state().rows());
    source_rows += rows;
    sum.bytes += static_cast<double>(catalog::BytesOf(part->stored));
    for (const auto& file : part->stored.files()) sum.rows += static_cast<double>(file.file().row_count());
  }
  return source_rows == 0 ? Density() : Density{sum.rows / source_rows, sum.bytes / source_rows};
}

std::vector<PlannedBuild> PlanBuilds(const catalog::DerivedSet& set, const std::vector<DataFile>& files,
                                     const BuildRules& rules) {
  if (files.empty()) return {};
  const auto largest_of = [](const std::vector<DataFile>& some) {
    return std::ranges::max(some | std::views::transform(&DataFile::row_count));
  };
  const uint64_t largest = largest_of(files);
  std::array<std::vector<Piece>, 2> lanes;
  for (Piece& piece : PiecesOf(set, files, rules)) {
    lanes[largest_of(piece.build.sources) * kSmallerBy < largest ? 1 : 0].push_back(std::move(piece));
  }
  const uint64_t fewest_rows = rules.is_complete ? 0 : std::min(kFewestRows, RowsOf(files) / kSmallestShareOfTable);
  const double usual_rows = static_cast<double>(rules.most_source_rows);
  const double growth = std::max(1.0, static_cast<double>(RowsOf(files)) / kUsualParts / usual_rows);
  const double own_rows = static_cast<double>(rules.full_part_rows) * std::min(growth, kMostGrowthOfCopy);
  const double most_rows = std::min(usual_rows * growth, own_rows / DensityOf(set).rows);
  std::vector<PlannedBuild> builds;
  for (const auto& lane : lanes) Gather(lane, fewest_rows, static_cast<uint64_t>(most_rows), builds);
  return builds;
}

std::vector<catalog::PartId> PlanDrops(const catalog::DerivedSet& set, const std::vector<DataFile>& live,
                                       const BuildRules& rules) {
  std::set<const DerivedPart*> serving;
  uint64_t room = 0;
  for (const DataFile& file : live) {
    const DerivedPart* part = set.PartOf(file);
    if (part && serving.insert(part).second) room += catalog::BytesOf(part->stored) / kLiveBytesForEachPastByte;
  }
  std::vector<catalog::PartId> drops;
  for (const auto& [id, part] : set.parts | std::views::reverse) {
    if (serving.contains(part.get())) continue;
    if (const uint64_t bytes = catalog::BytesOf(part->stored); bytes < room && !rules.outlives_source(*part)) {
      room -= bytes;
    } else {
      drops.push_back(id);
    }
  }
  return drops;
}

}  // namespace varve::coordinator
