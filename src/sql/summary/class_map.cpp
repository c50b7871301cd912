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
  absl::flat_hash_map<Digest, Digest> forth;
  absl::flat_hash_map<Digest, Digest> back;
  return std::ranges::all_of(std::views::zip(one.entries, other.entries), [&](const auto& pair) {
    const auto& [a, b] = pair;
    return forth.try_emplace(a.found, b.found).first->second == b.found &&
           back.try_emplace(b.found, a.found).first->second == a.found;
  });
}

}  // namespace

const Entry* ClassMap::Find(const Member& value) const {
  const auto entry = std::ranges::lower_bound(entries, value, {}, &Entry::member);
  return entry != entries.end() && entry->member == value ? &*entry : nullptr;
}

std::vector<int64_t> CodesOf(const Members& members) {
  std::vector<int64_t> codes;
  std::ranges::unique_copy(members | std::views::transform(&ClassMap::Member::code), std::back_inserter(codes));
  return codes;
}

bool ClassMap::IsUnique() const { return std::ranges::adjacent_find(entries, {}, &Entry::member) == entries.end(); }

ClassChange::ClassChange(const ClassMap& before, const ClassMap& after)
    : before_(HaveSameClasses(before, after) ? after : before), after_(after) {
  if (&before_ == &after_) return;
  std::vector<Entry> differing;
  std::ranges::set_symmetric_difference(before_.entries, after_.entries, std::back_inserter(differing));
  for (const Entry& entry : differing) {
    if (moved_.empty() || moved_.back() != entry.member) moved_.push_back(entry.member);
  }
  moved_codes_ = CodesOf(moved_);
}

std::optional<Members> ClassChange::WholeClassesOf(std::span<const ClassMap::Member> members, bool only_former) const {
  absl::flat_hash_set<Digest> classes;
  for (const ClassMap* map : {&before_, &after_}) {
    for (const auto some : {members, std::span(moved_)}) {
      for (const ClassMap::Member& member : some) {
        const Entry* entry = map->Find(member);
        if (entry == nullptr) return std::nullopt;
        if (!only_former || map == &before_) classes.insert(entry->found);
      }
    }
  }
  // Every moved member is in one of those classes in the earlier version, so that lists them all.
  Members whole;
  for (const Entry& entry : before_.entries) {
    if (classes.contains(entry.found)) whole.push_back(entry.member);
  }
  return whole;
}

}  // namespace varve::sql
