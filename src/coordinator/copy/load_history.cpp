#include "coordinator/copy/load_history.h"

#include <ranges>
#include <set>

#include "base/error.h"

namespace varve::coordinator {

LoadHistory::LoadHistory(const std::optional<catalog::TableDefinition>& table, catalog::Snapshot& staged,
                         catalog::Snapshot& committed)
    : table_(table ? table->id : 0),
      name_(table ? table->name : catalog::TableName()),
      staged_(staged),
      committed_(committed) {
  if (const auto record = table ? staged.ObjectsOf(*table) : nullptr) record_ = *record;
}

std::optional<catalog::Version> LoadHistory::Find(uint64_t logged) const {
  return table_ == 0 ? std::nullopt : committed_.FindLoad(table_, logged);
}

std::optional<catalog::Version> LoadHistory::FindContent(uint64_t fingerprint) const {
  return Find(AsLogged(fingerprint)).or_else([&] { return Find(fingerprint); });
}

void LoadHistory::RefuseUnrecorded(std::span<const std::string> names, std::span<const uint64_t> fingerprints) const {
  std::set<catalog::Version> checked;
  for (const auto& [name, fingerprint] : std::views::zip(names, fingerprints)) {
    const auto version = Find(AsLogged(fingerprint)) ? std::nullopt : Find(fingerprint);
    // What that version recorded may have been forgotten since.
    if (!version || *version < record_.last_forgot() || !checked.insert(*version).second ||
        record_.HasEntryOf(*version))
      continue;
    throw Error(
        "55000",
        "{} has content that an earlier release loaded in version {} without recording its object; nothing was "
        "loaded. COPY the objects whose rows the table has had with MARK_LOADED, or this one without ONLY_NEW to "
        "add its rows",
        name, *version);
  }
}

}  // namespace varve::coordinator
