#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "base/error.h"
#include "base/time.h"
#include "catalog/derived/derived_files.h"
#include "net/server.h"

namespace varve::coordinator {

class ClusterView;

// The builds that have failed on this coordinator. Each is tried again ever more seldom. An error may quote a row, so
// it is kept only in memory, and other coordinators ask for it. Thread-safe.
class BuildFailures {
 public:
  // This stands in for the first source of a job that is for a whole summary, or that only plans.
  static constexpr catalog::FileId kWholeSet = 0;

  // Tables with alike definitions share a set, but each fails for its own rows.
  struct Job {
    catalog::DefinitionId set = 0;
    catalog::TableId table = 0;
    catalog::FileId first_source = kWholeSet;

    auto operator<=>(const Job&) const = default;
  };

  void Serve(net::Server& server) const;

  // Returns false if the job's last error was the same. `part` served its first source then, or is 0. For a whole set
  // it is the LastPartOf that set.
  bool Note(const Job& job, catalog::PartId part, const Error& error);
  // The same for what is no failure, and is looked at again whenever a table changes. It neither pauses nor ages.
  void NoteObstacle(const Job& job, catalog::PartId part, std::string reason);
  // `is_due` is called without the lock.
  void KeepOnly(const std::function<bool(const Job&, catalog::PartId part)>& is_due);
  void Forget(const Job& job);
  void ForgetSet(catalog::DefinitionId set, catalog::TableId table);
  // Also forgets the table's other jobs of that set that have failed only once, since their cause has probably passed
  // too.
  void NoteSuccess(const Job& job);
  bool IsPaused(const Job& job) const;

  // Of some job of the table's for that set. Empty if there is none.
  std::string ErrorOf(catalog::DefinitionId set, catalog::TableId table) const;
  // The same on any coordinator. After one has been silent, none is asked for some seconds.
  std::string AnyErrorOf(catalog::DefinitionId set, catalog::TableId table, ClusterView& cluster) const;

 private:
  struct Failure {
    bool is_stale() const;

    std::string message;
    catalog::PartId part = 0;
    Duration pause{};
    Instant next_try;
    bool is_obstacle = false;
  };

  mutable std::atomic<Instant> next_call_;
  mutable std::mutex mutex_;
  std::map<Job, Failure> failures_;
};

// Returns the ID of the part that was added last and is no other table's state, or 0. A later one shows that some
// coordinator has built for the table.
catalog::PartId LastPartOf(const catalog::DerivedSet& set, catalog::TableId table);

}  // namespace varve::coordinator
