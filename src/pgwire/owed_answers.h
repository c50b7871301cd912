#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>

#include "pgwire/inbox.h"
#include "pgwire/outbox.h"
#include "pgwire/statement_runner.h"

namespace varve::pgwire {

// Holds back the ParseComplete and BindComplete of a query until it is known that the query is sound.
//
// PostgreSQL looks a query's tables up at Parse, and plans it at Bind. Drivers rely on the place of its errors: a
// failed Parse leaves its name free, and a failed Bind has run nothing, so they may prepare it again. Varve does all
// that work once, at the Describe or Execute that usually follows, and puts the error where PostgreSQL has it:
//
//     Parse, Bind, Execute, Sync of a missing table       Error, ReadyForQuery; the statement is forgotten
//     Bind, Execute, Sync after its columns have changed  Error, ReadyForQuery
//     Parse, Bind, Execute, Sync of a division by zero    ParseComplete, BindComplete, Error, ReadyForQuery
//
// Invariant: it owes answers for one statement at most, and nothing else is written to the outbox while it does.
// So the caller must call Settle before any message that IsInterruptedBy, and Pay before it sends an error.
class OwedAnswers {
 public:
  OwedAnswers(StatementRunner& runner, Outbox& out) : runner_(runner), out_(out) {}

  // Only such a statement has anything to check. The answers of others can be sent at once.
  static bool WaitsForCheck(const Prepared& prepared);
  void OweParse(std::string statement_name) { owed_.statement = std::move(statement_name); }
  void OweBind(std::string portal_name) { owed_.portal = std::move(portal_name); }

  bool empty() const { return !owed_.statement && !owed_.portal; }
  const std::optional<std::string>& statement_name() const { return owed_.statement; }

  // Whether answers are owed, and the message is not the next step of their statement.
  bool IsInterruptedBy(const Message& message) const;
  // Checks the statement, since nothing is about to run it, and answers. Throws in place of an answer.
  // The caller sees to it that the statement has its tree.
  void Settle();
  // Both answer, and then do the work. If that throws, they take back the answers that the error stands in for.
  // `binds` says that the client has sent the statement's Bind.
  void WhileDescribing(absl::FunctionRef<void()> describe, bool binds);
  void WhileStarting(absl::FunctionRef<void()> start);
  // Answers without a check.
  void Pay();

 private:
  struct Owed {
    std::optional<std::string> statement;
    std::optional<std::string> portal;
  };
  // The earliest message that an error can be the answer to.
  enum class Step { kParse, kBind, kExecute };

  void Around(absl::FunctionRef<void()> work, absl::FunctionRef<Step(const Error&)> blame);
  Step Blame(const Error& error, const Prepared& prepared);
  // This is null if no answer is owed.
  std::shared_ptr<Prepared> FindStatement();

  StatementRunner& runner_;
  Outbox& out_;
  Owed owed_;
};

}  // namespace varve::pgwire
