#include "catalog/state/ranged_files.h"

#include <algorithm>
#include <ranges>

#include "catalog/files/file_checksums.h"
#include "catalog/files/table_files.h"
#include "catalog/state/state.h"

namespace varve::catalog {
namespace {

RangedFile::Range RangeOf(const Bounds& bounds) {
  if (!bounds.Has(Bounds::kHasMin) || !bounds.Has(Bounds::kHasMax)) return std::nullopt;
  return RangedFile::Range(std::in_place, bounds.min.view(), bounds.max.view());
}

struct Search {
  void Visit(const IndexNode& node) {
    if (found.size() == limit || !node.versions().MayBeLiveAt(at)) return;
    for (const IndexNodePtr& child : node.Children() | std::views::reverse) Visit(*child);
    if (!node.is_segment()) return;
    const std::vector<StatsRow> stats = column == 0 ? std::vector<StatsRow>(node.size()) : node.stats().Unpack();
    const std::vector<IndexedFile> files = node.Files();
    for (const auto& [file, row] : std::views::zip(files, stats) | std::views::reverse) {
      if (!file.IsLiveAt(at) || found.size() == limit) continue;
      RangedFile& ranged = found.emplace_back(LiveFile{file.ToDataFile(), file.added});
      ranged.range = RangeOf(row.Find(column));
      for (const ColumnId other : more) ranged.more_ranges.push_back(RangeOf(row.Find(other)));
    }
  }

  ColumnId column;
  Version at;
  size_t limit;
  std::vector<ColumnId> more;
  std::vector<RangedFile> found;
};

void FindUnchecked(const IndexNode& node, Version at, size_t limit, std::vector<LiveFile>& found) {
  if (found.size() == limit || !node.versions().MayBeLiveAt(at)) return;
  for (const IndexNodePtr& child : node.Children()) FindUnchecked(*child, at, limit, found);
  if (!node.is_segment()) return;
  for (const IndexedFile& file : node.Files()) {
    if (file.footer_checksum != kUnchecked || !file.IsLiveAt(at) || found.size() == limit) continue;
    found.push_back({file.ToDataFile(), file.added});
  }
}

void VisitUnchecked(const IndexNode& node, const VisitFile& visit) {
  for (const IndexNodePtr& child : node.Children()) VisitUnchecked(*child, visit);
  for (const IndexedFile& file : node.Files()) {
    if (file.footer_checksum == kUnchecked) visit(file.data_id(), file.bytes);
  }
}

}  // namespace

void ForEachUncheckedFile(const Catalog& catalog, const VisitFile& visit) {
  for (const TableHistory& history : catalog.state().tables.all() | std::views::values) {
    for (const FileIndex& index : history.indexes()) {
      if (!index.empty()) VisitUnchecked(index.root(), visit);
    }
  }
}

std::vector<LiveFile> UncheckedFiles(const Table& table, size_t limit) {
  const TableFiles& files = table.files();
  std::vector<LiveFile> found;
  if (!files.index.empty()) FindUnchecked(files.index.root(), files.at, limit, found);
  return found;
}

std::vector<RangedFile> NewestFiles(const Table& table, ColumnId column, size_t limit, std::vector<ColumnId> more) {
  const TableFiles& files = table.files();
  Search search{column, files.at, limit, std::move(more)};
  if (!files.index.empty()) search.Visit(files.index.root());
  std::ranges::reverse(search.found);
  return std::move(search.found);
}

}  // namespace varve::catalog
