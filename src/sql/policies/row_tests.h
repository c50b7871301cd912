#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/bounded_map.h"
#include "sql/row_rules/row_test.h"
#include "sql/run/workspace.h"

namespace varve::sql {

// Keeps each user's tests for as long as the tables that their policies read would give the same. Thread-safe.
class RowTests {
 public:
  explicit RowTests(size_t capacity_bytes);
  ~RowTests();

  // Lets the workspace's statement ask for tests. This must outlive it.
  void Serve(Workspace& workspace);

  // Parts of the keys of results and plans, for a user whom a rule has lately bound. They only keep users from pushing
  // out what others have kept, which holds for nobody with another rule or test in any case.
  struct BoundUser {
    std::string name;
    std::string roles;
  };
  std::shared_ptr<const BoundUser> FindUser(const ClientFacts& client);

 private:
  struct Kept;

  void NoteUser(const std::string& name, catalog::Snapshot& snapshot, const catalog::pb::RowRule& rule);
  std::shared_ptr<const RowTest> Find(Workspace& asker, const RowQuestion& question);
  std::string Resolve(Workspace& workspace, const RowQuestion& question, const std::string& database_zone);
  std::shared_ptr<const RowTest> Make(Workspace& asker, const RowQuestion& question, const std::string& key);

  BoundedMap<std::string, Kept> kept_;
  BoundedMap<std::string, BoundUser> bound_users_;
  std::atomic<bool> has_bound_users_ = false;
};

}  // namespace varve::sql
