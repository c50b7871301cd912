#include "sql/policies/row_tests.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "base/error.h"
#include "base/memory/tally.h"
#include "base/metrics.h"
#include "catalog/access/policies.h"
#include "catalog/access/policy_use.h"
#include "sql/followed_settings.h"
#include "sql/keys/contents.h"
#include "sql/logical/clock.h"
#include "sql/policies/condition_zone.h"
#include "sql/policies/test_making.h"
#include "sql/reuse/reuse_key.h"
#include "sql/reuse/table_reads.h"
#include "sql/row_rules/ruled_scans.h"
#include "sql/run/run_probes.h"

namespace varve::sql {
namespace {

constexpr size_t kPartsOfMemory = 8;  // One is for the users' names.
constexpr size_t kBytesPerUser = 256;
constexpr size_t kBytesPerTest = 2048;
constexpr size_t kBytesPerSerializedByte = 16;
constexpr int64_t kLargeTestsInMemory = 16;
constexpr int kMostNestedPolicies = 8;

// A copy is asked, so that the statement's plan and result do not come to depend on the name.
std::string UserOf(ClientFacts client) { return client.user(); }  // NOLINT(performance-unnecessary-value-param)

// Notes whether a condition asks about roles or grants.
class PolicySnapshot final : public RecordingSnapshot {
 public:
  // With `users`, those stand in for the snapshot's.
  PolicySnapshot(std::shared_ptr<catalog::Snapshot> snapshot, std::shared_ptr<const catalog::Users> users)
      : RecordingSnapshot(std::move(snapshot), false, kExactBounds), users_(std::move(users)) {}

  std::shared_ptr<const catalog::Users> users() override {
    has_given_users = true;
    const auto own = RecordingSnapshot::users();
    return users_ ? users_ : own;
  }

  bool has_given_users = false;
  bool has_given_system_rows = false;  // They show rights too, and always those of the snapshot.

 private:
  static constexpr bool kExactBounds = false;

