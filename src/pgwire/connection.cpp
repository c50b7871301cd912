#include "pgwire/connection.h"

#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include <array>

#include "base/crypto.h"
#include "base/units.h"

namespace varve::pgwire {
namespace {

constexpr size_t kLoginThreads = 16;
constexpr size_t kControlThreads = 32;
constexpr size_t kYoungControlTasks = 8;
constexpr size_t kReadBytes = size_t{64} << 10;
constexpr size_t kUncountedInputBytes = 4 * kReadBytes;
constexpr size_t kSecretBytes = 24;
// A cancel request can overtake its statement, and the kernel's times are coarse.
constexpr Duration kArrivalSlack = 100ms;

Handshake::Encryption EncryptionFor(const Socket& socket, const TlsIdentity* tls) {
  return {.offered = tls != nullptr, .required = !socket.IsFromLoopback(), .end_point = tls ? tls->end_point() : ""};
}

}  // namespace

Commons::Commons(ServerOptions server_options, Backend& server_backend)
    : options(std::move(server_options)),
      backend(server_backend),
      decoy_secret(RandomBytes(kSecretBytes)),
      session_slots(options.max_connections),
      copy_slots((options.max_running_statements + 3) / 4),
      login_threads(kLoginThreads),
      control_threads(kControlThreads, 10s, kYoungControlTasks),
      statement_threads(options.max_running_statements) {}

Connection::Connection(Commons& commons, Socket socket, int32_t process_id)
    : commons_(commons),
      key_{process_id, static_cast<uint32_t>(RandomId())},
      socket_(std::move(socket)),
      handshake_(std::make_unique<Handshake>(commons.backend, commons.decoy_secret, RandomBytes(kSecretBytes),
                                             EncryptionFor(socket_, commons.options.tls.get()))),
      deadline_(Now() + commons.options.login_timeout) {}

void Connection::OnReady(bool hung_up) {
  std::unique_lock lock(mutex_);
  hung_up_ |= hung_up;
  // Before a session, what was sent must still be read: a cancel request may hang up at once.
  if (hung_up_ && conversation_) return AbortLocked(ClientGone());
  if (activity_ != Activity::kParked || !conversation_) return Wake();
  activity_ = Activity::kRunning;
  has_news_ = waiting_ = false;
  lock.unlock();
  const std::optional<Claim> claim = LookAtRequest();
  lock.lock();
  Queue(claim);
}

void Connection::OnTick(Instant now) {
  const std::lock_guard lock(mutex_);
  if (activity_ == Activity::kClosed) return;
  if (abort_reason_) return AbortLocked(*abort_reason_);
  if (conversation_ && activity_ == Activity::kRunning) conversation_->interrupt().Repeat();
  if (now < deadline_) return;
  if (!conversation_) {
    AbortLocked(Error(sqlstate::kConnectionFailure, "the client did not log in within {}",
                      FormatDuration(commons_.options.login_timeout)));
  } else if (waiting_) {
    AbortLocked(Error(sqlstate::kIdleTimeout, "a transaction or result was left open for {} without progress",
                      FormatDuration(idle_limit_)));
  }
}

bool Connection::Obey(const Order& order) {
  const std::lock_guard lock(mutex_);
  const bool is_anothers = order.user && (*order.user != user_ || order.user_id != user_id_);
  if (order.secret.value_or(key_.secret) != key_.secret || is_anothers || !conversation_) return false;
  if (order.cut_off) shutdown(socket_.descriptor(), SHUT_RDWR);
  if (order.terminate) {
    AbortLocked(Error(sqlstate::kShutdown, "terminating connection due to administrator command"));
    return true;
  }
  // Work may also begin late because we were paused, and bytes may also come late for work that is under way.
  if (std::min(conversation_->interrupt().InputCame(), socket_.LastArrival()) > order.given_at + kArrivalSlack)
    return true;
  conversation_->interrupt().Request(Error(sqlstate::kCanceled, "canceling statement due to user request"));
  if (activity_ == Activity::kRunning) Wake();
  LeaveWaitingRoom();
  return true;
}

void Connection::Drain() {
  const std::lock_guard lock(mutex_);
  draining_ = true;
  Wake();
}

void Connection::Abort(const Error& reason) {
  const std::lock_guard lock(mutex_);
  AbortLocked(reason);
}

void Connection::AbortLocked(const Error& reason) {
  if (!abort_reason_) abort_reason_ = reason;
  if (conversation_) conversation_->interrupt().Abort(*abort_reason_);
  LeaveWaitingRoom();
  Wake();
}

void Connection::Wake() {
  if (activity_ == Activity::kParked) return Queue();
  has_news_ = true;
  woken_.notify_one();
}

void Connection::Queue(const std::optional<Claim>& claim, Duration waited) {
  activity_ = Activity::kQueued;
  waiting_ = false;
  place_ = 0;
  if (claim && !conversation_->interrupt().is_pending()) {
    claim_ = *claim;
    place_ = commons_.statement_threads.Queue(shared_from_this(), claim_, waited);
    return;
  }
  (conversation_ ? commons_.control_threads : commons_.login_threads).Submit([self = shared_from_this(), waited] {
    self->ServeOn(Conversation::Thread::kControl, waited, {});
  });
}

void Connection::LeaveWaitingRoom() {
  if (activity_ != Activity::kQueued || place_ == 0 || !conversation_->interrupt().is_pending()) return;
  if (const auto waited = commons_.statement_threads.Withdraw(place_)) Queue(std::nullopt, *waited);
}

void Connection::StartIdleClock(bool pinned, std::optional<Duration> own_limit) {
  waiting_ = true;
  if (!std::exchange(progressed_, false) && pinned && deadline_ != Instant::max()) return;
  idle_limit_ = std::min(commons_.options.idle_pin_limit, own_limit.value_or(Duration::max()));
  deadline_ = pinned ? Now() + idle_limit_ : Instant::max();
}

std::optional<Claim> Connection::LookAtRequest() try {
  const bool awaits_request = next_ == Conversation::Next::kReceive && out_.unsent().empty();
  drained_ = false;
  if (awaits_request && in_.capacity() <= kReadBytes) {
    next_ = Conversation::Next::kAdvance;
    Receive();
  }
  return conversation_->NextIsWork() ? std::optional(ClaimForNext()) : std::nullopt;
} catch (...) {
  Abort(CurrentError());
  return std::nullopt;
}

Claim Connection::ClaimForNext() {
  Claim claim = conversation_->ClaimForNext();
  if (!drained_) claim.kind = Claim::Kind::kOther;
  return claim;
}

void Connection::Refuse(const Error& reason, Duration waited) {
  {
    const std::lock_guard lock(mutex_);
    activity_ = Activity::kRunning;
  }
  try {
    conversation_->NoteWaitForThread(waited, {});
    if (claim_.kind != Claim::Kind::kOther && conversation_->TryRefuseNext(reason)) {
      next_ = Conversation::Next::kReceive;
      if (Flush() && Park(false)) return;
      waited = 0s;
    } else {
      conversation_->interrupt().Request(reason);
    }
  } catch (...) {
    Abort(CurrentError());
  }
  const std::lock_guard lock(mutex_);
  Queue(std::nullopt, waited);
}

void Connection::Serve(Duration waited, Pass pass) {
  // A query of a new shape would otherwise pass a line in which its like are being refused.
  const bool passes_line = claim_.kind == Claim::Kind::kOther && claim_.gate && claim_.gate->stands;
  if (passes_line && drained_ && conversation_->NextIsLoneScan()) {
    Claim claim = claim_;
    claim.kind = Claim::Kind::kQuery;
    const std::lock_guard lock(mutex_);
    return Queue(claim, waited);
  }
  ServeOn(Conversation::Thread::kStatement, waited, std::move(pass));
}

void Connection::ServeOn(Conversation::Thread thread, Duration waited, Pass pass) {
  {
    const std::lock_guard lock(mutex_);
    activity_ = Activity::kRunning;
    has_news_ = false;
  }
  if (conversation_) conversation_->NoteWaitForThread(waited, std::move(pass));
  try {
    if (handshake_ ? Greet() : Converse(thread)) return;
    Close(std::nullopt);
  } catch (...) {
    Close(CurrentError());
  }
}

// Like Converse, returns false if the connection has ended in good order, and true once it has let go of the thread.
bool Connection::Greet() {
  do {
    ThrowIfAborted();
    while (SeeOpening() && Flush() && Receive() > 0) {
      // Nothing else shows that it was not meant for another service with the same certificate.
      if (opening_ == Opening::kTls && !socket_.HasNamedProtocol()) {
        throw Error(sqlstate::kProtocolViolation, "a client that begins with TLS must name \"postgresql\" by ALPN");
      }
      std::optional<Handshake::Result> result = handshake_->Advance(in_, out_);
      if (!result) continue;
      if (std::holds_alternative<Handshake::StartTls>(*result)) {
        if (!Flush()) throw ClientGone();  // One byte always fits a new socket's buffer.
        socket_.StartTls(*commons_.options.tls);
        continue;
      }
      if (const auto* key = std::get_if<CancelKey>(&*result)) {
        commons_.cancel({.process_id = key->process_id, .secret = key->secret, .given_at = socket_.LastArrival()});
        socket_.SayGoodbye();
        return false;
      }
      OpenSession(std::get<Login>(std::move(*result)));
      return true;
    }
  } while (!Park(false));
  return true;
}

// Returns whether the first byte has come. No packet's length starts like TLS.
bool Connection::SeeOpening() {
  if (opening_ != Opening::kUnknown || !commons_.options.tls) return true;
  const std::optional<bool> is_tls = socket_.NextIsTls();
  if (!is_tls) return false;
  opening_ = *is_tls ? Opening::kTls : Opening::kPlain;
  if (*is_tls) {
    socket_.StartTls(*commons_.options.tls);
    handshake_->NoteEncrypted();
  }
  return true;
}

void Connection::OpenSession(Login login) {
  if (!commons_.session_slots.try_acquire()) {
    throw Error(sqlstate::kTooManyConnections, "too many connections; this coordinator takes {}",
                commons_.options.max_connections);
  }
  handshake_.reset();  // From here on, Close gives the slot back.
  login.process_id = key_.process_id;
  login.client_address = socket_.PeerHost();
  auto session = commons_.backend.OpenSession(login);
  const uint64_t user_id = session->user_id();
  auto conversation = std::make_unique<Conversation>(
      std::move(session),
      Channel{in_, out_, [this] { AwaitCopyData(); }, commons_.copy_slots, commons_.options.spool_folders,
              [this] { return socket_.HasUnreadBytes(); }},
      key_);
  {
    const std::lock_guard lock(mutex_);
    conversation_ = std::move(conversation);
    user_ = login.user;
    user_id_ = user_id;
    deadline_ = Instant::max();
    if (hung_up_) throw ClientGone();
  }
  Flush();
  // The client may have sent a statement already, which belongs on the other threads.
  const std::lock_guard lock(mutex_);
  Queue();
}

bool Connection::Converse(Conversation::Thread thread) {
  bool pinned = false;
  do {
    drained_ = false;
    while (true) {
      const bool flushed = Flush();
      if (next_ == Conversation::Next::kClose) return false;
      ThrowIfAborted();
      if (!flushed) break;
      if (next_ == Conversation::Next::kReceive && (drained_ || Receive() == 0)) break;
      next_ = conversation_->Advance(thread);
      if (next_ != Conversation::Next::kAwaitThread) continue;
      next_ = Conversation::Next::kAdvance;
      const Claim claim = ClaimForNext();
      const std::lock_guard lock(mutex_);
      Queue(claim);
      return true;
    }
    conversation_->NoteIfAllAnswered();
    in_.FreeIfLarge();
    CountInput(in_.capacity());
    out_.FreeIfLarge();
    conversation_->KeepWhileIdle();
    pinned = conversation_->holds_pin() || !out_.unsent().empty();
  } while (!Park(pinned));
  return true;
}

// Lets go of the thread, unless there is news. Nothing may be touched afterwards.
bool Connection::Park(bool pinned) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(has_news_, false)) return false;
  if (draining_ && !pinned) throw ServerStopping();
  // A client that is still reading a result is not idle.
  if (conversation_) StartIdleClock(pinned, out_.unsent().empty() ? conversation_->idle_limit() : std::nullopt);
  activity_ = Activity::kParked;
  return true;
}

