#pragma once

#include <deque>

#include "meta/task.h"
#include "sim/meta_coordinator.h"

namespace varve::sim {

// Users who write and read two tables through any coordinator: now, in the past and by time; briefly or for long;
// repeating writes whose outcome is unknown, and abandoning uploads. Repairers restore, clone and undrop those tables,
// and delete single files.
class Clients {
 public:
  Clients(Surroundings& surroundings, size_t writers, size_t readers, size_t repairers = 0);

  // She makes, reads and drops tags.
  void AddAuditor();
  // They share one clone of a table, which each of them makes anew, changes and publishes.
  void AddPublishers();

  // Each request goes to one of these.
  void ConnectTo(const Deployment& deployment);
  void Disconnect() { coordinators_.clear(); }

  // Each finishes what it is doing.
  void Stop() { stopping_ = true; }
  bool IsIdle() const;

 private:
  meta::Task KeepWriting();
  meta::Task KeepReading();
  meta::Task KeepRepairing();
  meta::Task KeepTagging();
  meta::Task KeepReadingTags();
  meta::Task Tag(Coordinator& coordinator);
  meta::Task ReadTag(Coordinator& coordinator);
  meta::Task KeepPublishing();
  meta::Task WorkOnClone(Coordinator& coordinator);
  // It is empty if the table is not the clone's source any more, or has lost a file that the clone has lost too.
  static catalog::pb::Write Publication(Coordinator& coordinator, const Query& query, const catalog::Table& clone);
  // Sets `unknown` if the write may or may not have committed.
  meta::Task Write(Coordinator& coordinator, std::string request_id, bool& unknown);
  meta::Task Read(Coordinator& coordinator);
  meta::Task Repair(Coordinator& coordinator);
  // Empty if the repair that it drew is not possible.
  catalog::pb::Write DrawRepair(Coordinator& coordinator, const Query& query);
  // Mostly short, and now and then longer than retention and a lease.
  Future<bool> Dawdle();

  Surroundings& s_;
  Random& random_;
  std::vector<Coordinator*> coordinators_;
  bool stopping_ = false;
  uint64_t requests_ = 0;
  std::deque<meta::Task> users_;
};

}  // namespace varve::sim
