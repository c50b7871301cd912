#include "net/framed_link.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "base/error.h"
#include "base/metrics.h"
#include "base/thread_priority.h"
#include "net/spawn.h"

namespace varve::net {
namespace {

using Length = boost::endian::little_uint32_buf_t;

// Messages up to this size are copied together, to share system calls. Larger ones are never copied.
constexpr size_t kSmallMessageBytes = 16 << 10;
constexpr size_t kMaxBatchBytes = 256 << 10;
constexpr size_t kLargestSentAtOnce = 64 << 10;

// A length with this bit is that of a piece of a message, which ends in a PieceTag.
constexpr uint32_t kIsPiece = 1U << 31;
// 3 ms of a link of 300 Mbit/s.
constexpr size_t kPieceBytes = 128 << 10;

struct PieceTag {
  Length message;
  Length message_bytes;
};

struct Traffic {
  explicit Traffic(const std::string& service)
      : sent(fmt::format(R"(link_sent_bytes_total{{service="{}"}})", service), "Messages sent to other nodes."),
        received(fmt::format(R"(link_received_bytes_total{{service="{}"}})", service), "Messages received from them.") {
  }

  metrics::Counter sent;
  metrics::Counter received;
};

// Never destroyed, since links may outlast static objects.
Traffic& TrafficOf(const std::string& service) {
  static std::mutex mutex;
  static auto* const services = new std::map<std::string, Traffic>;
  const std::lock_guard lock(mutex);
  return services->try_emplace(service, service).first->second;
}

// The sending half. Others may keep it after its channel and its loop are gone.
class Outbox final : public Link, public std::enable_shared_from_this<Outbox> {
 public:
  Outbox(const ChannelPtr& channel, metrics::Counter& sent_bytes)
      : channel_(channel), attached_(*channel), executor_(channel->executor()), sent_bytes_(sent_bytes) {}

  void Send(std::string message) override {
    const std::lock_guard lock(mutex_);
    if (!Admit(message.size())) return;
    const Length length(message.size());
    std::string_view header(reinterpret_cast<const char*>(length.data()), sizeof length);
    if (!flushing_ && message.size() <= kLargestSentAtOnce && ShouldWriteItself()) {
      const size_t written = attached_.WriteAtOnce(header, message);
      queued_bytes_ -= written;
      sent_bytes_.Add(written);
      if (written == header.size() + message.size()) return;
      message.erase(0, written - std::min(written, header.size()));
      header.remove_prefix(std::min(written, header.size()));
    }
    Enqueue(header, std::move(message));
    StartFlush();
  }

  void SendBehind(std::string message) override {
    const std::lock_guard lock(mutex_);
    if (!Admit(message.size())) return;
    const size_t bytes = message.size();
    behind_.emplace(bytes, Behind{++last_behind_, std::move(message)});
    StartFlush();
  }

  void Close() override {
    const std::lock_guard lock(mutex_);
    if (!closed_) CloseLocked();
  }

  // The channel is finished; nothing may be posted for it any more.
  void Detach() {
    const std::lock_guard lock(mutex_);
    closed_ = true;
    chunks_.clear();
    behind_.clear();
  }

  bool closed() const { return closed_; }

 private:
  struct Behind {
    uint32_t number = 0;
    std::string message;
  };

  // Waking the loop would cost this thread more than a write. But the loop's own messages wait, so that they share one,
  // and a thread of low priority could lose its core in the write, with the lock held.
  bool ShouldWriteItself() const { return std::this_thread::get_id() != loop_thread_ && !RunsBehindQueries(); }

  void CloseLocked() {
    closed_ = true;
    asio::post(executor_, [channel = channel_] { CloseIfAlive(channel); });
  }

  bool Admit(size_t bytes) {
    if (closed_) return false;
    if (bytes > kMaxMessageBytes || queued_bytes_ > kMaxQueuedBytes) {
      spdlog::warn("closing a link: {} bytes wait unsent, and the next message has {}", queued_bytes_, bytes);
      CloseLocked();
      return false;
    }
    queued_bytes_ += sizeof(Length) + bytes;
    return true;
  }

  void StartFlush() {
    if (std::exchange(flushing_, true)) return;
    asio::post(executor_, [self = shared_from_this()] {
      if (ChannelPtr channel = self->channel_.lock()) Spawn(self->executor_, Flush(self, channel));
    });
  }

  // Of the message with the least left.
  std::string NextPiece() {
    auto entry = behind_.extract(behind_.begin());
    const std::string& message = entry.mapped().message;
    const std::string_view bytes = std::string_view(message).substr(message.size() - entry.key(), kPieceBytes);
    const PieceTag tag{Length(entry.mapped().number), Length(message.size())};
    const Length length(kIsPiece | (bytes.size() + sizeof tag));
    std::string piece;
    piece.reserve(sizeof length + bytes.size() + sizeof tag);
    piece.append(reinterpret_cast<const char*>(&length), sizeof length).append(bytes);
    piece.append(reinterpret_cast<const char*>(&tag), sizeof tag);
    entry.key() -= bytes.size();
    // Admit counted one length, which stands for the last piece's.
    queued_bytes_ += sizeof tag + (entry.key() > 0 ? sizeof length : 0);
    if (entry.key() > 0) behind_.insert(std::move(entry));
    return piece;
  }

  void Enqueue(std::string_view header, std::string message) {
    if (!last_chunk_is_batch_ || chunks_.back().size() >= kMaxBatchBytes) chunks_.emplace_back();
    chunks_.back() += header;
    last_chunk_is_batch_ = message.size() <= kSmallMessageBytes;
    if (last_chunk_is_batch_) {
      chunks_.back() += message;
    } else {
      chunks_.push_back(std::move(message));
    }
  }