  const std::shared_ptr<const catalog::Users> users_;
};

StatementContext ContextForPolicies(const StatementContext& outer, const std::shared_ptr<PolicySnapshot>& snapshot) {
  StatementContext context = ContextBeside(outer);
  context.snapshot = snapshot;
  context.client = outer.client;
  context.client.user();  // The key has it.
  context.settings = outer.settings;
  context.system_tables = SystemTables([all = outer.system_tables, snapshot] {
    std::vector<SystemTable> tables = all();
    for (SystemTable& table : tables) {
      table.rows = [snapshot, rows = table.rows_in_policy ? table.rows_in_policy : table.rows] {
        snapshot->has_given_system_rows = true;
        return rows();
      };
    }
    return tables;
  });
  context.small_tables = outer.small_tables;
  context.signal = [](int32_t, bool) { return false; };
  return context;
}

// The date in the zone of each condition.
std::vector<int32_t> TodayFor(Workspace& workspace, const RowQuestion& question, const std::string& database_zone) {
  std::vector<int32_t> days;
  for (const catalog::pb::Policy& policy : question.rule.policies()) {
    if (const auto* condition = ConditionFor(policy, question)) {
      const ConditionZone zone(workspace, *condition, database_zone);
      days.push_back(workspace.Today());
    }
  }
  return days;
}

void NoteTablesRead(StatementState& asker, const std::set<catalog::TableId>& tables) {
  asker.tables_read.insert_range(tables);
  if (const auto use = Unrecorded(asker.context.snapshot)->policy_use()) use->NoteTablesRead(tables);
}

}  // namespace

struct RowTests::Kept {
  std::shared_ptr<const RowTest> test;
  TableReads reads;
  std::optional<std::vector<int32_t>> today;
  FollowedSettings followed;
};

RowTests::RowTests(size_t capacity_bytes)
    : kept_(capacity_bytes - capacity_bytes / kPartsOfMemory), bound_users_(capacity_bytes / kPartsOfMemory) {}

RowTests::~RowTests() = default;

void RowTests::Serve(Workspace& workspace) {
  workspace.state().find_row_test = [this, &workspace](const RowQuestion& question) {
    return Find(workspace, question);
  };
}

std::shared_ptr<const RowTests::BoundUser> RowTests::FindUser(const ClientFacts& client) {
  return has_bound_users_ ? bound_users_.Find(UserOf(client)) : nullptr;
}

void RowTests::NoteUser(const std::string& name, catalog::Snapshot& snapshot, const catalog::pb::RowRule& rule) {
  const auto users = snapshot.users();
  const catalog::pb::User& user = users->Require(name);
  std::set<std::string> roles = {catalog::kEveryone};
  for (const catalog::pb::Membership& membership : user.roles()) roles.insert(membership.role());
  for (const catalog::pb::Policy& policy : rule.policies()) {
    if (std::ranges::contains(policy.role_ids(), user.id())) roles.insert(name);
  }
  const auto bound = std::make_shared<BoundUser>(name, absl::StrJoin(roles, ","));
  bound_users_.Insert(name, bound, kBytesPerUser + 2 * name.size() + bound->roles.size());
  has_bound_users_ = true;
}

std::shared_ptr<const RowTest> RowTests::Find(Workspace& asker, const RowQuestion& question) {
  StatementState& state = asker.state();
  // The subqueries of several policies may ask in different zones.
  const std::string name = absl::StrCat(embedded::TimeZoneOf(asker.connection()), " ", question.command,
                                        question.is_of_new_rows, question.rule.SerializeAsString());
  std::shared_ptr<const RowTest>& test = state.row_tests[name];
  if (test) return test;
  const std::string user = UserOf(state.context.client);
  // A plan or result rests on the test itself, and not on the tables that gave it.
  const auto snapshot = Unrecorded(state.context.snapshot);
  const std::string database_zone = catalog::DatabaseZoneOf(*snapshot->users());
  const std::string key = ReuseKey(state, user + '\0' + database_zone + '\0' + name).digest();
  const auto kept = kept_.Find(key);
  if (!kept || !bound_users_.Find(user)) NoteUser(user, *snapshot, question.rule);
  if (!kept || (kept->today && *kept->today != TodayFor(asker, question, database_zone)) ||
      !kept->reads.HoldAt(*snapshot, std::bind_front(ContentOf, std::ref(asker.connection())))) {
    return test = Make(asker, question, key);
  }
  NoteTablesRead(state, {std::from_range, kept->reads.TablesAt(snapshot->version())});
  SettingsWatch::Note(kept->followed);
  return test = kept->test;
}

std::string RowTests::Resolve(Workspace& workspace, const RowQuestion& question, const std::string& database_zone) {
  Serve(workspace);
  workspace.state().evaluates_policies = true;
  return workspace.Run([&] { return ResolvePolicies(workspace, question, database_zone); });
}

std::shared_ptr<const RowTest> RowTests::Make(Workspace& asker, const RowQuestion& question, const std::string& key) {
  static metrics::Counter made("row_tests_made_total",
                               "Times that a user's policies were evaluated, with their subqueries");
  made.Add();
  thread_local int depth = 0;
  const absl::Cleanup leave = [] { --depth; };
  if (++depth > kMostNestedPolicies)
    throw Error("42P17", "the subqueries of row policies lead back to their own table");

  StatementState& outer = asker.state();
  if (!outer.context.exchange) throw Error(sqlstate::kNotSupported, "row policies need workers");
  const auto snapshot = std::make_shared<PolicySnapshot>(Unrecorded(outer.context.snapshot), nullptr);
  Workspace workspace(asker.database(), ContextForPolicies(outer.context, snapshot));
  const StatementState& own = workspace.state();
  const ReuseKey inputs(own, "");
  SettingsWatch watch;
  const std::string database_zone = catalog::DatabaseZoneOf(*snapshot->behind()->users());
  const std::string resolved = Resolve(workspace, question, database_zone);
  NoteTablesRead(outer, own.tables_read);

  // A revocation applies to the next statement, also one that only a condition can see.
  if (const auto use = snapshot->behind()->policy_use();
      use && (snapshot->has_given_users || snapshot->has_given_system_rows)) {
    use->has_asked_rights = true;
    if (const std::shared_ptr<const catalog::Users> newer = use->newer_users) {
      Workspace again(asker.database(),
                      ContextForPolicies(outer.context, std::make_shared<PolicySnapshot>(snapshot->behind(), newer)));
      if (snapshot->has_given_system_rows || Resolve(again, question, database_zone) != resolved) {
        throw Error(sqlstate::kWriteConflict,
                    "a row policy asks about roles or grants that changed meanwhile; run the transaction again");
      }
    }
  }

  // A condition has the zone of its author, whatever its reader's is.
  watch.followed.converts_by_zone = false;
  watch.followed.names.erase(kTimeZoneSetting);

  // Nothing bounds what is allocated for nobody. So a large test is the statement's own, and is not kept.
  const bool is_small =
      std::cmp_less(kBytesPerSerializedByte * resolved.size(), memory::totals.limit / kLargeTestsInMemory);
  const memory::WorkingFor owner(is_small ? memory::kNobody : memory::CurrentOwner());
  auto test = MakeRowTest(asker.connection(), resolved);
  if (!test->whole->IsConsistent() || ReadsClock(*test->whole)) {
    outer.stability.stable = false;
    outer.stability.clock_functions.insert_range(own.stability.clock_functions);
    outer.stability.casts_by_clock |= own.stability.casts_by_clock;
  } else if (const auto& reads = snapshot->reads();
             is_small && reads && inputs.CoversAllInputs() && !snapshot->has_given_system_rows) {
    const auto today =
        own.stability.reads_today ? std::optional(TodayFor(workspace, question, database_zone)) : std::nullopt;
    kept_.Insert(key, std::make_shared<Kept>(test, *reads, today, watch.followed),
                 kBytesPerTest + reads->bytes() + kBytesPerSerializedByte * resolved.size());
  }
  return test;
}

}  // namespace varve::sql
