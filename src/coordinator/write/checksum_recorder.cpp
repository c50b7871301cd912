#include "coordinator/write/checksum_recorder.h"

#include <spdlog/spdlog.h>

#include <condition_variable>

#include "base/cancel_scope.h"
#include "catalog/files/late_checksums.h"
#include "catalog/state/ranged_files.h"
#include "meta/room/full_store.h"

namespace varve::coordinator {
namespace {

constexpr Duration kPauseAfterFailure = 10s;

}  // namespace

ChecksumRecorder::ChecksumRecorder(meta::Client& meta, std::shared_ptr<store::ObjectStore> store)
    : meta_(meta), store_(std::move(store)), thread_(std::bind_front(&ChecksumRecorder::Work, this)) {}

void ChecksumRecorder::Work(const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [&] { cancel_->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
  const CancelScope scope(cancel_);
  for (; !stop.stop_requested(); Pause()) {
    try {
      if (RecordAll()) return;
    } catch (...) {
      spdlog::debug("no checksums are recorded for now: {}", CurrentError().what());
    }
  }
}

bool ChecksumRecorder::RecordAll() {
  // Only to catch up with the log. A file that is collected meanwhile needs no checksums.
  meta_.Pin("checksums", meta::PinScope::kTablesRead, *cancel_);
  bool is_complete = true;
  catalog::ForEachUncheckedFile(meta_.CopyCatalog(), [&](catalog::FileId file, uint64_t bytes) {
    cancel_->ThrowIfCanceled();
    if (meta_.IsStoreFull()) throw meta::StoreIsFull();
    try {
      catalog::LateChecksums::Record(*store_, file, bytes);
    } catch (const Error& error) {
      cancel_->ThrowIfCanceled();
      if (error.code() == sqlstate::kMissingFile) return;
      spdlog::warn("cannot record the checksums of {} just now: {}", catalog::DataKey(file), error.what());
      is_complete = false;
      Pause();
    }
  });
  return is_complete;
}

void ChecksumRecorder::Pause() const {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, cancel_->token(), kPauseAfterFailure, [] { return false; });
}

}  // namespace varve::coordinator
