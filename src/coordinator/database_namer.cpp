#include "coordinator/database_namer.h"

#include <spdlog/spdlog.h>

#include "base/cancel_scope.h"
#include "store/database_id.h"

namespace varve::coordinator {

std::jthread NameDatabase(meta::Client& meta, std::shared_ptr<store::ObjectStore> store,
                          std::function<void(std::string)> on_named) {
  return std::jthread([&meta, store = std::move(store), on_named = std::move(on_named)](const std::stop_token& stop) {
    constexpr Duration kPauseAfterFailure = 250ms;
    const auto cancel = std::make_shared<Cancellation>();
    const std::stop_callback on_stop(stop, [&] { cancel->Cancel(Error(sqlstate::kShutdown, "shutting down")); });
    const CancelScope scope(cancel);
    while (true) {
      try {
        // Until a replica vouches for it, the store may be awaiting a restore, or belong to an earlier release.
        meta.Pin("naming", meta::PinScope::kTablesRead, *cancel);
        on_named(store::DatabaseId(*store));
        return;
      } catch (...) {
        if (stop.stop_requested()) return;
        spdlog::debug("the database may have no name yet: {}", CurrentError().what());
        std::this_thread::sleep_for(kPauseAfterFailure);
      }
    }
  });
}

}  // namespace varve::coordinator
