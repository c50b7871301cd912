#pragma once

#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/time.h"
#include "catalog/checkpoint.pb.h"
#include "catalog/ids.h"

namespace varve::catalog {

// The names that administrators have given to versions. Every lasting table stays readable at a tagged version, and
// collection spares it as if it were pinned.
//
// A coordinator that has not yet heard of a tag's end may still start to read its version. So that version is spared
// until every lease has seen the slot of the end, and has thereby reported its pins.
class Tags {
 public:
  Tags() = default;
  explicit Tags(const pb::SavedTags& saved);
  void Save(pb::SavedTags& saved) const;

  const std::map<std::string, pb::Tag>& all() const { return by_name_; }
  // Both ignore letter case. The first gives null if there is no such tag, and the second throws 42704.
  const pb::Tag* Find(const std::string& name) const;
  const pb::Tag& Require(const std::string& name) const;
  bool IsTagged(Version version) const { return versions_.contains(version); }
  // Gives the tagged versions, and those of the tags that ended after that slot.
  std::set<Version> SparedVersions(Slot seen_slot) const;
  bool empty() const { return by_name_.empty() && ended_.empty(); }

  // Throws 42602 for a bad name, 42710 for one that is taken, and 54000 if there are too many.
  void Create(pb::Tag tag);
  // Throws 42704.
  void Drop(const std::string& name);
  // Gives the time and the slot of a commit to the tags that it has created and dropped.
  void Commit(Timestamp time, Slot slot);
  // Ends the tags whose time is over at this round, and forgets the ends that every lease has seen.
  void CountRound(Duration clock, Slot slot, Slot seen_slot);

 private:
  std::map<std::string, pb::Tag> by_name_;
  std::multiset<Version> versions_;
  std::vector<pb::SavedTags::Ended> ended_;
};

// A tag's name begins with a letter or an underscore, so that no number or date is one.
bool MayBeTagName(std::string_view text);

}  // namespace varve::catalog
