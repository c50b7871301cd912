#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/time.h"
#include "pgtypes/values.h"
#include "pgwire/claim.h"
#include "sql/followed_settings.h"
#include "sql/statement.h"

namespace varve::pgwire {

enum class TransactionStatus { kIdle, kOpen, kFailed };

// The data of COPY ... FROM STDIN. The first call asks the client to send; the end is an empty optional.
// Throws if the client gives up or goes away.
using CopySource = std::function<std::optional<std::string>()>;

struct Outcome {
  // With rows, the protocol adds their number to a tag of "SELECT".
  std::string tag;
  std::unique_ptr<pgtypes::Rows> rows;  // Destroyed before its session, and at the latest when its transaction ends.
  std::vector<std::string> notices;     // What the user should know of a statement that succeeded.
  sql::FollowedSettings followed;
};

// Whether a statement could get this error for its text alone. PostgreSQL checks rights only once a statement runs.
inline bool MayBeFaultOfText(const Error& error) {
  const std::string& code = error.code();
  return (code.starts_with("42") && code != sqlstate::kNotAllowed) || code.starts_with("22") ||
         code == sqlstate::kNotSupported || code == sqlstate::kUndefinedSchema;
}

// What a look at a statement has shown, without running it. Both are empty if the session cannot tell.
struct Check {
  std::optional<Error> fault;  // The statement's text is to blame for it, as for a table that does not exist.
  std::optional<std::vector<pgtypes::ResultColumn>> columns;
};

// A statement that the protocol runs itself, as the session records it. It has succeeded unless it is told otherwise
// before it is destroyed.
class OwnStatement {
 public:
  virtual ~OwnStatement() = default;
  virtual void Fail(const Error& error) = 0;
};

// What a connection's statements mean. Calls come one at a time, may block, and throw varve::Error.
// The protocol keeps prepared statements and portals, so it handles FETCH, CLOSE and DEALLOCATE itself. It passes on
// DECLARE, whose outcome has the cursor's rows, and DISCARD ALL.
class Session {
 public:
  // Rolls back an open transaction.
  virtual ~Session() = default;

  virtual pgtypes::Description Describe(const sql::Statement& statement,
                                        std::span<const pgtypes::TypeOid> parameter_types) = 0;
  // Like Describe, when the client has not asked. So it has no effect on the repeat of a request, and it throws only if
  // it is canceled or the system fails.
  virtual Check CheckStatement(const sql::Statement& /*statement*/,
                               std::span<const pgtypes::TypeOid> /*parameter_types*/) {
    return {};
  }
  // Outside BEGIN, statements join an implicit transaction that lasts until Sync. `last` says that Sync comes next.
  virtual Outcome Execute(const sql::Statement& statement, std::span<const pgtypes::Parameter> parameters,
                          const CopySource& copy, bool last) = 0;
  // Like Execute, for a query whose rows are not wanted yet. They are settled now, but need not be computed.
  virtual Outcome Plan(const sql::Statement& query, std::span<const pgtypes::Parameter> parameters) {
    return Execute(query, parameters, {}, /*last=*/false);
  }
  // A query has been bound, and may be executed much later. It is to see no commit that follows. Returns false if the
  // transaction keeps no snapshot, so that the caller must plan the query now.
  virtual bool TakeSnapshot() { return true; }
  virtual std::map<std::string, std::string> CopySettings() const { return {}; }
  // The result may be null, and is destroyed before the session.
  virtual std::unique_ptr<OwnStatement> RecordOwn(const sql::Statement& /*statement*/) { return nullptr; }
  // The next two are called before a request has a thread, so they must not block. `text` is empty unless the request
  // is a LoneQuery, and the claim must then be of the kind kOther.
  virtual Claim ClaimFor(std::string_view /*text*/) { return {.user = user_id()}; }
  // The statement was refused, timed out or canceled before it began. Fail follows.
  virtual void NoteRefusal(std::string_view /*text*/, const Error& /*reason*/) {}
  // This comes before a request is served or refused, and with zero once all are answered. The wait counts towards the
  // timeout of the first statement that does work.
  virtual void NoteWaitForThread(Duration /*wait*/, Pass /*pass*/) {}
  // A COMMIT has failed, perhaps before it began. It ends the block all the same. Fail follows.
  virtual void EndBlock() {}
  // How many columns the client is told to send.
  virtual size_t CountColumns(const sql::CopyIn& copy) { return copy.columns.size(); }
  // Commits the implicit transaction, if there is one.
  // `unsent_tag` is the last statement's, if the client has not been sent it. A write that is run again amends it.
  virtual void Sync(std::string* unsent_tag) = 0;
  // Called for every error that the client is sent, wherever it arose. To throw ends the connection instead.
  virtual void Fail(const Error& error) = 0;

  // Tells its user from earlier and later namesakes.
  virtual uint64_t user_id() const { return 0; }
  virtual TransactionStatus status() const = 0;
  // Whether a commit could have anything to write.
  virtual bool has_writes() const = 0;
  // How long the client may leave its transaction idle, if it has set a limit of its own.
  virtual std::optional<Duration> idle_limit() const { return std::nullopt; }
  // The innermost one's number, or 0. A later savepoint has a higher number.
  virtual uint64_t savepoint() const { return 0; }
  // One of ClientEncoding's names.
  virtual std::string_view client_encoding() const { return "UTF8"; }
  // In which its next statement is to be parsed.
  virtual sql::Dialect dialect() const { return sql::Dialect::kDuckDb; }
  // For ParameterStatus: all reported settings at first, then those that changed since the last call.
  virtual std::map<std::string, std::string> TakeChangedSettings() = 0;

  // From any thread, without blocking: ends the running statement, if any, with `reason`.
  virtual void Cancel(Error reason) = 0;
};

struct Login {
  std::string user;
  std::map<std::string, std::string> settings;  // From the start-up packet and its "options", with lowercase names.
  int32_t process_id = 0;
  std::string verifier;  // That the password matched.
  std::string client_address;
};

inline Error WrongPassword(const std::string& user) {
  return {sqlstate::kInvalidPassword, "password authentication failed for user \"{}\"", user};
}

// A process ID names a connection. Its high bits, from 1, name the server.
inline constexpr int kPidLowBits = 16;
inline constexpr uint32_t kLargestPidPrefix = INT32_MAX >> kPidLowBits;
inline uint32_t PidPrefix(int32_t process_id) { return static_cast<uint32_t>(process_id) >> kPidLowBits; }

// To cancel a connection's statement, or to close the connection.
struct Order {
  int32_t process_id = 0;
  bool terminate = false;
  std::optional<uint32_t> secret;   // Needed from those who have not logged in.
  std::optional<std::string> user;  // Applies only to a connection of this user.
  bool cut_off = false;      // The socket is shut at once, since the statement's thread is stuck and cannot say why.
  Instant given_at = Now();  // A cancel is not meant for statements that the client sent after this.
  uint64_t user_id = 0;      // Of `user`, as Session gives it.
};

class Backend {
 public:
  virtual ~Backend() = default;
  // As made by MakeScramVerifier; empty for an unknown user.
  virtual std::optional<std::string> FindVerifier(const std::string& user) = 0;
  virtual std::unique_ptr<Session> OpenSession(Login login) = 0;
  // Connections wait while it is 0, and end if it changes.
  virtual uint32_t pid_prefix() const { return 1; }
  // A cancel request that names no connection of this server. May block for a moment.
  virtual void PassOnCancel(const Order& /*order*/) {}
};

}  // namespace varve::pgwire
