#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <vector>

#include "base/error.h"
#include "catalog/state/pin_registry.h"

namespace varve::testing {

// A catalog with its log in the caller's hands: a replica's copy, and one coordinator's with an open lease.
class LocalCatalog {
 public:
  static constexpr uint32_t kSilentRounds = 5;

  explicit LocalCatalog(Duration retention = 168h) {
    catalog::pb::Command command;
    command.mutable_configure()->set_default_retention_us(retention.count());
    command.mutable_configure()->set_max_silent_rounds(kSilentRounds);
    command.mutable_configure()->set_initial_warehouse_size(4);
    Log(command);
    OpenLease();
  }

  catalog::pb::Outcome Log(const catalog::pb::Command& command) {
    catalog::pb::Batch batch;
    batch.set_timestamp_us(wall.time_since_epoch().count());
    *batch.add_commands() = command;
    registry.Apply(replica.slot() + 1, batch);
    return replica.Apply(replica.slot() + 1, batch).front();
  }

  void OpenLease() {
    catalog::pb::Command command;
    command.mutable_open_lease()->set_token(replica.slot());
    lease = Log(command).lease();
    Hold();
  }

  catalog::FileId NewFileId() { return catalog::MakeFileId(lease, files_named_++); }

  catalog::pb::Command CommitCommand(const catalog::pb::Write& write) {
    catalog::pb::Command command;
    command.set_lease(lease);
    command.mutable_commit()->set_sequence(++commits_made_);
    command.mutable_commit()->set_oldest_awaited(commits_made_);
    *command.mutable_commit()->mutable_write() = write;
    return command;
  }

  // Throws if it is refused.
  catalog::Version Commit(const catalog::pb::Write& write) {
    const catalog::pb::Outcome outcome = Log(CommitCommand(write));
    if (!outcome.error_code().empty()) throw Error(outcome.error_code(), "{}", outcome.error_message());
    return outcome.version();
  }

  std::shared_ptr<catalog::Snapshot> Pin(catalog::PinScope scope = catalog::PinScope::kTablesRead) {
    return registry.Pin(registry.slot(), "test", scope, [this](Timestamp time) {
      if (time <= registry.time()) return;
      if (time > wall) throw Error(sqlstate::kInvalidParameter, "that time is in the future");
      Log({});
    });
  }

  void Hold() {
    catalog::pb::Command command;
    command.set_lease(lease);
    *command.mutable_hold() = registry.MakeHold(registry.slot());
    Log(command);
  }

  void Round(Duration elapsed) {
    catalog::pb::Command command;
    command.mutable_round()->set_previous(replica.rounds());
    command.mutable_round()->set_elapsed_us(elapsed.count());
    Log(command);
  }

  // Makes every version so far exactly that much older, and condemns all that may be.
  void Age(Duration elapsed) {
    for (const Duration step : {Duration(0), elapsed, Duration(0)}) {
      Round(step);
      Hold();
    }
  }

  void RestartFromCheckpoint() {
    const catalog::Blobs checkpoint = replica.Save();
    replica = catalog::Catalog::Load(checkpoint);
    registry.Reset(catalog::Catalog::Load(checkpoint));
  }

  catalog::Catalog replica;
  catalog::PinRegistry registry;
  catalog::LeaseId lease = 0;
  Timestamp wall{std::chrono::days(20'000)};

 private:
  uint64_t files_named_ = 0;
  uint64_t commits_made_ = 0;
};

}  // namespace varve::testing
