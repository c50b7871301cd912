#include "catalog/access/users.h"

#include <algorithm>
#include <deque>
#include <ranges>

#include "base/error.h"
#include "base/hash.h"
#include "base/text.h"
#include "catalog/limits.h"

namespace varve::catalog {
namespace {

pb::Grant OnName(pb::Grant::Scope scope, const std::string& name) {
  pb::Grant object;
  object.set_scope(scope);
  object.set_name(Lowercase(name));
  return object;
}

auto ObjectOf(const pb::Grant& grant) {
  return std::tuple(grant.scope(), grant.table_id(), std::string_view(grant.name()));
}

int PlaceOf(const pb::User& user, const pb::Grant& object) {
  return std::ranges::lower_bound(user.grants(), ObjectOf(object), {}, ObjectOf) - user.grants().begin();
}

void CheckName(const std::string& name) {
  if (name == kAdminUser || name == kEveryone) {
    throw Error(sqlstate::kNotAllowed, "\"{}\" is built in, and cannot be created, changed or dropped", name);
  }
  if (name.size() > kMaxNameBytes) {
    throw Error(sqlstate::kLimitExceeded, "a user's name may have at most {} bytes", kMaxNameBytes);
  }
}

// A user has either a password or tokens.
void ChangeSignOn(pb::User& user, const pb::UserChange& change) {
  if (change.has_verifier()) user.clear_sso_subject();
  if (change.has_sso_subject()) {
    user.set_sso_subject(change.sso_subject());
    user.clear_verifier();
  }
  if (change.has_sso_group()) user.set_sso_group(change.sso_group());
  if (user.has_sso_subject() && !user.sso_group().empty())
    throw Error(sqlstate::kInvalidParameter, "\"{}\" cannot both sign on and stand for a group", user.name());
}

}  // namespace

Principal WriterOf(const pb::Write& write) {
  return {write.user_name(), write.user_id(), write.has_login() ? std::optional(write.login()) : std::nullopt};
}

void SetWriter(pb::Write& write, const Principal& writer) {
  write.set_user_name(writer.name);
  write.set_user_id(writer.id);
  write.clear_login();
  if (writer.login) *write.mutable_login() = *writer.login;
}

pb::Grant OnTable(TableId table) {
  pb::Grant object;
  object.set_table_id(table);
  return object;
}

pb::Grant OnColumn(TableId table, ColumnId column) {
  pb::Grant object = OnName(pb::Grant::COLUMN, std::to_string(column));
  object.set_table_id(table);
  return object;
}

pb::Grant OnSchema(const std::string& schema) { return OnName(pb::Grant::SCHEMA, schema); }
pb::Grant OnWarehouse(const std::string& warehouse) { return OnName(pb::Grant::WAREHOUSE, warehouse); }

pb::Grant OnDatabase() { return OnName(pb::Grant::DATABASE, "varve"); }

const pb::Grant* FindGrant(const pb::User& user, const pb::Grant& object) {
  const int place = PlaceOf(user, object);
  const bool found = place < user.grants_size() && ObjectOf(user.grants(place)) == ObjectOf(object);
  return found ? &user.grants(place) : nullptr;
}

pb::Level LevelOf(const pb::User& user, const pb::Grant& object) {
  const pb::Grant* grant = FindGrant(user, object);
  return grant ? grant->level() : pb::NONE;
}

std::vector<ColumnId> ColumnsGranted(const pb::User& user, TableId table) {
  std::vector<ColumnId> columns;
  for (const pb::Grant& grant : user.grants() | std::views::drop(PlaceOf(user, OnColumn(table, 0)))) {
    if (grant.table_id() != table) break;
    columns.push_back(std::stoul(grant.name()));
  }
  return columns;
}

uint32_t ActionsOf(const pb::Grant& grant) {
  if (grant.level() < pb::WRITE) return grant.actions();
  return grant.scope() == pb::Grant::SCHEMA ? pb::CREATE_IN : pb::ALL_ACTIONS;
}

pb::Grant GrantAfter(pb::Grant grant, const pb::GrantChange& change, uint32_t rules) {
  pb::Grant named = change.grant();
  // A revocation takes only what is at or above its level, and the actions are below ADMIN.
  if (change.revoke() && named.level() == pb::ADMIN && rules > 3) {
    if (named.actions() == 0 && grant.level() < pb::ADMIN) return grant;
    if (named.actions() != 0) named.set_level(pb::NONE);
  }
  const uint32_t actions = change.revoke() ? ActionsOf(grant) & ~ActionsOf(named) : ActionsOf(grant) | ActionsOf(named);
  if (!change.revoke()) {
    grant.set_level(std::max(grant.level(), named.level()));
  } else {
    const pb::Level lost = named.level() == pb::NONE ? pb::WRITE : named.level();
    grant.set_level(std::min(grant.level(), static_cast<pb::Level>(lost - 1)));
  }
  const bool loses_all = change.revoke() && named.level() == pb::READ;
  grant.set_actions(loses_all || grant.level() >= pb::WRITE ? 0 : actions);
  return grant;
}

Users::Users() {
  shards_.fill(std::make_shared<Shard>());
  pb::User everyone;
  everyone.set_name(kEveryone);
  Put(kEveryone, std::make_shared<pb::User>(everyone));
  SetLevel(kEveryone, OnWarehouse(kDefaultWarehouse), pb::READ);
}

Users::Users(const pb::SavedUsers& saved) : Users() {
  last_id_ = saved.last_id();
  defaults_ = std::make_shared<std::vector<pb::SettingDefault>>(std::from_range, saved.defaults());
  rights_changed_ = saved.rights_changed();
  IdList given;
  IdList present;
  given.Add({1, last_id_ + 1});
  for (const pb::User& user : saved.users()) {
    Put(user.name(), std::make_shared<pb::User>(user));
    present.Add(user.id());
  }
  dropped_ = std::make_shared<IdSet>(IdSet(given).Without(IdSet(present)));
}

void Users::Save(pb::SavedUsers& saved) const {
  saved.set_last_id(last_id_);
  saved.set_rights_changed(rights_changed_);
  saved.mutable_defaults()->Add(defaults_->begin(), defaults_->end());
  for (const pb::User* user : All()) *saved.add_users() = *user;
}

std::vector<const pb::User*> Users::Unordered() const {
  std::vector<const pb::User*> users;
  for (const auto& shard : shards_) {
    for (const auto& [name, user] : *shard) users.push_back(user.get());
  }
  return users;
}

std::vector<const pb::User*> Users::All() const {
  std::vector<const pb::User*> users = Unordered();
  std::ranges::sort(users, {}, &pb::User::name);
  return users;
}

const pb::User* Users::Find(const std::string& name) const {
  const Shard& shard = *shards_[HashBytes(name) % shards_.size()];
  const auto found = shard.find(name);
  return found == shard.end() ? nullptr : found->second.get();
}

const pb::User& Users::Require(const std::string& name) const {
  if (const pb::User* user = Find(name)) return *user;
  CheckName(name);
  throw Error(sqlstate::kUndefinedObject, "user \"{}\" does not exist", name);
}

std::vector<std::pair<const pb::User*, Version>> Users::WithRoles(const pb::User& user) const {
  std::vector<std::pair<const pb::User*, Version>> all = {{&user, 0}, {&Require(kEveryone), user.created()}};
  std::map<const pb::User*, size_t> places = {{all[1].first, 1}, {&user, 0}};
  // The oldest way to a role counts, so one that is reached by an older way is followed again.
  for (std::deque<size_t> open = {0, 1}; !open.empty(); open.pop_front()) {
    const auto [member, since] = all[open.front()];
    for (const pb::Membership& membership : member->roles()) {
      const auto [known, is_new] = places.try_emplace(&Require(membership.role()), all.size());
      if (is_new) all.emplace_back(known->first, kNever);
      const Version by_this_way = std::max(since, membership.since());
      if (by_this_way >= all[known->second].second) continue;
      all[known->second].second = by_this_way;
      open.push_back(known->second);
    }
  }
  return all;
}

void Users::Apply(const pb::RoleChange& change, Version version) {
  CheckName(change.role());
  const pb::User& role = Require(change.role());
  const auto user = std::make_shared<pb::User>(Require(change.user()));
  const auto known = std::ranges::find(*user->mutable_roles(), role.name(), &pb::Membership::role);
  if (change.revoke() == (known == user->mutable_roles()->end())) return;
  if (change.revoke()) {
    user->mutable_roles()->erase(known);
  } else if (user->id() != 0 && std::ranges::contains(WithRoles(role) | std::views::keys, user->id(), &pb::User::id)) {
    throw Error("0LP01", "\"{}\" already has the role \"{}\"", role.name(), user->name());
  } else {
    pb::Membership& membership = *user->add_roles();
    membership.set_role(role.name());
    membership.set_since(version);
    if (made_.members) made_.members->emplace(role.name(), user->name());
  }
  Put(user->name(), user);
}

std::map<std::string, std::string> Users::DefaultsFor(const std::string& user) const {
  std::map<std::string, std::string> values;
  std::vector<std::string> holders = {kEveryone, "", user};
  if (const pb::User* known = Find(user)) {
    for (const pb::User* role : WithRoles(*known) | std::views::keys | std::views::reverse) {
      if (role->id() != 0) holders.push_back(role->name());
    }
  }
  for (const std::string& holder : holders) {
    for (const auto& setting : std::ranges::equal_range(*defaults_, holder, {}, &pb::SettingDefault::user)) {
      values[setting.name()] = setting.value();
    }
  }
  return values;
}

void Users::SetDefault(const std::string& user, pb::SettingDefault setting) {
  if (!user.empty() && user != kAdminUser) Require(user);
  std::vector<pb::SettingDefault> all = *defaults_;
  std::erase_if(all, [&](const pb::SettingDefault& old) {
    return old.user() == user && (setting.name().empty() || old.name() == setting.name());
  });
  setting.set_user(user);
  const auto key = [](const pb::SettingDefault& of) { return std::tie(of.user(), of.name()); };
  if (setting.has_value()) all.insert(std::ranges::lower_bound(all, key(setting), {}, key), setting);
  defaults_ = std::make_shared<std::vector<pb::SettingDefault>>(std::move(all));
}

void Users::Apply(const pb::UserChange& change, Version version) {
  const std::string& name = change.name();
  if (change.has_setting() && name != kEveryone) return SetDefault(name, change.setting());
  CheckName(name);
  pb::User user;
  if (change.verb() != pb::UserChange::CREATE) {
    user = Require(name);
  } else if (Find(name)) {
    throw Error(sqlstate::kDuplicateObject, "user \"{}\" already exists", name);
  } else if (count_ > kMaxUsers) {
    throw Error(sqlstate::kLimitExceeded, "there may be at most {} users", kMaxUsers);
  } else {
    user.set_name(name);
    user.set_id(++last_id_);
    user.set_created(version);
  }
  // No later token would take back what the earlier group gave.
  if (change.verb() == pb::UserChange::ALTER && change.has_sso_group() && change.sso_group() != user.sso_group()) {
    for (const pb::User* member : Unordered()) {
      if (!member->has_sso_subject()) continue;
      pb::RoleChange leave;
      leave.set_user(member->name());
      leave.set_role(name);
      leave.set_revoke(true);
      Apply(leave, 0);
    }
  }
  if (change.verb() == pb::UserChange::DROP) {
    RemoveMembers(name);
    if (std::ranges::binary_search(*defaults_, name, {}, &pb::SettingDefault::user)) SetDefault(name, {});
    IdList dropped;
    for (const IdRun run : dropped_->runs()) dropped.Add(run);
    dropped.Add(user.id());
    dropped_ = std::make_shared<IdSet>(std::move(dropped));
  }
  // It is settled before the password changes, so that no password gives the right.
  if (version != 0) user.set_can_log_in(change.has_can_log_in() ? change.can_log_in() : CanLogIn(user));
  if (change.has_verifier()) user.set_verifier(change.verifier());
  if (change.has_admin()) user.set_admin(change.admin());
  if (change.has_valid_until()) user.set_valid_until(change.valid_until());
  ChangeSignOn(user, change);
  Put(name, change.verb() == pb::UserChange::DROP ? nullptr : std::make_shared<pb::User>(std::move(user)));
}

void Users::RemoveMembers(const std::string& role) {
  if (!made_.members) {
    std::multimap<std::string, std::string> members;
    for (const pb::User* user : Unordered()) {
      for (const pb::Membership& membership : user->roles()) members.emplace(membership.role(), user->name());
    }
    made_.members = std::move(members);
  }
  const auto [first, end] = made_.members->equal_range(role);
  for (const std::string& member : std::ranges::subrange(first, end) | std::views::values) {
    if (!Find(member)) continue;
    pb::RoleChange leave;
    leave.set_user(member);
    leave.set_role(role);
    leave.set_revoke(true);
    Apply(leave, 0);
  }
  made_.members->erase(role);
}

void Users::SetLevel(const std::string& name, pb::Grant object, pb::Level level) {
  pb::User& user = Own(name);
  auto& grants = *user.mutable_grants();
  const int place = PlaceOf(user, object);
  if (const pb::Grant* old = FindGrant(user, object)) {
    if (old->level() != pb::NONE) object.set_since(old->since());
    grants.DeleteSubrange(place, 1);
  }
  if (level != pb::NONE || object.actions() != 0) {
    object.set_level(level);
    grants.Add(std::move(object));
    std::rotate(grants.pointer_begin() + place, grants.pointer_end() - 1, grants.pointer_end());
  }
}

// Copying it for each change would make many grants to one user take their square.
pb::User& Users::Own(const std::string& name) {
  const pb::User& present = Require(name);
  std::weak_ptr<pb::User>& made = made_.records[name];
  const bool is_shared = made.use_count() > 1 || shards_[HashBytes(name) % kShards].use_count() > 1;
  if (const auto own = made.lock(); own.get() == &present && !is_shared) return *own;
  const auto copy = std::make_shared<pb::User>(present);
  made = copy;
  Put(copy->name(), copy);
  return *copy;
}

void Users::RevokeIf(const std::function<bool(const pb::Grant&)>& gone) {
  for (const pb::User* user : Unordered()) {
    if (std::ranges::none_of(user->grants(), gone)) continue;
    const auto changed = std::make_shared<pb::User>(*user);
    auto& grants = *changed->mutable_grants();
    grants.erase(std::remove_if(grants.begin(), grants.end(), gone), grants.end());
    Put(changed->name(), changed);
  }
}

void Users::Put(const std::string& name, std::shared_ptr<const pb::User> user) {
  const size_t place = HashBytes(name) % kShards;
  std::shared_ptr<Shard>& shard = shards_[place];
  // Copying it for each user would make a change to all of them take their square.
  if (!made_.shards[place] || shard.use_count() > 1) shard = std::make_shared<Shard>(*shard);
  made_.shards.set(place);
  if (user) {
    count_ += shard->insert_or_assign(name, std::move(user)).second ? 1 : 0;
  } else {
    count_ -= shard->erase(name);
  }
}

}  // namespace varve::catalog