  // Empty ends the flush.
  std::vector<std::string> TakeChunks(size_t written_bytes) {
    const std::lock_guard lock(mutex_);
    queued_bytes_ -= written_bytes;
    // One piece each time, so that a stream of small messages cannot hold a large one back for ever.
    if (!behind_.empty()) chunks_.push_back(NextPiece());
    flushing_ = !chunks_.empty();
    last_chunk_is_batch_ = false;
    return std::exchange(chunks_, {});
  }

  static asio::awaitable<void> Flush(std::shared_ptr<Outbox> self, ChannelPtr channel) {
    try {
      for (auto chunks = self->TakeChunks(0); !chunks.empty();) {
        size_t written_bytes = 0;
        const bool takes_several_writes = chunks.size() > 1 || chunks[0].size() > kSmallMessageBytes;
        if (takes_several_writes) channel->Cork(true);
        for (std::string& chunk : chunks) {
          const std::string bytes = std::move(chunk);
          co_await channel->Write(bytes);
          written_bytes += bytes.size();
          self->sent_bytes_.Add(bytes.size());
        }
        if (takes_several_writes) channel->Cork(false);
        chunks = self->TakeChunks(written_bytes);
      }
    } catch (const boost::system::system_error&) {
      channel->Close();
    }
  }

  const std::weak_ptr<Channel> channel_;
  Channel& attached_;  // It lives for as long as the link is not closed.
  const std::thread::id loop_thread_ = std::this_thread::get_id();
  const Socket::executor_type executor_;
  metrics::Counter& sent_bytes_;
  std::mutex mutex_;
  std::atomic<bool> closed_ = false;
  std::vector<std::string> chunks_;
  std::multimap<size_t, Behind> behind_;  // By the bytes that are left to send.
  uint32_t last_behind_ = 0;
  bool last_chunk_is_batch_ = false;
  size_t queued_bytes_ = 0;
  bool flushing_ = false;
};

// The messages that are arriving in pieces.
class Assembler {
 public:
  // The whole message, if this was its last piece.
  std::optional<std::string> Add(std::string_view piece) {
    PieceTag tag{};
    if (piece.size() < sizeof tag) throw Error(sqlstate::kProtocolViolation, "a piece of a message is cut short");
    std::memcpy(&tag, piece.data() + piece.size() - sizeof tag, sizeof tag);
    piece.remove_suffix(sizeof tag);
    std::string& message = messages_[tag.message.value()];
    const size_t whole = tag.message_bytes.value();
    if (whole > kMaxMessageBytes || message.size() + piece.size() > whole) {
      throw Error(sqlstate::kProtocolViolation, "a piece does not fit its message");
    }
    message.reserve(whole);
    if (message.append(piece).size() < whole) return std::nullopt;
    return std::move(messages_.extract(tag.message.value()).mapped());
  }

 private:
  std::map<uint32_t, std::string> messages_;
};

// The receiving half, which ends by an exception.
// One read takes in many small messages; the rest of a large one goes straight to its string.
asio::awaitable<void> Receive(Channel& channel, std::shared_ptr<Outbox> outbox, const LinkHandlers& handlers,
                              metrics::Counter& received_bytes) {
  const LinkPtr link = outbox;
  const auto buffer = std::make_unique_for_overwrite<char[]>(kSmallMessageBytes);
  std::string_view unread(buffer.get(), 0);
  Assembler pieces;
  while (true) {
    if (unread.size() < sizeof(Length)) {
      std::memmove(buffer.get(), unread.data(), unread.size());
      const std::span room = std::span(buffer.get(), kSmallMessageBytes).subspan(unread.size());
      const size_t received = co_await channel.ReadSome(room);
      unread = {buffer.get(), unread.size() + received};
      continue;
    }
    const uint32_t header = reinterpret_cast<const Length*>(unread.data())->value();
    const size_t length = header & ~kIsPiece;
    unread.remove_prefix(sizeof(Length));
    if (length > kMaxMessageBytes) throw Error(sqlstate::kProtocolViolation, "a message of {} bytes", length);

    std::string message;
    message.resize_and_overwrite(length, [length](char*, size_t) { return length; });
    const size_t buffered = unread.copy(message.data(), length);
    unread.remove_prefix(buffered);
    if (buffered < length) co_await channel.Read(std::span(message).subspan(buffered));
    received_bytes.Add(sizeof(Length) + length);
    std::optional<std::string> whole = (header & kIsPiece) != 0 ? pieces.Add(message) : std::move(message);
    if (whole && handlers.on_message && !outbox->closed()) handlers.on_message(link, std::move(*whole));
  }
}

}  // namespace

asio::awaitable<void> RunLink(ChannelPtr channel, std::string service, LinkHandlers handlers) {
  Traffic& traffic = TrafficOf(service);
  const auto outbox = std::make_shared<Outbox>(channel, traffic.sent);
  try {
    const absl::Cleanup detach = [&] { outbox->Detach(); };  // Also when the loop is destroyed under us.
    if (handlers.on_open) handlers.on_open(outbox);
    co_await Receive(*channel, outbox, handlers, traffic.received);
  } catch (const boost::system::system_error& error) {
    spdlog::debug("a link ended: {}", error.code().message());
  } catch (const Error& error) {
    spdlog::warn("closing a link: {}", error.what());
  }
  channel->Close();
  if (handlers.on_close) handlers.on_close(outbox);
}

}  // namespace varve::net
