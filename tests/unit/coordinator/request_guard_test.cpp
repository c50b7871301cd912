#include "coordinator/transaction/request_guard.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include <random>

#include "sql/engine/engine.h"
#include "support/error_code.h"

namespace varve::coordinator {
namespace {

using Verdict = RequestGuard::Verdict;

const std::map<std::string, std::string> kSettings = {{"search_path", "public"}, {sql::kTimeZoneSetting, "UTC"}};

// A write is one letter, and this one changes a temporary table.
constexpr char kTemporary = 't';

// The model keeps in plain text what the guard knows only by hashes.
struct FirstCommit {
  std::string user;
  std::string schema;
  std::string writes;
  catalog::KnownRequest stored;
};

bool IsOnlyTemporary(const std::string& writes) {
  return !writes.empty() && writes.find_first_not_of(kTemporary) == std::string::npos;
}

// A connection that sends tries of one request, and holds each answer of its guard against the model.
class Connection {
 public:
  Connection(std::optional<FirstCommit>& first, std::string user, std::string schema, std::set<std::string>& paths)
      : first_(first), user_(std::move(user)), schema_(std::move(schema)), paths_(paths), guard_({user_}, "") {
    guard_.set_temporary_schema(schema_);
    Begin();
  }

  bool is_closed() const { return guard_.must_disconnect(); }

  void Write(char letter) {
    writes_ += letter;
    const sql::Statement statement{.text = {letter}};
    const auto found = sees_first_ ? std::optional(first_->stored) : std::nullopt;
    Check("write", Answer(), [&] {
      EXPECT_EQ(guard_.AdmitWrite({statement, {}, kSettings}, letter == kTemporary, found),
                sees_first_ ? Verdict::kSkip : Verdict::kRun);
    });
  }

  void Query() {
    has_read_ |= !writes_.empty();
    Check("query", sees_first_ && !writes_.empty() ? Stopped() : Answer(),
          [&] { guard_.AdmitQuery(/*may_scan=*/true); });
  }

  void MakeSavepoint() { savepoint_ = {guard_.mark(), writes_}; }
  void RollBackToSavepoint() {
    guard_.RollBackTo(savepoint_.first);
    writes_ = savepoint_.second;
  }

  void Commit(bool loses_answer) {
    if (writes_.empty()) return;
    ASSERT_TRUE(guard_.BeginCommit());
    ASSERT_EQ(guard_.is_repeat(), sees_first_);
    const bool is_temporary = writes_.contains(kTemporary);
    const bool is_same = first_ && IsFirstsSender() && first_->writes == writes_;
    if (sees_first_) {
      const Answer if_same = is_temporary ? Answer{kAlreadyCommitted, true} : Answer();
      return CheckCommit("repeat", is_same ? if_same : Answer{sqlstate::kInvalidParameter},
                         [&] { EXPECT_EQ(guard_.CommitRepeat(), kVersion); });
    }
    const bool overlaps = first_.has_value();
    Send();
    if (loses_answer) {
      guard_.NoteUnknownOutcome();
      EXPECT_EQ(is_closed(), is_temporary);
    }
    if (loses_answer || (overlaps && !is_same)) return RollBack();
    CheckCommit(overlaps ? "overlap" : "first",
                overlaps && (has_read_ || is_temporary) ? Answer{kAlreadyCommitted, is_temporary} : Answer(),
                [&] { guard_.NoteCommitted({kVersion, overlaps}); });
  }

  void RollBack() {
    guard_.EndTransaction(/*committed=*/false);
    EXPECT_EQ(guard_.id(), "id");
    Begin();
  }

 private:
  static constexpr catalog::Version kVersion = 7;

  struct Answer {
    std::string_view code;  // It is empty for a success.
    bool closes = false;
  };

  void Begin() {
    guard_.SetId("id", /*local=*/false);
    guard_.EndTransaction(/*committed=*/true);
    sees_first_ = first_.has_value();
    has_read_ = false;
    writes_.clear();
    MakeSavepoint();
  }

  // Plays the catalog, which takes the first commit and compares the digests of later ones.
  void Send() {
    const auto receipt = guard_.Receipt(IsOnlyTemporary(writes_)       ? TemporaryChanges::kAll
                                        : writes_.contains(kTemporary) ? TemporaryChanges::kSome
                                                                       : TemporaryChanges::kNone,
                                        std::nullopt);
    const auto trace = std::make_shared<catalog::pb::RequestTrace>(receipt.trace);
    if (!first_) first_ = {user_, schema_, writes_, {kVersion, receipt.digest, trace}};
    EXPECT_EQ(receipt.digest == first_->stored.digest, IsFirstsSender() && first_->writes == writes_);
  }

  bool IsFirstsSender() const {
    return first_->user == user_ && (first_->schema == schema_ || !IsOnlyTemporary(first_->writes));
  }

  Answer Stopped() const {
    if (!IsFirstsSender() || !first_->writes.starts_with(writes_)) return {sqlstate::kInvalidParameter};
    return {kAlreadyCommitted, first_->writes.contains(kTemporary)};
  }

  void Check(std::string_view step, Answer expected, const std::function<void()>& action) {
    std::string code;
    try {
      action();
    } catch (const Error& error) {
      code = error.code();
    }
    EXPECT_EQ(code, expected.code) << step << " after " << writes_;
    EXPECT_EQ(is_closed(), expected.closes) << step << " after " << writes_;
    paths_.insert(fmt::format("{} {}{}", step, code.empty() ? "ok" : code, is_closed() ? " closed" : ""));
    if (!code.empty()) RollBack();
  }

