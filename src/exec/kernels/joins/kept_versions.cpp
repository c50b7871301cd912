#include "exec/kernels/joins/kept_versions.h"

#include <algorithm>
#include <ranges>

#include "base/memory/budget.h"

namespace varve::exec::kernels {
namespace {

// Scans of listed files all have this ID, whichever tables those are of.
constexpr uint64_t kNoTable = 0;
// Queries and steps that began before a write have mostly ended by then.
constexpr Duration kOutdatedAfter = 20s;
// The table may have been dropped by then, so its parts are left to the order of their last use.
constexpr Duration kForgottenAfter = 1h;

}  // namespace

std::vector<std::string> KeptVersions::NoteUse(uint64_t table, const std::string& files, Instant now) {
  if (table == kNoTable) return {};
  const memory::WorkingFor shared(memory::kNobody);
  const std::lock_guard lock(mutex_);
  if (!tables_.contains(table)) {
    const auto is_old = [&](const Version& version) { return now - version.used > kForgottenAfter; };
    std::erase_if(tables_,
                  [&](const auto& one) { return std::ranges::all_of(one.second | std::views::values, is_old); });
  }
  auto& versions = tables_[table];
  versions[files].used = now;
  std::vector<std::string> outdated;
  std::erase_if(versions, [&](const auto& version) {
    const bool is_outdated = now - version.second.used > kOutdatedAfter;
    if (is_outdated) outdated.append_range(version.second.names);
    return is_outdated;
  });
  return outdated;
}

void KeptVersions::NotePart(uint64_t table, const std::string& files, const std::string& name, Instant now) {
  if (table == kNoTable) return;
  const memory::WorkingFor shared(memory::kNobody);
  const std::lock_guard lock(mutex_);
  Version& version = tables_[table][files];
  version.used = now;
  if (!std::ranges::contains(version.names, name)) version.names.push_back(name);
}

}  // namespace varve::exec::kernels
