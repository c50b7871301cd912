#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "catalog/state/catalog.h"
#include "meta/committed.h"
#include "meta/meta.pb.h"
#include "sim/store.h"

namespace varve::sim {

using Files = std::vector<catalog::FileId>;

// Knows what really happened, and holds what clients are told against it. Every check throws Breach.
//
// It sees each slot as the store first takes it. A catalog of its own tells it which commands succeeded, but the
// tables' contents, the true times and every judgement are its own. A write's user_name names one call of Commit.
class Oracle {
 public:
  // The versions that a read must not fall behind.
  struct Floor {
    catalog::Version acknowledged = 0;
    catalog::Version seen = 0;
    Timestamp taken_at;
  };

  Oracle(World& world, Store& store, Duration retention, Duration gc_interval);

  Timestamp TrueTime() const;
  const catalog::Catalog& catalog() const { return catalog_; }
  const std::vector<std::string>& recorded_replicas() const { return recorded_replicas_; }
  catalog::Slot term() const { return term_; }
  Floor floor() const { return {floor_.acknowledged, floor_.seen, TrueTime()}; }
  // From now on nothing delays collection rounds.
  void ExpectPromptExpiry() { prompt_since_ = world_.now(); }

  void Acknowledged(const catalog::pb::Write& write, meta::Committed committed);
  void Refused(const catalog::pb::Write& write, const Error& error);
  void Pinned(Floor at_start, catalog::Version version);
  // `files` is empty if there was no such table.
  void Found(const std::string& table, catalog::Version at, std::optional<Files> files, Instant pinned);
  void Expired(catalog::Version at) const;
  // The tag was there at that version, but its own version could not be read.
  void RefusedTag(const std::string& name, catalog::Version seen_at) const;
  void Scanned(const std::string& holder, catalog::Version at, const Files& files) const;
  void Resolved(Timestamp time, catalog::Version version) { resolved_times_.emplace_back(time, version); }

  // Whether that time is between a commit and the next slot, and those were too far apart for a prompt commit. Clocks
  // that jumped forward between the two, to be right again, cannot tell that from a pause.
  bool MayBeInDoubt(Timestamp time, Timestamp clocks_behind_until) const;

  bool StoreHoldsOnlyCurrentFiles() const;
  // The checks that need the whole history.
  void Finish(Timestamp clocks_behind_until) const;

 private:
  struct State {
    std::map<std::string, Files> tables;
    std::map<std::string, catalog::Version> tags;
    Instant decided;
  };

  void SlotCreated(const std::string& key, const std::string& bytes);
  void Committed(const catalog::pb::Write& write, catalog::Version version);
  void Published(const catalog::pb::TableRef& clone, const Files& files, catalog::Version read_at);
  void NoteGap(const meta::pb::Slot& slot, catalog::Version version_before);
  void Deleted(const std::string& key) const;
  void NoteCondemned(const std::map<catalog::LeaseId, std::string>& leases_before);
  std::optional<Files> FilesAt(const std::string& table, catalog::Version at) const;
  Files TaggedFiles() const;
  bool HasLeftRetention(catalog::Version version) const;

  World& world_;
  Store& store_;
  const Duration retention_;
  const Duration gc_interval_;
  Instant prompt_since_ = Instant::max();

  catalog::Catalog catalog_;
  uint64_t last_slot_hash_ = 0;
  std::vector<std::string> recorded_replicas_;
  catalog::Slot term_ = 0;
  std::vector<State> versions_{1};
  std::map<std::string, catalog::Version> version_of_call_;
  std::map<std::string, catalog::Version> version_of_request_;
  std::set<std::string> refused_calls_;
  std::set<catalog::TableId> published_;
  std::map<catalog::FileId, catalog::Version> last_version_with_;
  std::map<catalog::LeaseId, std::string> open_leases_;
  // The holders whose leases were open when each file was condemned.
  std::map<catalog::FileId, std::set<std::string>> witnesses_;
  std::vector<std::pair<Timestamp, catalog::Version>> resolved_times_;
  // From the time of a slot's last commit to the creation of the next slot.
  std::vector<std::pair<Timestamp, Timestamp>> gaps_after_commits_;
  std::map<catalog::Version, Timestamp> last_read_began_;
  Floor floor_;
};

}  // namespace varve::sim
