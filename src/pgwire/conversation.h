#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "pgtypes/bytes.h"
#include "pgwire/backend.h"
#include "pgwire/copy_in.h"
#include "pgwire/held_answer.h"
#include "pgwire/interrupt.h"
#include "pgwire/lone_query.h"
#include "pgwire/owed_answers.h"
#include "pgwire/statement_runner.h"

namespace varve::pgwire {

// The simple and the extended query protocol of one authenticated connection. Does no I/O, and can stop between any two
// batches of rows, so a client that reads slowly holds no thread. For one thread at a time, except for interrupt().
class Conversation {
 public:
  enum class Next { kAdvance, kReceive, kAwaitThread, kClose };
  enum class Thread { kStatement, kControl };

  // Greets the client.
  Conversation(std::unique_ptr<Session> session, Channel channel, CancelKey key);

  // Works until there is output to send, or no input left, and says what to do once the output is sent. May block in
  // the session. Whatever it throws ends the connection. On a control thread it stops with kAwaitThread before any
  // work, unless an interrupt is about to fail that.
  Next Advance(Thread thread = Thread::kStatement);
  // Whether the next step may take more than a moment. Never blocks.
  bool NextIsWork();
  // After kReceive, once more input has come: what that asks for. Never blocks.
  Claim ClaimForNext();
  // Whether that input is a lone query of tables, whatever its claim says. This may have to parse it.
  bool NextIsLoneScan();
  // Answers that input with an error, unless it must be parsed first. Its claim must not have been of the kind kOther.
  // Never blocks.
  bool TryRefuseNext(const Error& reason);
  void NoteWaitForThread(Duration wait, Pass pass) { session_->NoteWaitForThread(wait, std::move(pass)); }
  // If no request is under way, this forgets what was meant for the last one.
  void NoteIfAllAnswered();
  // Before waiting for the client. Throws 53200 if there is no room for what it has left unfinished.
  void KeepWhileIdle();

  Interrupt& interrupt() { return interrupt_; }
  // Whether the client keeps old versions from being collected.
  bool holds_pin() const { return runner_.in_transaction(); }
  // The session's own limit on the wait for its client, if that applies now.
  std::optional<Duration> idle_limit() const { return session_->idle_limit(); }

 private:
  // The rows that answer one Execute, or one statement of a simple query.
  struct Delivery {
    std::shared_ptr<Portal> portal;
    std::vector<pgtypes::Format> formats;
    uint64_t limit = kAllRows;
    uint64_t sent = 0;
    bool is_complete = false;
  };

  // The statements of a simple query.
  struct Script {
    std::string text;
    std::vector<sql::Statement> statements;
    size_t next = 0;
  };

  // This is empty unless the input is a LoneQuery that comes outside any transaction.
  std::string LoneText();
  // This is empty for a statement that does not exist.
  std::string TextOf(LoneQuery query);
  bool IsWork(const Message& message);
  bool SettleAnswersBefore(const Message& message);
  void Dispatch(const Message& message);
  void BeginScript();
  void OnQuery(pgtypes::FieldReader& reader);
  void OnParse(pgtypes::FieldReader& reader);
  void OnBind(pgtypes::FieldReader& reader);
  void OnDescribe(pgtypes::FieldReader& reader);
  void OnExecute(pgtypes::FieldReader& reader);
  void OnClose(pgtypes::FieldReader& reader);

  std::string ReadText(pgtypes::FieldReader& reader) const { return channel_.out.encoding().ReadText(reader); }
  void TypeOpenParameters(Portal& portal);
  void RefuseIfColumnsAreInDoubt(const Portal& portal) const;
  void DescribeStatement(Prepared& prepared);
  void DescribePortal(const std::string& name);
  void DescribeWaitingPortal(Portal& portal);
  void SendPortalColumns(const Portal& portal, std::optional<std::vector<pgtypes::ResultColumn>> columns);
  void SendColumns(const std::optional<std::vector<pgtypes::ResultColumn>>& columns,
                   std::vector<pgtypes::Format> formats);
  std::optional<uint64_t> TakeExecuteOf(const std::string& name);

  // This is for the extended protocol, where the next message shows whether the implicit transaction ends.
  void Start(Portal& portal);
  void ContinueScript();
  void BeginDelivery(std::shared_ptr<Portal> portal, uint64_t limit);
  void CompleteBeforeSending(size_t begin);
  void ContinueDelivery();
  void AddRows();
  void Fail(const Error& error);
  void SendHeldTag();
  void Sync();
  void SendReady();
  std::shared_ptr<Prepared> GetParsed(const std::string& name);
  void DropUnusedTrees();
  void DropUnnamedWithoutRoom();

  // The order matters: rows are destroyed before their session.
  std::unique_ptr<Session> session_;
  Channel channel_;
  Interrupt interrupt_;
  StatementRunner runner_;
  OwedAnswers owed_{runner_, channel_.out};
  std::optional<Script> script_;
  std::optional<Delivery> delivery_;
  std::optional<HeldAnswer> held_;  // Of the delivery.
  // Of a write outside BEGIN, until the next message. If that is the Sync, the write may still be run again.
  std::optional<std::string> held_tag_;
  std::vector<std::weak_ptr<Prepared>> parsed_again_;
  std::optional<KeptMemory::Share> idle_share_;
  uint64_t turn_ = 1;  // See Prepared.
  bool skipping_to_sync_ = false;
  bool flush_ = false;
};

}  // namespace varve::pgwire
