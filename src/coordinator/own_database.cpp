#include "coordinator/own_database.h"

#include <spdlog/spdlog.h>

#include "base/cancel_scope.h"
#include "store/guarded_store.h"

namespace varve::coordinator {

OwnDatabase::OwnDatabase(meta::Client& meta, std::shared_ptr<store::ObjectStore> store,
                         std::function<void(std::string)> on_named)
    : meta_(meta),
      unguarded_(std::move(store)),
      guarded_(store::Guarded(unguarded_, [this] { Require(); })),
      on_named_(std::move(on_named)),
      prover_(std::bind_front(&OwnDatabase::KeepTrying, this)) {}

void OwnDatabase::AwaitProof() {
  if (is_proved_) return;
  const Cancellation never;
  const std::shared_ptr<Cancellation> cancel = CancelScope::Current();
  // Until a replica vouches for it, the store may be another's, be awaiting a restore, or be of an earlier release.
  meta_.Pin("naming", meta::PinScope::kTablesRead, cancel ? *cancel : never);
  on_named_(database_.Adopt(*unguarded_));
  is_proved_ = true;
}

// It asks no replica again, so that the last statements are saved also when all nodes stop at once.
void OwnDatabase::Require() {
  AwaitProof();
  meta_.ThrowIfFailed();
  database_.RequireIn(*unguarded_);
}

void OwnDatabase::KeepTrying(const std::stop_token& stop) {
  constexpr Duration kPauseAfterFailure = 250ms;
  const auto cancel = std::make_shared<Cancellation>();
  const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
  const CancelScope scope(cancel);
  while (true) {
    try {
      return AwaitProof();
    } catch (...) {
      if (stop.stop_requested()) return;
      spdlog::debug("the database may have no name yet: {}", CurrentError().what());
      std::this_thread::sleep_for(kPauseAfterFailure);
    }
  }
}

}  // namespace varve::coordinator
