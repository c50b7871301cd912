#include "coordinator/write/early_load.h"

#include "catalog/stored_places.h"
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
    // The time that a default stands for is not known yet.
    const auto reads_clock = [](const catalog::pb::Column& column) { return !column.default_expression().empty(); };
    if (!found || std::ranges::any_of(found->definition().columns, reads_clock)) return nullptr;
    return services.loader.StartEarly(catalog::AsStored(found->definition()), options);
  };
}

}  // namespace varve::coordinator
