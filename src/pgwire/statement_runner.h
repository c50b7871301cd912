#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "pgwire/backend.h"
#include "pgwire/copy_in.h"
#include "pgwire/interrupt.h"
#include "pgwire/portal.h"

namespace varve::pgwire {

// Keeps a connection's statements and portals, and starts them: cursor statements here, the others in the session.
// It sees to it that no portal outlives its transaction, but for cursors WITH HOLD.
class StatementRunner {
 public:
  StatementRunner(Session& session, Channel& channel, Interrupt& interrupt)
      : session_(session), channel_(channel), interrupt_(interrupt) {}

  Registry<Prepared>& statements() { return statements_; }
  Registry<Portal>& portals() { return portals_; }
  sql::Dialect dialect() const { return session_.dialect(); }
  void AddPortal(const std::string& name, std::shared_ptr<Portal> portal);

  pgtypes::Description Describe(const Prepared& prepared, std::span<const pgtypes::TypeOid> parameter_types);
  // Looks for a fault in a statement that has not run.
  Check CheckStatement(const Prepared& prepared);
  // The client is about to learn that this portal is bound, so it must see no later commit.
  void KeepSnapshotFor(const std::string& portal_name);
  // Gives the portal its tag and rows. `last` says that the implicit transaction ends after it.
  void Start(Portal& portal, bool last);

  // The client asks for more rows of a portal that has started.
  static void BeginPart(Portal& portal);
  // The rows that the client asked for are ready to be sent.
  void EndPart() { own_statement_.reset(); }

  // Whether it is a control statement that needs only a moment.
  bool IsQuick(const sql::Statement& statement) const;
  bool SyncIsWork() const { return session_.status() == TransactionStatus::kIdle && session_.has_writes(); }

  void Sync(std::string* unsent_tag);
  void Fail(const Error& error, const pgtypes::Rows* being_sent);
  void RefuseInFailedTransaction() const;
  // The same, unless the statement is empty or mends the transaction.
  void RefuseInFailedTransaction(const Prepared& prepared) const;
  // Or holding a cursor, which pins a version just as well.
  bool in_transaction() const {
    return unsynced_ || session_.status() != TransactionStatus::kIdle || !portals_.AllOf(std::mem_fn(&Portal::failed));
  }

 private:
  void BeginStatement(const sql::Statement& statement);
  void Fetch(Portal& portal, const sql::Fetch& fetch);
  void Declare(Portal& portal, const sql::DeclareCursor& declare, bool last);
  void Discard(Portal& portal, bool last);
  void RunInSession(Portal& portal, bool last);
  void StartBoundQueries(bool for_control);
  void NoteCommit();

  Session& session_;
  Channel& channel_;
  Interrupt& interrupt_;
  Registry<Prepared> statements_{
      {"prepared statement", kMaxPreparedStatements, sqlstate::kDuplicateStatement, sqlstate::kUndefinedStatement}};
  Registry<Portal> portals_{{"cursor", kMaxPortals, sqlstate::kDuplicateCursor, sqlstate::kUndefinedCursor}};
  std::unique_ptr<OwnStatement> own_statement_;  // A FETCH lasts until it has its rows.
  bool unsynced_ = false;                        // A statement has run since the last Sync.
};

}  // namespace varve::pgwire