  void CheckCommit(std::string_view step, Answer expected, const std::function<void()>& action) {
    Check(step, expected, action);
    if (!expected.code.empty()) return;
    guard_.EndTransaction(/*committed=*/true);
    EXPECT_EQ(guard_.id(), "");
    Begin();
  }

  std::optional<FirstCommit>& first_;
  const std::string user_;
  const std::string schema_;
  std::set<std::string>& paths_;
  RequestGuard guard_;
  bool sees_first_ = false;
  bool has_read_ = false;
  std::string writes_;
  std::pair<RequestGuard::Mark, std::string> savepoint_;
};

TEST(RequestGuard, AgreesWithAModelOnRandomTries) {
  std::set<std::string> paths;
  for (uint32_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    std::optional<FirstCommit> first;
    std::array<std::optional<Connection>, 3> connections;
    for (int step = 0; step < 80; ++step) {
      const size_t index = random() % connections.size();
      auto& connection = connections[index];
      if (!connection || connection->is_closed()) {
        connection.emplace(first, index == 0 ? "bo" : "ada", fmt::format("pg_temp_{}", step), paths);
      }
      constexpr std::string_view kActions = "aaaabttQQSTCCCUR";
      const char action = kActions[random() % kActions.size()];
      if (std::islower(action) != 0) connection->Write(action);
      if (action == 'Q') connection->Query();
      if (action == 'S') connection->MakeSavepoint();
      if (action == 'T') connection->RollBackToSavepoint();
      if (action == 'C' || action == 'U') connection->Commit(/*loses_answer=*/action == 'U');
      if (action == 'R') connection->RollBack();
    }
  }
  EXPECT_EQ(paths, (std::set<std::string>{"first ok", "overlap ok", "overlap 25V01", "overlap 25V01 closed", "query ok",
                                          "query 22023", "query 25V01", "query 25V01 closed", "repeat ok",
                                          "repeat 22023", "repeat 25V01 closed", "write ok"}));
}

class OneWrite : public ::testing::Test {
 protected:
  OneWrite() { request.Add(write); }

  std::string CodeOfQueryAfter(const std::string& digest, const catalog::pb::RequestTrace& trace = {}) {
    guard.AdmitWrite(write, false, {{1, digest, std::make_shared<catalog::pb::RequestTrace>(trace)}});
    std::string code = testing::CodeOf([&] { guard.AdmitQuery(/*may_scan=*/true); });
    guard.EndTransaction(/*committed=*/false);
    return code;
  }

  const sql::Statement statement{.text = "DELETE FROM t"};
  const Request::Write write{statement, {}, kSettings};
  Request request{"id", {"admin"}};
  RequestGuard guard{{"admin"}, "id"};
};

TEST_F(OneWrite, ItsDigestNeverChanges) {
  EXPECT_EQ(absl::BytesToHexString(request.Digest("")),
            "7e56e54ee76869b4a37d74e9adbdebc31f497000cb65dc1bc07280585214195c"
            "3997f2244901f3d1f899117cde00d654e720e6d6af6a58b66a7f406454321742");
}

TEST_F(OneWrite, AnEarlierReleasesCommitCountsOnlyAsFarAsItsRecordProves) {
  EXPECT_EQ(CodeOfQueryAfter(request.Digest("")), kAlreadyCommitted);
  EXPECT_EQ(CodeOfQueryAfter(request.Digest("").substr(0, 32)), sqlstate::kInvalidParameter);
  const uint64_t milestone = request.place().milestone;
  request.Add(write);
  EXPECT_EQ(CodeOfQueryAfter(request.Digest("")), sqlstate::kInvalidParameter);
  catalog::pb::RequestTrace counted;
  counted.add_figures()->set_statement(milestone);
  EXPECT_EQ(CodeOfQueryAfter(request.Digest(""), counted), kAlreadyCommitted);
  EXPECT_FALSE(guard.must_disconnect());
}

TEST_F(OneWrite, AnIdThatWasSetInATryOfUnknownOutcomeCoversItsRepeat) {
  const sql::Statement later{.text = "DELETE FROM u"};
  guard.SetId("job", /*local=*/false);
  for (int tries = 0; tries < 3; ++tries) {
    const RequestGuard::Mark savepoint = guard.mark();
    guard.AdmitWrite(write, false, std::nullopt);
    guard.RollBackTo(savepoint);
    guard.AdmitWrite({later, {}, kSettings}, false, std::nullopt);
    ASSERT_TRUE(guard.BeginCommit());
    EXPECT_EQ(guard.Receipt(TemporaryChanges::kNone, WallNow()).request_id, "job");
    guard.NoteUnknownOutcome();
    guard.EndTransaction(/*committed=*/false);
  }
  EXPECT_EQ(testing::CodeOf([&] { guard.AdmitWrite({later, {}, kSettings}, false, std::nullopt); }), "25000");
  EXPECT_EQ(guard.id(), "");
}

TEST_F(OneWrite, AnEarlierReleasesCommitMayHaveChangedAnyTemporaryTable) {
  guard.set_temporary_schema("pg_temp_1");
  EXPECT_EQ(CodeOfQueryAfter(request.Digest("")), kAlreadyCommitted);
  EXPECT_TRUE(guard.must_disconnect());
}

}  // namespace
}  // namespace varve::coordinator
