#include "catalog/files/file_bounds.h"

#include "catalog/files/table_files.h"

namespace varve::catalog {

std::map<FileId, Bounds> BoundsOfFiles(const Table& table, const Predicate& conditions, ColumnId column) {
  const TableFiles& all = table.files();
  std::map<FileId, Bounds> found;
  const auto visit = [&](this const auto& self, const IndexNode& node) -> void {
    if (!node.versions().MayBeLiveAt(all.at)) return;
    const StatsBlock::Matches matches = node.stats().Judge(conditions);
    const std::vector<IndexedFile> files = node.Files();
    const std::vector<Bounds> rows = node.is_segment() ? node.stats().Unpack(column) : std::vector<Bounds>();
    for (size_t i = 0; i < node.size(); ++i) {
      if (matches[i] == Match::kNone) continue;
      if (!node.is_segment()) {
        self(*node.Child(i));
      } else if (files[i].IsLiveAt(all.at)) {
        found[files[i].id] = rows[i];
      }
    }
  };
  if (!all.index.empty()) visit(all.index.root());
  return found;
}

}  // namespace varve::catalog
