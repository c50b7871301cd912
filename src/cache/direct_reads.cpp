#include "cache/direct_reads.h"

#include <spdlog/spdlog.h>

namespace varve::cache {

struct DirectReads::Read {
  Read(std::shared_ptr<Waiting> waiting, uint64_t key, uint64_t bytes, std::function<Chunk()> read)
      : waiting(std::move(waiting)), key(key), bytes(bytes), read(std::move(read)) {
    this->waiting->bytes += bytes;
  }

  ~Read() {
    waiting->bytes -= bytes;
    const std::lock_guard lock(waiting->mutex);
    const auto listed = waiting->reads.find(key);
    if (listed != waiting->reads.end() && listed->second.expired()) waiting->reads.erase(listed);
  }

  const std::optional<Chunk>& Finish() {
    const std::lock_guard lock(mutex);
    try {
      if (read) outcome = std::exchange(read, nullptr)();
    } catch (const std::exception& fault) {
      spdlog::debug("cannot read ahead: {}", fault.what());  // The reader tries the usual way, and reports.
    }
    return outcome;
  }

  const std::shared_ptr<Waiting> waiting;
  const uint64_t key;
  const uint64_t bytes;
  std::mutex mutex;  // Held while reading.
  std::function<Chunk()> read;
  std::optional<Chunk> outcome;
};

DirectReads::Ticket DirectReads::Start(uint64_t key, uint64_t bytes, std::function<Chunk()> read) {
  if (waiting_->bytes + bytes > most_bytes_) return nullptr;
  const auto started = std::make_shared<Read>(waiting_, key, bytes, std::move(read));
  {
    const std::lock_guard lock(waiting_->mutex);
    std::weak_ptr<Read>& listed = waiting_->reads[key];
    if (std::shared_ptr<Read> earlier = listed.lock()) return earlier;
    listed = started;
  }
  threads_.Submit([wanted = std::weak_ptr(started)] {
    if (const std::shared_ptr<Read> still = wanted.lock()) still->Finish();
  });
  return started;
}

std::optional<Chunk> DirectReads::Await(uint64_t key) {
  if (waiting_->bytes == 0) return std::nullopt;
  std::unique_lock lock(waiting_->mutex);
  const auto listed = waiting_->reads.find(key);
  const std::shared_ptr<Read> read = listed == waiting_->reads.end() ? nullptr : listed->second.lock();
  lock.unlock();
  return read ? read->Finish() : std::nullopt;
}

}  // namespace varve::cache
