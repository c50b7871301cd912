#include "sql/summary/class_map.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

namespace varve::sql {
namespace {

using Entry = ClassMap::Entry;

bool HaveSameClasses(const ClassMap& one, const ClassMap& other) {
  if (&one == &other) return true;
  if (!std::ranges::equal(one.entries, other.entries, {}, &Entry::member, &Entry::member)) return false;
  absl::flat_hash_map<int64_t, int64_t> forth;
  absl::flat_hash_map<int64_t, int64_t> back;
  return std::ranges::all_of(std::views::zip(one.entries, other.entries), [&](const auto& pair) {
    const auto& [a, b] = pair;
    return forth.try_emplace(a.found, b.found).first->second == b.found &&
           back.try_emplace(b.found, a.found).first->second == a.found;
  });
}

}  // namespace

bool ClassMap::IsUnique() const { return std::ranges::adjacent_find(entries, {}, &Entry::member) == entries.end(); }

ClassChange::ClassChange(const ClassMap& before, const ClassMap& after)
    : before_(HaveSameClasses(before, after) ? after : before), after_(after) {
  if (&before_ == &after_) return;
  std::vector<Entry> differing;
  std::ranges::set_symmetric_difference(before_.entries, after_.entries, std::back_inserter(differing));
  for (const Entry& entry : differing) {
    if (moved_.empty() || moved_.back() != entry.member) moved_.push_back(entry.member);
  }
}

std::optional<std::vector<int64_t>> ClassChange::WholeClassesOf(std::span<const int64_t> members,
                                                                bool only_former) const {
  absl::flat_hash_set<int64_t> classes;
  for (const ClassMap* map : {&before_, &after_}) {
    for (const std::span<const int64_t> some : {members, std::span<const int64_t>(moved_)}) {
      for (const int64_t member : some) {
        const auto entry = std::ranges::lower_bound(map->entries, member, {}, &Entry::member);
        if (entry == map->entries.end() || entry->member != member) return std::nullopt;
        if (!only_former || map == &before_) classes.insert(entry->found);
      }
    }
  }
  // Every moved member is in one of those classes in the earlier version, so that lists them all.
  std::vector<int64_t> whole;
  for (const Entry& entry : before_.entries) {
    if (classes.contains(entry.found)) whole.push_back(entry.member);
  }
  return whole;
}

}  // namespace varve::sql
