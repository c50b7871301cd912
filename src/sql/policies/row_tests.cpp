#include "sql/policies/row_tests.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include "base/error.h"
#include "base/metrics.h"
#include "catalog/access/users.h"
#include "sql/keys/contents.h"
#include "sql/logical/clock.h"
#include "sql/policies/test_making.h"
#include "sql/reuse/reuse_key.h"
#include "sql/reuse/table_reads.h"
#include "sql/run/run_probes.h"

namespace varve::sql {
namespace {

constexpr size_t kPartsOfMemory = 8;  // One is for the users' names.
constexpr size_t kBytesPerUser = 256;
constexpr size_t kBytesPerTest = 2048;
constexpr size_t kBytesPerSerializedByte = 16;
constexpr int kMostNestedPolicies = 8;

// A copy is asked, so that the statement's plan and result do not come to depend on the name.
std::string UserOf(ClientFacts client) { return client.user(); }  // NOLINT(performance-unnecessary-value-param)

// A plan or result rests on the test itself, and not on the tables that gave it.
std::shared_ptr<catalog::Snapshot> Unrecorded(const std::shared_ptr<catalog::Snapshot>& snapshot) {
  const auto* recording = dynamic_cast<RecordingSnapshot*>(snapshot.get());
  return recording != nullptr ? Unrecorded(recording->behind()) : snapshot;
}

}  // namespace

struct RowTests::Kept {
  std::shared_ptr<const RowTest> test;
  TableReads reads;
  std::optional<int32_t> today;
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
  const std::string name = absl::StrCat(question.command, question.is_of_new_rows, question.rule.SerializeAsString());
  std::shared_ptr<const RowTest>& test = state.row_tests[name];
  if (test) return test;
  const std::string user = UserOf(state.context.client);
  const std::string key = ReuseKey(state, user + '\0' + name).digest();
  const auto snapshot = Unrecorded(state.context.snapshot);
  const auto kept = kept_.Find(key);
  if (!kept || !bound_users_.Find(user)) NoteUser(user, *snapshot, question.rule);
  if (!kept || (kept->today && *kept->today != asker.Today()) ||
      !kept->reads.HoldAt(*snapshot, std::bind_front(ContentOf, std::ref(asker.connection())))) {
    return test = Make(asker, question, key);
  }
  state.tables_read.insert_range(kept->reads.TablesAt(snapshot->version()));
  return test = kept->test;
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
  static constexpr bool kExactBounds = false;
  const auto snapshot = std::make_shared<RecordingSnapshot>(Unrecorded(outer.context.snapshot), false, kExactBounds);
  StatementContext context = ContextBeside(outer.context);
  context.snapshot = snapshot;
  context.client = outer.context.client;
  context.client.user();  // The key has it.
  context.settings = outer.context.settings;
  context.system_tables = outer.context.system_tables;
  context.small_tables = outer.context.small_tables;
  context.signal = [](int32_t, bool) { return false; };
  Workspace workspace(asker.database(), std::move(context));
  Serve(workspace);
  const StatementState& own = workspace.state();
  const ReuseKey inputs(own, "");
  const std::string resolved = workspace.Run([&] { return ResolvePolicies(workspace, question); });
  outer.tables_read.insert_range(own.tables_read);

  const memory::WorkingFor shared(memory::kNobody);
  auto test = MakeRowTest(asker.connection(), resolved);
  if (!test->whole->IsConsistent() || ReadsClock(*test->whole)) {
    outer.stability.stable = false;
    outer.stability.clock_functions.insert_range(own.stability.clock_functions);
    outer.stability.casts_by_clock |= own.stability.casts_by_clock;
  } else if (const auto& reads = snapshot->reads(); reads && inputs.CoversAllInputs()) {
    const auto today = own.stability.reads_today ? std::optional(asker.Today()) : std::nullopt;
    kept_.Insert(key, std::make_shared<Kept>(test, *reads, today),
                 kBytesPerTest + reads->bytes() + kBytesPerSerializedByte * resolved.size());
  }
  return test;
}

}  // namespace varve::sql
