#pragma once

#include <functional>
#include <optional>
#include <semaphore>
#include <string>

#include "base/scratch_pool.h"
#include "pgwire/inbox.h"
#include "pgwire/interrupt.h"
#include "pgwire/outbox.h"
#include "sql/statement.h"

namespace varve::pgwire {

// The two directions of a connection, as the protocol sees them.
struct Channel {
  Inbox& in;
  Outbox& out;
  // Sends `out` and blocks until something happens, usually that `in` has grown. Throws if the client is gone.
  std::function<void()> await_input;
  // Shared by all connections. A COPY holds a thread while it waits for its client, so it must take one of these.
  std::counting_semaphore<>& copy_slots;
  ScratchPool* spool_folders = nullptr;
  // Whether bytes have arrived that are not in `in` yet. Any thread may ask.
  std::function<bool()> has_unread_input = [] { return false; };
};

// The data of one COPY FROM STDIN. The socket is read only as fast as the session asks, which holds the client back.
class CopyIn {
 public:
  // Throws 53000 if no slot is free.
  CopyIn(const sql::CopyIn& statement, Session& session, Channel& channel, Interrupt& interrupt);
  CopyIn(const CopyIn&) = delete;
  ~CopyIn() { channel_.copy_slots.release(); }

  // As for CopySource.
  std::optional<std::string> Next();
  // The client must not be answered while it is still sending.
  void SkipRest();

 private:
  enum class Stage { kUnasked, kReceiving, kDone };

  const sql::CopyIn& statement_;
  Session& session_;
  Channel& channel_;
  Interrupt& interrupt_;
  pgtypes::Format format_ = pgtypes::Format::kText;
  Stage stage_ = Stage::kUnasked;
};

}  // namespace varve::pgwire
