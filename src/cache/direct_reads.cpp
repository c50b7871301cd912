#include "cache/direct_reads.h"

#include <absl/container/flat_hash_map.h>
#include <linux/aio_abi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <condition_variable>
#include <mutex>
#include <unordered_map>
#include <vector>

namespace varve::cache {
namespace {

constexpr size_t kMostInFlight = 256;
// Telling the disk of several reads costs little more than of one. They wait for each other only while it is busy.
constexpr size_t kReadsInBatch = 8;
// In case the read that a thread waits for was never sent.
constexpr timespec kLongestWait{.tv_nsec = 20'000'000};

}  // namespace

struct DirectReads::Read {
  // The address, the offset and the length must be multiples of the disk's block.
  Read(uint64_t key, StoredSpan wanted, const Site& site)
      : key(key),
        span{wanted.begin / kDiskBlockBytes * kDiskBlockBytes, wanted.end},
        file(site.extent->OpenDirect()),
        buffer(span.size()) {
    request.aio_data = reinterpret_cast<uintptr_t>(this);
    request.aio_lio_opcode = IOCB_CMD_PREAD;
    request.aio_fildes = file ? file->descriptor() : -1;
    request.aio_buf = reinterpret_cast<uintptr_t>(buffer.data);
    request.aio_nbytes = WholeDiskBlocks(span.size());
    request.aio_offset = static_cast<int64_t>(site.InExtent(span).begin);
  }

  const uint64_t key;
  const StoredSpan span;
  std::shared_ptr<const File> file;  // Until it is sent.
  const BlockBuffer buffer;
  iocb request{};
  int tickets = 0;
  std::optional<int64_t> result;
};

class DirectReads::Queue : public std::enable_shared_from_this<Queue> {
 public:
  explicit Queue(uint64_t most_bytes) : most_bytes_(most_bytes) {}
  Queue(const Queue&) = delete;
  // Waits for the reads in flight, whose buffers the system still writes to.
  ~Queue() {
    if (context_ != 0) syscall(SYS_io_destroy, context_);
  }

  Ticket Start(uint64_t key, StoredSpan span, const Site& site) {
    std::unique_lock lock(mutex_);
    if (const std::shared_ptr<Read> earlier = Find(key, span)) return Issue(earlier, lock);
    if (!std::exchange(is_set_up_, true)) syscall(SYS_io_setup, kMostInFlight, &context_);
    if (in_flight_.size() >= kMostInFlight / 2) Collect(lock, {});
    if (context_ == 0 || bytes_ + span.size() > most_bytes_) return nullptr;
    // Waiting for a place costs less than a read that nobody has started.
    while (in_flight_.size() + kReadsInBatch > kMostInFlight) AwaitSome(lock);
    lock.unlock();
    const auto read = std::make_shared<Read>(key, span, site);
    if (!read->file) return nullptr;
    lock.lock();
    wanted_.emplace(key, read);
    bytes_ += read->span.size();
    unsent_.push_back(read);
    ++read->tickets;  // So that it stays listed while the lock is away.
    if (unsent_.size() >= kReadsInBatch || in_flight_.empty()) Send(lock);
    --read->tickets;
    return Issue(read, lock);
  }

  std::optional<StoredBytes> Await(uint64_t key, StoredSpan span) {
    if (bytes_ == 0) return std::nullopt;
    std::unique_lock lock(mutex_);
    const std::shared_ptr<Read> read = Find(key, span);
    if (!read) return std::nullopt;
    if (std::ranges::contains(unsent_, read)) Send(lock);
    while (!read->result) AwaitSome(lock);
    if (in_flight_.empty()) Send(lock);
    if (std::cmp_less(*read->result, read->span.size())) return std::nullopt;
    return StoredBytes{{{read->buffer.data, read->span.size()}, read}, read->span.begin};
  }

  void Tidy() {
    std::unique_lock lock(mutex_);
    if (!in_flight_.empty()) Collect(lock, {});
  }

 private:
  using Lock = std::unique_lock<std::mutex>;

  std::shared_ptr<Read> Find(uint64_t key, StoredSpan span) const {
    for (auto [at, end] = wanted_.equal_range(key); at != end; ++at) {
      if (at->second->span.Covers(span)) return at->second;
    }
    return nullptr;
  }

  Ticket Issue(const std::shared_ptr<Read>& read, Lock& lock) {
    ++read->tickets;
    lock.unlock();
    return {read.get(), [queue = shared_from_this(), read](const void*) { queue->Return(read); }};
  }

  void Return(const std::shared_ptr<Read>& read) {
    const std::lock_guard lock(mutex_);
    if (--read->tickets != 0) return;
    bytes_ -= read->span.size();
    const auto [first, end] = wanted_.equal_range(read->key);
    wanted_.erase(std::find_if(first, end, [&](const auto& listed) { return listed.second == read; }));
    if (std::erase(unsent_, read) != 0) Finish(*read, -1);
  }

  // These three let go of the lock meanwhile.
  void Send(Lock& lock) {
    if (unsent_.empty()) return;
    const std::vector<std::shared_ptr<Read>> batch = std::exchange(unsent_, {});
    std::vector<iocb*> requests;
    for (const std::shared_ptr<Read>& read : batch) {
      requests.push_back(&read->request);
      in_flight_.emplace(read->request.aio_data, read);
    }
    lock.unlock();
    const int64_t sent = syscall(SYS_io_submit, context_, requests.size(), requests.data());
    for (const std::shared_ptr<Read>& read : batch) read->file.reset();
    lock.lock();
    for (size_t refused = std::max<int64_t>(sent, 0); refused < batch.size(); ++refused) Finish(*batch[refused], -1);
  }

  void Collect(Lock& lock, timespec longest_wait) {
    if (std::exchange(is_collecting_, true)) return;
    std::array<io_event, kMostInFlight> events;
    lock.unlock();
    const int64_t count = syscall(SYS_io_getevents, context_, 1, events.size(), events.data(), &longest_wait);
    lock.lock();
    for (int64_t i = 0; i < count; ++i) Finish(*in_flight_.at(events[i].data), events[i].res);
    is_collecting_ = false;
    collected_.notify_all();
  }

  void AwaitSome(Lock& lock) { is_collecting_ ? collected_.wait(lock) : Collect(lock, kLongestWait); }

  void Finish(Read& read, int64_t result) {
    read.result = result;
    in_flight_.erase(uint64_t{read.request.aio_data});
  }

  const uint64_t most_bytes_;
  std::atomic<uint64_t> bytes_ = 0;  // Of the wanted reads.
  std::mutex mutex_;
  std::condition_variable collected_;
  bool is_set_up_ = false;
  bool is_collecting_ = false;  // One thread at a time asks the system what has finished, for all.
  aio_context_t context_ = 0;
  std::unordered_multimap<uint64_t, std::shared_ptr<Read>> wanted_;
  std::vector<std::shared_ptr<Read>> unsent_;
  absl::flat_hash_map<uint64_t, std::shared_ptr<Read>> in_flight_;  // By their addresses.
};

DirectReads::DirectReads(uint64_t most_bytes) : queue_(std::make_shared<Queue>(most_bytes)) {}

DirectReads::Ticket DirectReads::Start(uint64_t key, StoredSpan span, const Site& site) {
  return queue_->Start(key, span, site);
}

std::optional<StoredBytes> DirectReads::Await(uint64_t key, StoredSpan span) { return queue_->Await(key, span); }

void DirectReads::Tidy() { queue_->Tidy(); }

}  // namespace varve::cache