void Connection::AwaitCopyData() {
  ThrowIfAborted();
  if (Flush() && Receive() > 0) return;
  std::unique_lock lock(mutex_);
  StartIdleClock(true, std::nullopt);
  woken_.wait(lock, [this] { return has_news_; });
  waiting_ = false;
  has_news_ = false;
  drained_ = false;
}

size_t Connection::Receive() {
  std::array<char, kReadBytes> buffer;
  // A cancel must find these bytes either in the socket or noted.
  std::unique_lock lock(mutex_, std::defer_lock);
  if (conversation_) lock.lock();
  const size_t count = socket_.Read(buffer);
  if (conversation_ && count > 0) conversation_->interrupt().NoteInput();
  if (conversation_) lock.unlock();
  in_.Receive({buffer.data(), count});
  CountInput(in_.capacity());
  progressed_ |= count > 0;
  drained_ = count < buffer.size();
  return count;
}

// Short messages are left out, so that long ones cannot keep them from being read.
void Connection::CountInput(size_t bytes) {
  bytes = bytes <= kUncountedInputBytes ? 0 : std::min(bytes, kMaxMessageBytes);
  const size_t before = std::exchange(counted_input_bytes_, bytes);
  if (bytes == before) return;
  const size_t total = commons_.input_bytes += bytes - before;
  if (total <= commons_.options.max_input_bytes || bytes < before) return;
  const Error error(sqlstate::kOutOfMemory, "this coordinator is receiving too many long messages at once");
  Abort(error);
  throw Error(error);
}

