#include "coordinator/lake/shares.h"

#include <algorithm>

#include "load/iceberg/share.h"
#include "schedule/balancer.h"

namespace varve::coordinator {
namespace {

// Opening an object costs about as much as this many of its bytes.
constexpr uint64_t kBytesPerObject = 256 << 10;

}  // namespace

std::vector<Share> CutIntoShares(const Listing& listing, size_t lanes, uint64_t least_bytes, uint64_t most_bytes) {
  std::vector<Share> shares;
  uint64_t left = listing.bytes() + kBytesPerObject * listing.objects.size();
  for (Share rest = listing.objects; !rest.empty();) {
    const uint64_t wanted = std::clamp(left / lanes, least_bytes, most_bytes);
    size_t count = 0;
    for (uint64_t bytes = 0; count < rest.size() && bytes < wanted; ++count) {
      bytes += rest[count].bytes + kBytesPerObject;
      left -= rest[count].bytes + kBytesPerObject;
    }
    shares.push_back(rest.first(count));
    rest = rest.subspan(count);
  }
  return shares;
}

void AddObjects(exec::pb::StoreInput& input, const Listing& listing, Share share) {
  input.set_bucket(listing.pattern.bucket);
  for (const store::ObjectInfo& object : share) {
    exec::pb::StoreInput::Object& named = *input.add_objects();
    named.set_key(object.key);
    named.set_bytes(object.bytes);
    named.set_etag(object.etag);
    named.set_name(listing.NameOf(object));
  }
  if (listing.snapshot) input.set_iceberg(load::iceberg::Narrow(*listing.snapshot, share).SerializeAsString());
}

catalog::pb::DataFile UnitOf(Share share) {
  catalog::pb::DataFile unit;
  unit.set_id(schedule::kUnownedFile);
  unit.set_row_groups(1);
  // A byte of an object costs more than a row of a scan.
  for (const store::ObjectInfo& object : share) unit.set_row_count(unit.row_count() + object.bytes + kBytesPerObject);
  return unit;
}

}  // namespace varve::coordinator
