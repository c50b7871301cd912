#include "sql/aggregates/round_trip.h"

#include <duckdb/main/client_context.hpp>
#include <duckdb/storage/object_cache.hpp>

#include "base/bounded_map.h"
#include "sql/statement_context.h"

namespace varve::sql {
namespace {

constexpr size_t kRememberedBytes = 16 << 20;
constexpr size_t kSmallBytes = 4096;
constexpr size_t kBytesPerSerializedByte = 8;

// It belongs to the database, whose functions its expressions refer to.
struct Remembered : duckdb::ObjectCacheEntry {
  static std::string ObjectType() { return "round_trips"; }
  std::string GetObjectType() override { return ObjectType(); }

  BoundedMap<std::string, duckdb::Expression> by_bytes{kRememberedBytes};
};

}  // namespace

std::shared_ptr<const duckdb::Expression> AfterRoundTrip(duckdb::ClientContext& connection,
                                                         const duckdb::Expression& expression) {
  const auto known = duckdb::ObjectCache::GetObjectCache(connection).GetOrCreate<Remembered>(Remembered::ObjectType());
  const std::string bytes = SerializeNode(expression);
  duckdb::Value zone;
  connection.TryGetCurrentSetting(kTimeZoneSetting, zone);
  const std::string key = bytes + zone.ToString();
  if (auto copy = known->by_bytes.Find(key)) return copy;
  // A small one must not hold a page of the nursery.
  const memory::WorkingFor owner(bytes.size() < kSmallBytes ? memory::kNobody : memory::CurrentOwner());
  std::shared_ptr<const duckdb::Expression> copy(DeserializeNode<duckdb::Expression>(connection, bytes).release());
  known->by_bytes.Insert(key, copy, kBytesPerSerializedByte * key.size());
  return copy;
}

}  // namespace varve::sql
