#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/time.h"
#include "placement/directory.pb.h"

namespace varve::placement {

inline constexpr const char* kDirectoryService = "directory";
// Silence is counted in ticks, not read from a clock: a process that was paused does not blame the others.
inline constexpr Duration kDirectoryTick = 1s;

// Of two listings with one name, whether `a` is the one that counts.
inline bool Supersedes(const pb::Listing& a, const pb::Listing& b) {
  return std::pair(a.member().incarnation(), a.sequence()) > std::pair(b.member().incarnation(), b.sequence());
}

// One replica's list of members, without I/O.
class Directory {
 public:
  using LinkId = uint64_t;

  struct Delivery {
    std::vector<LinkId> to;
    pb::DirectoryUpdate update;
  };

  static constexpr int kSilentMemberTicks = 10;

  void OnReport(LinkId from, const pb::DirectoryReport& report);
  void OnClose(LinkId link);
  // Nobody is told anything before the first call.
  void SetWarehouses(pb::DirectoryUpdate::Warehouses warehouses);
  void Tick();

  bool has_news() const { return warehouses_ && (members_changed_ || update_due_ || !new_watchers_.empty()); }
  // How long to gather changes after sending some: the more watchers, the more each update costs.
  Duration GatheringTime() const;
  // Everything since the last call, as one update for all established watchers and one for all new ones.
  std::vector<Delivery> TakeNews();

 private:
  struct Speaker {
    pb::Listing listing;
    int silent_ticks = 0;
  };

  pb::DirectoryUpdate PublishMembers();

  std::map<LinkId, Speaker> speakers_;
  std::set<LinkId> watchers_;
  std::set<LinkId> new_watchers_;
  std::map<std::string, pb::Listing> published_;
  std::optional<pb::DirectoryUpdate::Warehouses> warehouses_;
  bool members_changed_ = false;
  bool warehouses_changed_ = false;
  bool update_due_ = false;
};

}  // namespace varve::placement
