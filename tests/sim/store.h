#pragma once

#include <map>
#include <set>

#include "sim/process.h"
#include "store/object_store.h"

namespace varve::sim {

// An object store whose requests take time, fail, lose their replies and land late.
class Store : private store::ObjectStore {
 public:
  struct Conditions {
    // Of each direction.
    Duration min_delay = 5ms;
    Duration max_delay = 30ms;
    // The share of requests that meet one of the bad fates.
    double faults = 0;
    // The share of requests and of replies that take up to `max_stall` longer.
    double stalls = 0;
    Duration max_stall = 3s;
  };

  enum class Fate {
    kServed,
    kRefused,    // A 409 or 5xx, with nothing changed.
    kReplyLost,  // Done, and reported as failed.
    kLandsLate,  // Reported as failed, and done up to max_stall later.
  };

  using Call = std::function<void(store::ObjectStore&)>;

  explicit Store(World& world) : world_(world) {}

  // `call` makes one request; `done` runs at `caller`, unless it has crashed.
  void Request(Process& caller, Call call, std::move_only_function<void(bool succeeded)> done);

  // Cuts add up: each needs its own Mend. Null stands for every caller.
  void Cut(const Process* caller);
  void Mend(const Process* caller);
  void Heal();

  bool Contains(const std::string& key) const { return objects_.contains(key); }
  std::vector<std::string> Keys(std::string_view prefix) const;
  // With those that have been deleted since.
  std::vector<std::string> KeysSince(std::string_view prefix, Instant since) const;
  // Whether no write is still on its way to land late.
  bool IsSettled() const { return late_writes_ == 0; }

  // Whether a caller has lately had to wait about a second or more for an answer.
  bool WasSlowWithin(Duration time) const { return last_slow_answer_ > world_.now() - time; }

  // From now on it refuses to grow. Each object takes whole blocks.
  void Fill() { quota_ = Used(); }
  void AddRoom() { quota_.reset(); }

  Conditions conditions;
  const Process* refused_writer = nullptr;  // It may still read and delete.
  bool tells_time = true;
  // If set, it and not chance decides the fate of each conditional PUT.
  std::function<Fate()> fate_of_create;
  std::function<void(const std::string& key, const std::string& bytes)> on_created;
  std::function<void(const std::string& key)> on_deleted;

 private:
  std::optional<std::string> Get(const std::string& key) override;
  store::DatedObject GetDated(const std::string& key) override;
  std::string GetRange(const std::string& key, store::ByteRange range) override;
  void Put(const std::string& key, std::string_view bytes) override;
  void PutFile(const std::string& key, const std::filesystem::path& file) override;
  store::CreateOutcome Create(const std::string& key, std::string_view bytes) override;
  // Only loads and exports call these, and those are not simulated.
  std::optional<std::string> GetListedRange(const store::ObjectInfo&, store::ByteRange) override { std::abort(); }
  std::string TagOf(const std::string&) override { std::abort(); }
  bool CreateFile(const std::string&, const std::filesystem::path&, bool, store::OpenWrites&) override { std::abort(); }
  void Abort(const std::string&, const std::string&) override { std::abort(); }
  std::vector<store::ObjectInfo> List(const std::string& prefix, const std::string& start_after, size_t limit) override;
  void Delete(const std::vector<std::string>& keys) override;

  bool Serve(const Process& caller, const Call& call);
  // Makes the change now, later or never, as the current request's fate has it.
  void Change(Event change);
  Duration Delay();
  size_t Used() const;
  void RequireRoomFor(std::string_view bytes);

  World& world_;
  std::map<std::string, std::string> objects_;
  std::map<std::string, Instant> deleted_at_;
  std::multiset<const Process*> cuts_;
  size_t late_writes_ = 0;
  std::optional<size_t> quota_;
  Instant last_slow_answer_ = Instant::min();
  // Of the request being served.
  Fate fate_ = Fate::kServed;
  bool reports_failure_ = false;
  bool may_write_ = true;
};

}  // namespace varve::sim
