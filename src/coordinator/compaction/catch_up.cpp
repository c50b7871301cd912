#include "coordinator/compaction/catch_up.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "catalog/files/masked_file.h"

namespace varve::coordinator {
namespace {

// With more dead rows, the outputs would be rewritten at once.
constexpr uint64_t kRowsPerDeadRow = 16;

}  // namespace

std::optional<CaughtUp> CatchUp(std::span<const catalog::LiveFile> inputs,
                                std::span<const catalog::pb::NewFile> outputs, std::span<const load::Origins> origins,
                                const catalog::FileDiff& since, const ReadMask& read_mask,
                                const load::ReadPart& read_part) {
  std::set<catalog::FileId> removed;
  for (const catalog::LiveFile& live : since.removed) removed.insert(live.file.id());
  std::map<catalog::FileId, catalog::LiveFile> successors;
  for (const catalog::LiveFile& live : since.added) successors[catalog::DataId(live.file)] = live;
  uint64_t most_dead = 0;
  for (const catalog::LiveFile& live : inputs) most_dead += live.file.row_count() / kRowsPerDeadRow;
  const auto mask_of = [&](const catalog::LiveFile& live) {
    return live.file.has_mask() ? read_mask(live.file) : std::vector<uint32_t>();
  };

  CaughtUp result;
  std::vector<uint64_t> dead;
  for (uint64_t end = 0; const catalog::LiveFile& input : inputs) {
    const uint64_t first = std::exchange(end, end + catalog::StoredRows(input.file));
    if (!removed.contains(input.file.id())) {
      result.inputs.push_back(input);
      continue;
    }
    const auto successor = successors.find(catalog::DataId(input.file));
    const std::vector<uint32_t> before = mask_of(input);
    std::vector<uint32_t> after = successor == successors.end() ? std::vector<uint32_t>() : mask_of(successor->second);
    const bool only_lost_rows = successor != successors.end() && std::ranges::includes(after, before);
    if (dead.size() + (only_lost_rows ? after.size() : end - first) - before.size() > most_dead) return std::nullopt;
    if (only_lost_rows) {
      result.inputs.push_back(successor->second);
    } else {
      after.assign_range(std::views::iota(uint32_t{0}, static_cast<uint32_t>(end - first)));
    }
    for (const uint32_t position : after) {
      if (!std::ranges::binary_search(before, position)) dead.push_back(first + position);
    }
  }

  if (!dead.empty() && !std::ranges::all_of(origins, &load::Origins::are_known)) return std::nullopt;
  const std::vector<uint64_t> moved = load::FollowRows(origins, dead, read_part);
  auto row = moved.begin();
  for (uint64_t end = 0; const catalog::pb::NewFile& output : outputs) {
    const uint64_t first = std::exchange(end, end + output.file().row_count());
    std::vector<uint32_t>& positions = result.dead.emplace_back();
    for (; row != moved.end() && *row < end; ++row) positions.push_back(*row - first);
  }
  return result;
}

}  // namespace varve::coordinator
