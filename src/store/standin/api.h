#pragma once

#include <atomic>
#include <filesystem>
#include <optional>

#include "store/standin/message.h"
#include "store/standin/object_folder.h"
#include "store/standin/server.h"
#include "store/standin/uploads.h"

namespace varve::store::standin {

// What each S3 request means, apart from HTTP and time. Blocking and thread-safe.
class Api {
 public:
  explicit Api(const std::filesystem::path& dir) : objects_(dir), uploads_(objects_) {}

  // Acts out the faults that change a reply's content; those of the network are the caller's. May throw a Refusal.
  Reply Serve(const Request& request, std::optional<Fault> fault);

  ObjectFolder& objects() { return objects_; }

 private:
  void Count(Operation operation);
  Reply Get(const Request& request);
  Reply Put(const Request& request);
  Reply List(const Request& request, bool empty_page);
  Reply DeleteBatch(const Request& request, bool fail_some);
  Reply ReportCounters() const;

  ObjectFolder objects_;
  Uploads uploads_;
  std::atomic<uint64_t> gets_ = 0;
  std::atomic<uint64_t> puts_ = 0;
  std::atomic<uint64_t> deletes_ = 0;
  std::atomic<uint64_t> data_bytes_read_ = 0;
};

}  // namespace varve::store::standin
