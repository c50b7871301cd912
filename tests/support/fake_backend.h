#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "base/cancel.h"
#include "pgtypes/bytes.h"
#include "pgtypes/text_rows.h"
#include "pgwire/backend.h"
#include "pgwire/scram.h"
#include "pgwire/server.h"

namespace varve::test {

// A backend for the user "ada" with the password "secret". Words in a statement's text decide what it does:
//   count(N)   returns the rows 1 to N        broken   fails after its rows       hang       runs until canceled
//   $1         returns "TYPE:BYTES"           missing  fails at once              conflict   fails to commit
class FakeBackend : public pgwire::Backend {
 public:
  std::optional<std::string> FindVerifier(const std::string& user) override {
    return user == "ada" ? std::optional(verifier_) : std::nullopt;
  }
  std::unique_ptr<pgwire::Session> OpenSession(pgwire::Login login) override {
    return std::make_unique<Session>(*this, std::move(login));
  }
  uint32_t pid_prefix() const override { return prefix; }

  static std::string Dsn(const pgwire::Server& server, std::string_view more = "") {
    return fmt::format("host=127.0.0.1 port={} user=ada password=secret {}", server.address().port, more);
  }

  // The statements that were run, each with a ! if it was the last, and the data that was copied.
  std::string TakeLog() {
    const std::lock_guard lock(mutex_);
    return std::exchange(log_, {});
  }

  std::atomic<uint32_t> prefix = 1;
  const std::shared_ptr<pgwire::Gate> gate = std::make_shared<pgwire::Gate>("main");  // For the texts with "count(".
  std::atomic<Duration> timeout{};
  std::atomic<int> sessions = 0;
  std::atomic<int> hanging = 0;
  std::atomic<int> describes = 0;
  std::atomic<int> commits = 0;
  std::atomic<int> open_results = 0;
  std::atomic<uint64_t> rows_made = 0;
  std::atomic<pgtypes::TypeOid> result_type = pgtypes::kTextOid;

 private:
  using Status = pgwire::TransactionStatus;

  class Counter : public pgtypes::Rows {
   public:
    Counter(FakeBackend& backend, std::shared_ptr<int> transaction, uint64_t count, bool broken)
        : backend_(backend), transaction_(std::move(transaction)), count_(count), broken_(broken) {
      ++backend_.open_results;
    }
    ~Counter() override { --backend_.open_results; }

    const std::vector<pgtypes::ResultColumn>& columns() const override { return columns_; }

    size_t Encode(size_t limit, std::span<const pgtypes::Format> formats, std::string& out) override {
      if (made_ == count_ && broken_) {
        out += "half a message";
        throw Error(sqlstate::kUnavailable, "cut short");
      }
      const size_t batch = std::min<uint64_t>({limit, count_ - made_, 1000});
      for (size_t i = 0; i < batch; ++i) {
        pgtypes::AppendMessage(out, 'D', [&] {
          pgtypes::AppendInt<int16_t>(out, 1);
          pgtypes::AppendSized(
              out, [&] { out += fmt::format("{}{}", formats[0] == pgtypes::Format::kText ? "" : "b", ++made_); });
        });
      }
      backend_.rows_made += batch;
      return batch;
    }

   private:
    FakeBackend& backend_;
    std::shared_ptr<int> transaction_;
    std::vector<pgtypes::ResultColumn> columns_{{"n", backend_.result_type}};
    uint64_t count_;
    bool broken_;
    uint64_t made_ = 0;
  };

  class Session : public pgwire::Session {
   public:
    Session(FakeBackend& backend, pgwire::Login login) : backend_(backend), changed_(std::move(login.settings)) {
      changed_.insert({{"client_encoding", "UTF8"}, {"standard_conforming_strings", "on"}});
      ++backend_.sessions;
    }
    ~Session() override {
      EndTransaction();
      --backend_.sessions;
    }

