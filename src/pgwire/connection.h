#pragma once

#include <condition_variable>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <semaphore>

#include "base/thread_pool.h"
#include "pgwire/conversation.h"
#include "pgwire/handshake.h"
#include "pgwire/server.h"
#include "pgwire/socket.h"
#include "pgwire/statement_threads.h"

namespace varve::pgwire {

inline Error ServerStopping() { return {sqlstate::kShutdown, "the coordinator is stopping"}; }

// What the connections of one server share.
struct Commons {
  Commons(ServerOptions server_options, Backend& server_backend);

  const ServerOptions options;
  Backend& backend;
  const std::string decoy_secret;
  std::counting_semaphore<> session_slots;
  std::counting_semaphore<> copy_slots;
  std::atomic<size_t> input_bytes = 0;
  std::function<void(const Order&)> cancel;
  std::function<void(int32_t process_id)> forget;
  // Apart from the statements' threads, so that a cancel request gets through when those are all busy.
  ThreadPool login_threads;
  // These do what takes only a moment, so it never waits behind work: they run control statements, tell waiting work
  // that it was canceled or has timed out, and close connections.
  ThreadPool control_threads;
  StatementThreads statement_threads;
};

// Moves bytes between one client's socket and the protocol. The watcher's thread reads a short request, to see in which
// lane it must wait. Then the connection borrows a thread, and on that reads the rest, runs the statement and writes.
// On a control thread it goes on only until it comes to work, and then waits for a statement thread.
// Its own public methods are thread-safe and do not block.
class Connection : public StatementThreads::Client, public std::enable_shared_from_this<Connection> {
 public:
  Connection(Commons& commons, Socket socket, int32_t process_id);

  void Serve(Duration waited, Pass pass) override;
  void Refuse(const Error& reason, Duration waited) override;

  // The socket has become readable or writable.
  void OnReady(bool hung_up);
  void OnTick(Instant now);
  // False unless it has a session, and the order is for that.
  bool Obey(const Order& order);
  // Closes once no statement or transaction is under way.
  void Drain();
  // Cancels what runs, tells the client why if it can, and closes.
  void Abort(const Error& reason);

 private:
  enum class Activity { kParked, kQueued, kRunning, kClosed };
  // What the client has begun with. After a plain start it may still ask for TLS.
  enum class Opening { kUnknown, kPlain, kTls };

  // These need the lock.
  void Wake();
  // Work has a claim, and waits for a statement thread unless it has been interrupted.
  void Queue(const std::optional<Claim>& claim = std::nullopt, Duration waited = 0s);
  void LeaveWaitingRoom();
  void AbortLocked(const Error& reason);
  void StartIdleClock(bool pinned, std::optional<Duration> own_limit);

  // This runs on the watcher's thread, which it borrows for a moment.
  std::optional<Claim> LookAtRequest();
  Claim ClaimForNext();

  // These run on the borrowed thread.
  void ServeOn(Conversation::Thread thread, Duration waited, Pass pass);
  bool Greet();
  bool SeeOpening();
  void OpenSession(Login login);
  bool Converse(Conversation::Thread thread);
  bool Park(bool pinned);
  void AwaitCopyData();
  size_t Receive();
  void CountInput(size_t bytes);
  bool Flush();
  void ThrowIfAborted();
  void Close(const std::optional<Error>& reason);

  Commons& commons_;
  const CancelKey key_;

  // For the borrowed thread only, but any may shut the socket.
  Socket socket_;
  Inbox in_;
  size_t counted_input_bytes_ = 0;
  Outbox out_;
  Opening opening_ = Opening::kUnknown;
  std::unique_ptr<Handshake> handshake_;
  Conversation::Next next_ = Conversation::Next::kAdvance;
  Claim claim_;              // It was made for the last request that entered the waiting room.
  bool drained_ = false;     // The last read emptied the socket, so whatever comes later is news.
  bool progressed_ = false;  // Bytes have moved since the idle clock was last started.

  std::mutex mutex_;
  std::condition_variable woken_;
  // Only the borrowed thread sets this, so it may read it without the lock.
  std::unique_ptr<Conversation> conversation_;
  std::string user_;
  uint64_t user_id_ = 0;
  Activity activity_ = Activity::kParked;
  WaitingRoom::Id place_ = 0;  // While it is queued.
  bool has_news_ = false;      // Something happened while it was queued or running.
  bool waiting_ = true;        // For the client, so the deadline counts.
  bool hung_up_ = false;
  bool draining_ = false;
  Instant deadline_;
  Duration idle_limit_{};  // The deadline of a session was set by it.
  std::optional<Error> abort_reason_;
};

}  // namespace varve::pgwire
