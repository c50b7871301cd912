#pragma once

#include <future>
#include <map>
#include <memory>
#include <mutex>
#include <string>

#include "base/cancel.h"
#include "base/thread_pool.h"
#include "catalog/ids.h"
#include "catalog/write.pb.h"
#include "store/object_store.h"

namespace varve::coordinator {

// Reads the attachments of derived parts for planning. A query can do without them, so it waits only briefly, and not
// at all while an earlier read is overdue. A read goes on without it, for the next query. Thread-safe.
class AttachmentReader {
 public:
  explicit AttachmentReader(store::ObjectStore& store) : store_(store) {}
  ~AttachmentReader();

  // Throws 57P03 if it has not come yet, and another error if it is missing or damaged.
  std::string Read(const catalog::pb::DataFile& attachment);

 private:
  struct Fetch {
    std::shared_future<std::string> bytes;
    Instant due;
  };

  Fetch Begin(const catalog::pb::DataFile& attachment);

  store::ObjectStore& store_;
  const std::shared_ptr<Cancellation> stopping_ = std::make_shared<Cancellation>();
  std::mutex mutex_;
  std::map<catalog::FileId, Fetch> fetches_;
  ThreadPool threads_ = ThreadPool::ForTransfers(8);
};

}  // namespace varve::coordinator
