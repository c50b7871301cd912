#include "catalog/tables/tags.h"

#include <absl/strings/ascii.h>

#include <ranges>

#include "base/error.h"
#include "base/text.h"
#include "catalog/limits.h"
#include "catalog/snapshot.h"

namespace varve::catalog {

Tags::Tags(const pb::SavedTags& saved) : ended_(saved.ended().begin(), saved.ended().end()) {
  for (const pb::Tag& tag : saved.tags()) {
    by_name_[tag.name()] = tag;
    versions_.insert(tag.version());
  }
}

void Tags::Save(pb::SavedTags& saved) const {
  for (const pb::Tag& tag : by_name_ | std::views::values) *saved.add_tags() = tag;
  saved.mutable_ended()->Assign(ended_.begin(), ended_.end());
}

const pb::Tag* Tags::Find(const std::string& name) const {
  const auto found = by_name_.find(Lowercase(name));
  return found == by_name_.end() ? nullptr : &found->second;
}

const pb::Tag& Tags::Require(const std::string& name) const {
  if (const pb::Tag* tag = Find(name)) return *tag;
  throw Error(sqlstate::kUndefinedObject, "tag \"{}\" does not exist", name);
}

std::set<Version> Tags::SparedVersions(Slot seen_slot) const {
  std::set<Version> spared(versions_.begin(), versions_.end());
  for (const pb::SavedTags::Ended& ended : ended_) {
    if (ended.slot() > seen_slot) spared.insert(ended.version());
  }
  return spared;
}

void Tags::Create(pb::Tag tag) {
  tag.set_name(Lowercase(tag.name()));
  if (!MayBeTagName(tag.name()) || tag.name().size() > kMaxNameBytes) {
    throw Error("42602", "a tag's name must begin with a letter or an underscore, and have at most {} bytes",
                kMaxNameBytes);
  }
  if (Find(tag.name())) throw Error(sqlstate::kDuplicateObject, "tag \"{}\" already exists", tag.name());
  if (by_name_.size() >= kMaxTags) throw Error(sqlstate::kLimitExceeded, "there may be at most {} tags", kMaxTags);
  versions_.insert(tag.version());
  by_name_.emplace(tag.name(), tag);
}

void Tags::Drop(const std::string& name) {
  const Version version = Require(name).version();
  ended_.emplace_back().set_version(version);
  versions_.erase(versions_.find(version));
  by_name_.erase(Lowercase(name));
}

void Tags::Commit(Timestamp time, Slot slot) {
  for (pb::Tag& tag : by_name_ | std::views::values) {
    if (tag.created_at_us() == 0) tag.set_created_at_us(time.time_since_epoch().count());
  }
  for (pb::SavedTags::Ended& ended : ended_) {
    if (ended.slot() == 0) ended.set_slot(slot);
  }
}

void Tags::CountRound(Duration clock, Slot slot, Slot seen_slot) {
  std::erase_if(ended_, [&](const pb::SavedTags::Ended& ended) { return ended.slot() <= seen_slot; });
  std::vector<std::string> over;
  for (auto& [name, tag] : by_name_) {
    if (!tag.has_aged_from_us()) tag.set_aged_from_us(clock.count());
    if (tag.has_retain_us() && clock.count() - tag.aged_from_us() >= tag.retain_us()) over.push_back(name);
  }
  for (const std::string& name : over) {
    Drop(name);
    ended_.back().set_slot(slot);
  }
}

Version Snapshot::VersionOfTag(const std::string& name) { return tags()->Require(name).version(); }

bool MayBeTagName(std::string_view text) {
  return !text.empty() && (absl::ascii_isalpha(text[0]) || text[0] == '_' || !absl::ascii_isascii(text[0]));
}

}  // namespace varve::catalog
