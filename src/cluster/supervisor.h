#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/site.h"
#include "net/address.h"
#include "net/event_loop.h"
#include "placement/directory_client.h"
#include "store/store_watch.h"

namespace varve::cluster {

// How long a worker that was asked to end may drain before it is killed.
inline constexpr Duration kDrainLimit = 60s;

struct SupervisorOptions {
  std::string name;
  std::filesystem::path workers_dir;
  std::vector<net::Address> replicas;
  std::string secret;
  placement::DirectoryClient::OwnStore own_store;
  uint32_t worker_slots = 1;
  // No other host shares the work. So there is no waiting to hear of one, and workers are sized by how many there are
  // instead of by the slots.
  bool alone = false;
  bool sizes_by_default = false;  // The workers' memory or cache.
  std::vector<std::string> worker_flags;
};

// Runs this host's share of the workers. They are found by their locks, so they outlive a supervisor's crash, and the
// next one takes them over. For one thread.
class Supervisor {
 public:
  explicit Supervisor(SupervisorOptions options);
  ~Supervisor();

  // Starts, replaces and stops workers as needed. Call it often.
  void Step();
  void StopWorkers();

 private:
  struct Worker {
    std::string warehouse;
    bool leaving = false;
    pid_t child = 0;                 // While a process that this supervisor started has not ended.
    std::optional<Instant> kill_at;  // Once it was asked to end.
    bool is_adopted = false;
    std::optional<Instant> lockless_since;
    std::optional<Instant> unlisted_since;  // Of an adopted one, until the roster has it.
    bool has_joined = false;
    int starts = 0;  // Since the roster last had it.
    Instant first_start{};
    int checks_cut_off = 0;  // In a row.
    Instant turn{};          // To start or to leave, in a resize.
    Instant started{};
    Duration restart_delay{};
    size_t sharers = 0;  // That its process was sized for.
  };

  void Follow(const placement::Roster& roster);
  void Claim(const Workers& claims);
  // A host that cannot run a worker offers no slot, so that another host does.
  void HandOverFailingWorkers();
  void CheckForCuts();
  bool FailsToJoin(const std::string& name, Worker& worker);
  void KeepOnlyClaims(const std::function<bool(const std::string&)>& is_kept);
  // On the loop, since a disk that hangs holds up Step.
  void WithdrawIfStuck(const placement::pb::Member& without_slots);
  void Save() const;
  void ReapChildren();
  void Signal(const std::string& name, const Worker& worker, int signal) const;
  bool AwaitsLock(const std::string& name, Worker& worker) const;
  // Of a running worker: how many share its host, and then SupervisorOptions::worker_flags as they were.
  std::vector<std::string> FlagsFromSharersOn(const std::string& name) const;
  bool HasOtherFlags(const std::string& name) const;
  void EndIfStray(const std::string& name, Worker& worker) const;
  void KeepRunning(const std::string& name, Worker& worker);
  size_t CountSharers() const;
  void ReplaceOneMissized();
  // Whether it is gone.
  bool SeeOut(const std::string& name, Worker& worker);

  const SupervisorOptions options_;
  const Site site_;
  placement::pb::Member self_;
  std::map<std::string, Worker> workers_;
  std::shared_ptr<const placement::Roster> roster_;  // The last that was followed.
  std::optional<Instant> offers_slots_at_;           // While it offers none.
  int hand_overs_ = 0;                               // Since a worker last joined.
  std::optional<store::StoreWatch> store_watch_;
  Instant next_check_for_cuts_;

  std::mutex mutex_;
  // These three are guarded by mutex_.
  std::shared_ptr<const placement::Roster> new_roster_;
  int checks_since_step_ = 0;
  bool has_withdrawn_ = false;
  net::EventLoop loop_;
  placement::DirectoryClient directory_;
};

}  // namespace varve::cluster
