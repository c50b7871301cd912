#pragma once

#include <functional>
#include <mutex>

#include "coordinator/services/services.h"
#include "exec/write/write_plan.pb.h"
#include "sql/object_lister.h"

namespace varve::coordinator {

// The listings of one statement's read_parquet, read_csv and iceberg_scan. Each is made once, however often the
// statement is bound or started, and none serves another statement.
class ObjectsInPlace final : public sql::ObjectLister {
 public:
  // `locations` gives what the user may read now.
  ObjectsInPlace(const Services& services, std::function<CopyLocations()> locations, std::string time_zone,
                 std::shared_ptr<Cancellation> cancel)
      : services_(services),
        locations_(std::move(locations)),
        time_zone_(std::move(time_zone)),
        cancel_(std::move(cancel)) {}

  size_t List(const sql::ObjectRequest& request) override;
  std::shared_ptr<const sql::ListedObjects> Get(size_t number) override;

  const std::shared_ptr<Cancellation>& cancel() const { return cancel_; }

 private:
  Listing ListFor(const sql::ObjectRequest& request) const;
  std::vector<catalog::pb::Column> FindColumns(const Listing& listing, exec::pb::StoreInput input) const;

  const Services& services_;
  const std::function<CopyLocations()> locations_;
  const std::string time_zone_;
  const std::shared_ptr<Cancellation> cancel_;
  std::mutex mutex_;
  std::vector<std::pair<sql::ObjectRequest, std::shared_ptr<const sql::ListedObjects>>> listed_;
};

}  // namespace varve::coordinator
