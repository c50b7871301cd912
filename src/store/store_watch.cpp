#include "store/store_watch.h"

#include <condition_variable>
#include <mutex>

#include "base/cancel_scope.h"
#include "base/error.h"
#include "store/database_id.h"

namespace varve::store {
namespace {

constexpr Duration kPeriod = 4s;
constexpr Duration kLongestSilence = 10s;

}  // namespace

StoreWatch::StoreWatch(std::shared_ptr<ObjectStore> store)
    : thread_([this, store = std::move(store)](const std::stop_token& stop) {
        const auto stopping = std::make_shared<Cancellation>();
        const std::stop_callback on_stop(stop, [&] { stopping->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
        const CancelScope scope(stopping);
        std::mutex idle;
        for (std::unique_lock lock(idle); !stop.stop_requested();) {
          if (Answers(*store)) last_answer_ = Now();
          std::condition_variable_any().wait_for(lock, stop, kPeriod, [] { return false; });
        }
      }) {}

bool StoreWatch::IsSilent() const { return Now() - last_answer_.load() > kLongestSilence; }

}  // namespace varve::store