// Returns whether everything has gone.
bool Connection::Flush() {
  while (!out_.unsent().empty()) {
    const size_t count = socket_.Write(out_.unsent());
    if (count == 0) return false;
    out_.MarkSent(count);
    progressed_ = true;
  }
  return true;
}

void Connection::ThrowIfAborted() {
  const std::lock_guard lock(mutex_);
  if (abort_reason_) throw Error(*abort_reason_);
}

void Connection::Close(const std::optional<Error>& reason) {
  std::unique_ptr<Conversation> conversation;
  {
    const std::lock_guard lock(mutex_);
    activity_ = Activity::kClosed;
    conversation = std::move(conversation_);
  }
  conversation.reset();
  CountInput(0);
  if (!handshake_) commons_.session_slots.release();
  if (reason) {
    spdlog::log(reason->code() == sqlstate::kConnectionFailure ? spdlog::level::debug : spdlog::level::info,
                "closing client connection {}: {} {:?}", key_.process_id, reason->code(), reason->what());
    // A hang-up can overtake the goodbye before it, and a client that still reads would take this for a failure.
    if (reason->cause() != Cause::kClientGone) out_.Fatal(*reason);
    try {
      Flush();
    } catch (const Error& error) {
      spdlog::debug("client connection {} was not told why: {}", key_.process_id, error.what());
    }
  }
  commons_.forget(key_.process_id);
}

}  // namespace varve::pgwire
