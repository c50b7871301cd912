#include "coordinator/login/sign_on.h"

#include <algorithm>
#include <thread>

#include "base/crypto.h"
#include "catalog/access/users.h"

namespace varve::coordinator {
namespace {

using catalog::pb::User;
using catalog::pb::UserChange;

// Each first login changes rights, so those of a crowd make each other try again.
constexpr Duration kPatienceForRaces = 20s;
constexpr Duration kLongestPause = 100ms;

bool IsGiven(const User& role, const Identity& identity) {
  return !role.sso_group().empty() && std::ranges::contains(identity.groups, role.sso_group());
}

// An issuer may let people choose their names, or give a name out again. So a token opens only a user who is marked for
// tokens, and who has never had another subject.
void RequireOwnName(const User* user, const Identity& identity) {
  const bool is_own = user == nullptr ? identity.user != catalog::kAdminUser
                                      : user->has_sso_subject() && catalog::CanLogIn(*user) &&
                                            (user->sso_subject().empty() || user->sso_subject() == identity.subject);
  if (!is_own) throw RefusedToken(fmt::format("its subject may not log in as \"{}\"", identity.user));
}

catalog::pb::Write ChangesFor(const std::vector<const User*>& all, const User* user, const Identity& identity) {
  catalog::pb::Write write;
  write.set_user_name(identity.user);
  write.set_rests_on_rights(true);
  if (user == nullptr || user->sso_subject().empty()) {
    catalog::pb::Operation& operation = *write.add_operations();
    operation.set_label(user == nullptr ? "CREATE USER" : "ALTER USER");
    UserChange& change = *operation.mutable_change_user();
    change.set_verb(user == nullptr ? UserChange::CREATE : UserChange::ALTER);
    change.set_name(identity.user);
    change.set_can_log_in(true);
    change.set_sso_subject(identity.subject);
  }
  for (const User* role : all) {
    if (role->sso_group().empty()) continue;
    const bool has =
        user != nullptr && std::ranges::contains(user->roles(), role->name(), &catalog::pb::Membership::role);
    if (has == IsGiven(*role, identity)) continue;
    catalog::pb::Operation& operation = *write.add_operations();
    operation.set_label(has ? "REVOKE ROLE" : "GRANT ROLE");
    catalog::pb::RoleChange& change = *operation.mutable_change_role();
    change.set_user(identity.user);
    change.set_role(role->name());
    change.set_revoke(has);
  }
  return write;
}

}  // namespace

uint64_t SignOn(meta::Client& meta, const Identity& identity) {
  const Cancellation never;
  for (const Instant deadline = Now() + kPatienceForRaces; Now() < deadline;) {
    const auto snapshot = meta.Pin("login", meta::PinScope::kTablesRead, never);
    const auto users = snapshot->users();
    const User* user = users->Find(identity.user);
    RequireOwnName(user, identity);
    const std::vector<const User*> all = users->Unordered();
    const bool has_role = std::ranges::any_of(all, [&](const User* role) { return IsGiven(*role, identity); });
    catalog::pb::Write write = ChangesFor(all, user, identity);
    // One who has left all groups loses their roles first, so that her open sessions do too.
    if (!has_role && (user == nullptr || write.operations().empty()))
      throw RefusedToken("none of its groups is mapped to a role");
    if (write.operations().empty()) return user->id();
    write.set_base_version(snapshot->version());
    try {
      meta.Commit(write, never);
    } catch (const Error& error) {
      if (error.code() != sqlstate::kWriteConflict) throw;
      std::this_thread::sleep_for(Duration(RandomId() % kLongestPause.count()));
    }
  }
  throw Error(sqlstate::kUnavailable, "users and grants are changing too often for this login; try again");
}

}  // namespace varve::coordinator
