#pragma once

#include <memory>
#include <thread>

#include "meta/client.h"

namespace varve::coordinator {

// Records late checksums for every file of an earlier release that any version has, one at a time. No such file can
// be added, so its thread then ends.
class ChecksumRecorder {
 public:
  ChecksumRecorder(meta::Client& meta, std::shared_ptr<store::ObjectStore> store);

 private:
  void Work(const std::stop_token& stop);
  // Returns whether no file is left.
  bool RecordAll();
  void Pause() const;

  meta::Client& meta_;
  const std::shared_ptr<store::ObjectStore> store_;
  const std::shared_ptr<Cancellation> cancel_ = std::make_shared<Cancellation>();
  std::jthread thread_;
};

}  // namespace varve::coordinator
