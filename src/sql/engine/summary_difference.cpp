#include "sql/engine/summary_difference.h"

#include <map>
#include <ranges>

#include "catalog/files/masked_file.h"
#include "catalog/files/table_files.h"

namespace varve::sql {

using catalog::pb::DataFile;

void Difference::Add(const catalog::Table& before, const catalog::Table& after) {
  catalog::FileDiff files = catalog::DiffFiles(&before, &after);
  std::map<catalog::FileId, DataFile> removed;
  for (catalog::LiveFile& live : files.removed) removed[catalog::DataId(live.file)] = std::move(live.file);
  for (catalog::LiveFile& live : files.added) {
    const auto same_data = removed.extract(catalog::DataId(live.file));
    if (!same_data) {
      rows += come.emplace_back(std::move(live.file)).row_count();
      continue;
    }
    // Only the mask differs. A restore may also have brought rows back.
    const DataFile& old = same_data.mapped();
    if (live.file.has_mask()) *gone.emplace_back(old).mutable_except() = live.file;
    if (old.has_mask()) *come.emplace_back(live.file).mutable_except() = old;
  }
  for (DataFile& file : removed | std::views::values) rows += gone.emplace_back(std::move(file)).row_count();
}

}  // namespace varve::sql
