#pragma once

#include <memory>
#include <mutex>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "coordinator/system/history_index.h"
#include "coordinator/system/query_log.h"
#include "meta/client.h"
#include "net/caller.h"
#include "net/server.h"
#include "placement/directory_client.h"

namespace varve::coordinator {

// What the other nodes are doing, for the system tables. Thread-safe.
class ClusterView {
 public:
  static constexpr Duration kPatience = 1s;

  struct WorkerInfo {
    placement::pb::Member member;
    std::optional<uint64_t> cache_bytes;
  };

  ClusterView(std::string name, const std::string& secret, QueryLog& log, const meta::Client& meta);

  // Lets the other coordinators ask this one.
  void Serve(net::Server& server);
  void OnRoster(std::shared_ptr<const placement::Roster> roster);

  // Calls a service of the other coordinators, or of those among them that are `wanted`.
  std::vector<std::future<std::string>> CallCoordinators(
      const std::string& service, const std::string& request,
      const std::function<bool(const placement::pb::Member&)>& wanted = {});

  const std::string& name() const { return name_; }
  std::shared_ptr<const placement::Roster> roster() const;
  std::vector<WorkerInfo> Workers();
  // Of every coordinator in the roster. Throws 57P03 if one stays there and is silent, or is busy for a minute.
  std::vector<pb::Activity> Queries() { return AskCoordinators("queries"); }
  std::vector<pb::Activity> Pins() { return AskCoordinators("pins"); }
  // Has each coordinator put its ended statements into the store. It throws as those two do, and if one cannot. It
  // also asks for each that has left the roster, until its lease is closed or another has taken its name.
  enum class IfStoreIsFull : uint8_t { kGoOn, kFail };
  RollCall SaveQueryHistory(IfStoreIsFull if_full);
  // Takes ended statements out of each coordinator's sys.queries, and out of its folder.
  void ForgetQueries(const QueryIds& ids);

 private:
  // A request has a line with its topic, and one for each statement that is to be forgotten.
  pb::Activity OwnActivity(const std::string& request) const;
  std::vector<pb::Activity> AskCoordinators(const std::string& topic, const QueryIds& forgotten = {});
  std::set<std::string> NamesToAsk(const std::string& topic) const;

  const std::string name_;
  QueryLog& log_;
  const meta::Client& meta_;
  net::Caller caller_;
  mutable std::mutex mutex_;
  std::shared_ptr<const placement::Roster> roster_ = std::make_shared<placement::Roster>();
};

}  // namespace varve::coordinator
