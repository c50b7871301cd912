#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "catalog/access.pb.h"
#include "catalog/containers/id_set.h"
#include "catalog/ids.h"
#include "catalog/write.pb.h"

namespace varve::catalog {

// Is not in the catalog, so it can log in to an empty one: each coordinator is given its password.
inline constexpr const char* kAdminUser = "varve";
// Holds the grants that every user has.
inline constexpr const char* kEveryone = "public";

// Who asks. ID 0 is the built-in administrator, or the system itself.
struct Principal {
  std::string name;
  uint64_t id = 0;
  // After SET ROLE, the principal is the role that this user has taken.
  std::optional<pb::UserRef> login;
};

Principal WriterOf(const pb::Write& write);
void SetWriter(pb::Write& write, const Principal& writer);

// Without a level.
pb::Grant OnTable(TableId table);
pb::Grant OnColumn(TableId table, ColumnId column);
pb::Grant OnSchema(const std::string& schema);
pb::Grant OnWarehouse(const std::string& warehouse);
pb::Grant OnDatabase();

// These settings are limits, which only an administrator can change.
inline constexpr const char* kMaxTimeoutSetting = "max_statement_timeout";
inline constexpr const char* kMaxStatementsSetting = "max_statements";
inline bool IsLimit(std::string_view setting) {
  return setting == kMaxTimeoutSetting || setting == kMaxStatementsSetting;
}

const pb::Grant* FindGrant(const pb::User& user, const pb::Grant& object);
pb::Level LevelOf(const pb::User& user, const pb::Grant& object);
std::vector<ColumnId> ColumnsGranted(const pb::User& user, TableId table);
// With those that its level includes.
uint32_t ActionsOf(const pb::Grant& grant);
// With the level and actions that the change leaves. `rules` are those of its write.
pb::Grant GrantAfter(pb::Grant grant, const pb::GrantChange& change, uint32_t rules);

inline bool CanLogIn(const pb::User& user) {
  return user.has_can_log_in() ? user.can_log_in() : !user.verifier().empty();
}

// All users with their grants, and the defaults of settings. A copy shares the records.
class Users {
 public:
  // Everyone may run queries on the default warehouse.
  Users();
  explicit Users(const pb::SavedUsers& saved);
  void Save(pb::SavedUsers& saved) const;

  // By name, with kEveryone.
  std::vector<const pb::User*> All() const;
  // The same, unsorted: for what a commit may do once for each of its operations.
  std::vector<const pb::User*> Unordered() const;
  const pb::User* Find(const std::string& name) const;
  // Throws 42704.
  const pb::User& Require(const std::string& name) const;

  // Whether a user once had this ID, and has been dropped.
  bool WasDropped(uint64_t id) const { return dropped_->Has(id); }
  // See SavedUsers.
  Version rights_changed() const { return rights_changed_; }
  void set_rights_changed(Version version) { rights_changed_ = version; }

  // The user, everyone, and their roles at any depth, each with the version since which it has counted.
  std::vector<std::pair<const pb::User*, Version>> WithRoles(const pb::User& user) const;

  // By the settings' names: the defaults that the database was made with, over them its present ones, then those of
  // the user's roles, the nearest last, and over those the user's own.
  std::map<std::string, std::string> DefaultsFor(const std::string& user) const;
  // Sorted by user and name.
  const std::vector<pb::SettingDefault>& defaults() const { return *defaults_; }
  void SetDefault(const std::string& user, pb::SettingDefault setting);

  // `version` is 0 for a write of release 0.3.0 or earlier, which knew neither a user's age nor a right to log in.
  void Apply(const pb::UserChange& change, Version version = 0);
  void Apply(const pb::RoleChange& change, Version version);
  // The grant also gets the actions of `object`.
  void SetLevel(const std::string& user, pb::Grant object, pb::Level level);
  void RevokeIf(const std::function<bool(const pb::Grant&)>& gone);

 private:
  using Shard = std::map<std::string, std::shared_ptr<const pb::User>>;

  static constexpr size_t kShards = 128;
  // What spares this object work on its later changes. A copy starts without it.
  struct Made {
    Made() = default;
    Made(const Made&) {}
    Made& operator=(const Made&) {
      shards.reset();
      records.clear();
      members.reset();
      return *this;
    }
    std::bitset<kShards> shards;                             // Those that it has made itself.
    std::map<std::string, std::weak_ptr<pb::User>> records;  // Likewise.
    // By role, from the first DROP on. It may also name those who have left.
    std::optional<std::multimap<std::string, std::string>> members;
  };

  void RemoveMembers(const std::string& role);
  // A record that no copy shares.
  pb::User& Own(const std::string& name);
  // Null removes the user.
  void Put(const std::string& name, std::shared_ptr<const pb::User> user);

  // Recent slots each keep their own copy, so a change must copy few of thousands of users.
  std::array<std::shared_ptr<Shard>, kShards> shards_;
  std::shared_ptr<const std::vector<pb::SettingDefault>> defaults_ =
      std::make_shared<std::vector<pb::SettingDefault>>();
  Made made_;
  size_t count_ = 0;
  uint64_t last_id_ = 0;
  std::shared_ptr<const IdSet> dropped_ = std::make_shared<IdSet>();
  Version rights_changed_ = 0;
};

}  // namespace varve::catalog
