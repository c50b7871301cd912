#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <utility>

#include "base/cancel.h"
#include "base/time.h"
#include "catalog/ids.h"
#include "coordinator/system/cluster_view.h"

namespace varve::coordinator {

// A statement that starts over after each commit to its table would never win against steady loads. This lets it have
// the other commits wait, on every coordinator. It decides nothing: commits still check for conflicts. Thread-safe.
class TableHolds {
  using Rank = std::pair<int64_t, uint64_t>;  // Its start and a random number. The lower goes first.

 public:
  static constexpr Duration kRenewalPeriod = 1s;

  class Hold {
   public:
    Hold(TableHolds& holds, catalog::TableId table);
    Hold(const Hold&) = delete;
    ~Hold();

    // Waits for earlier holds on the table, and then has commits wait for `limit` at most.
    void BeginTry(Duration limit, const Cancellation& cancel);

   private:
    TableHolds& holds_;
    const catalog::TableId table_;
    const Rank rank_;
  };

  explicit TableHolds(ClusterView& cluster) : cluster_(cluster) {}

  void Serve(net::Server& server);
  // The others forget a hold that is not renewed, so a lost coordinator holds nobody up for long. Does not block.
  void Renew();
  // For a commit without a hold. It waits only for those that are there now, so it cannot starve either.
  void AwaitHolders(const std::set<catalog::TableId>& tables, const Cancellation& cancel);

 private:
  struct Entry {
    catalog::TableId table = 0;
    Instant until;
    bool is_own = false;
  };

  void Note(const Rank& rank, const Entry& entry);
  std::vector<std::future<std::string>> Tell(const Rank& rank, const Entry& entry);
  void Await(const std::function<bool(const Rank&, const Entry&)>& is_ahead, const Cancellation& cancel);

  ClusterView& cluster_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::map<Rank, Entry> entries_;
};

}  // namespace varve::coordinator