    pgtypes::Description Describe(const sql::Statement& statement, std::span<const pgtypes::TypeOid> types) override {
      ++backend_.describes;
      pgtypes::Description description{.parameters = {types.begin(), types.end()}};
      if (statement.text.contains("$1")) description.parameters = {types.empty() || types[0] == 0 ? 20 : types[0]};
      if (std::holds_alternative<sql::Query>(statement.body)) description.columns = {{"n", backend_.result_type}};
      return description;
    }

    pgwire::Outcome Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                            const pgwire::CopySource& copy, bool last) override {
      const auto& [text, body, dialect] = statement;
      backend_.Log(fmt::format("[{}{}]", text, last ? "!" : ""));
      if (std::holds_alternative<sql::Commit>(body) || std::holds_alternative<sql::Rollback>(body)) {
        status_ = Status::kIdle;
        EndTransaction();
        return {.tag = "END"};
      }
      if (status_ == Status::kFailed) throw Error(sqlstate::kFailedTransaction, "aborted");
      if (text.contains("missing")) throw Error(sqlstate::kUndefinedTable, "no such table");
      if (std::holds_alternative<sql::Begin>(body)) status_ = Status::kOpen;
      if (std::holds_alternative<sql::CopyIn>(body)) {
        while (const auto data = copy()) backend_.Log(*data);
      }
      if (text.contains("hang")) Hang();
      if (text.contains("$1")) {
        const pgtypes::Parameter& first = parameters[0];
        return {"SELECT", pgtypes::TextRows({"n"}, {{fmt::format("{}:{}", first.type, first.bytes.value_or("null"))}})};
      }
      if (const size_t at = text.find("count("); at != std::string::npos) {
        return {"SELECT", std::make_unique<Counter>(backend_, transaction_, std::stoull(text.substr(at + 6)),
                                                    text.contains("broken"))};
      }
      wrote_ |= std::holds_alternative<sql::Truncate>(body) || std::holds_alternative<sql::CopyIn>(body);
      conflict_ |= text.contains("conflict");
      if (last) Sync({});
      return {.tag = "DONE"};
    }

    void Sync(std::string* /*unsent_tag*/) override {
      if (status_ != Status::kIdle) return;
      const bool wrote = wrote_;
      const bool conflict = conflict_;
      EndTransaction();
      if (conflict) throw Error(sqlstate::kWriteConflict, "conflict");
      if (wrote) changed_["varve.version"] = std::to_string(++backend_.commits);
    }

    pgwire::Claim ClaimFor(std::string_view text) override {
      using enum pgwire::Claim::Kind;
      return {.gate = backend_.gate, .kind = text.contains("count(") ? kQuery : kOther, .timeout = backend_.timeout};
    }

    void Fail(const Error&) override {
      if (status_ == Status::kOpen) status_ = Status::kFailed;
      EndTransaction();
    }

    Status status() const override { return status_; }
    bool has_writes() const override { return wrote_; }
    void EndBlock() override { status_ = Status::kIdle; }
    std::map<std::string, std::string> TakeChangedSettings() override { return std::exchange(changed_, {}); }

    void Cancel(Error reason) override {
      const std::lock_guard lock(mutex_);
      if (running_) running_->Cancel(std::move(reason));
    }

   private:
    void EndTransaction() {
      EXPECT_EQ(transaction_.use_count(), 1) << "rows outlived their transaction";
      wrote_ = conflict_ = false;
    }

    void Hang() {
      std::unique_lock lock(mutex_);
      running_.emplace();
      ++backend_.hanging;
      std::condition_variable_any().wait(lock, running_->token(), [] { return false; });
      --backend_.hanging;
      running_->ThrowIfCanceled();
    }

    FakeBackend& backend_;
    std::map<std::string, std::string> changed_;
    Status status_ = Status::kIdle;
    std::shared_ptr<int> transaction_ = std::make_shared<int>();  // Shared with its open results.
    bool wrote_ = false;
    bool conflict_ = false;
    std::mutex mutex_;
    std::optional<Cancellation> running_;
  };

  void Log(std::string_view text) {
    const std::lock_guard lock(mutex_);
    log_ += text;
  }

  const std::string verifier_ = pgwire::MakeScramVerifier("secret");
  std::mutex mutex_;
  std::string log_;
};

}  // namespace varve::test
