#include "coordinator/write/early_load.h"

#include "coordinator/transaction/transaction.h"

namespace varve::coordinator {

CopySpool::EarlyStart EarlyLoad(const Services& services, catalog::TableName table,
                                std::vector<std::string> search_path, const Cancellation& cancel) {
  return [&services, &cancel, table = std::move(table), search_path = std::move(search_path), tried = false](
             uint64_t bytes, const load::InputOptions& options) mutable -> std::shared_ptr<load::HeadStart> {
    if (!services.loader.IsLarge(bytes) || std::exchange(tried, true)) return nullptr;
    Transaction guess(services.meta, services.meta.Pin("load", meta::PinScope::kTablesRead, cancel));
    guess.set_search_path(search_path);
    const auto found = guess.Find(table);
    return found ? services.loader.StartEarly(found->definition(), options) : nullptr;
  };
}

}  // namespace varve::coordinator
