#include "sql/fragment/prepared_operators.h"

#include <duckdb/main/client_context.hpp>
#include <duckdb/storage/object_cache.hpp>

#include "base/bounded_map.h"
#include "base/metrics.h"
#include "sql/logical/plan_copy.h"
#include "sql/table_scan.h"

namespace varve::sql {
namespace {

constexpr size_t kKeptBytes = 64 << 20;
// A larger plan has long lists of constants, and hardly comes again.
constexpr size_t kLargestKept = 32 << 10;
constexpr size_t kBytesPerSerializedByte = 12;

// It belongs to the database, whose functions its operators refer to.
struct Prepared : duckdb::ObjectCacheEntry {
  static std::string ObjectType() { return "prepared_operators"; }
  std::string GetObjectType() override { return ObjectType(); }

  BoundedMap<std::string, duckdb::LogicalOperator> by_bytes{kKeptBytes};
};

}  // namespace

OperatorPtr PreparedOperators(duckdb::ClientContext& connection, const pb::FragmentPlan& plan) {
  static metrics::Counter reused("fragments_reused_total", "Fragments whose operators a worker had prepared before.");
  const auto deserialize = [&] { return DeserializeNode<duckdb::LogicalOperator>(connection, plan.operators()); };
  // A coordinator's scans point to their statement's tables.
  const bool has_tables = connection.registered_state->Get<BoundTables>(BoundTables::kKey) != nullptr;
  if (plan.reads_clock() || plan.operators().size() > kLargestKept || has_tables) return deserialize();

  const auto prepared = duckdb::ObjectCache::GetObjectCache(connection).GetOrCreate<Prepared>(Prepared::ObjectType());
  const std::string key = plan.time_zone() + '\0' + plan.calendar() + '\0' + plan.operators();
  if (const auto known = prepared->by_bytes.Find(key)) {
    reused.Add();
    return CopyPlan(*known);
  }
  // The first query runs a copy too, so that it cannot differ from the later ones.
  const memory::WorkingFor shared(memory::kNobody);
  OperatorPtr original = deserialize();
  OperatorPtr copy = CopyPlan(*original);
  if (!copy) return original;
  prepared->by_bytes.Insert(key, std::shared_ptr<duckdb::LogicalOperator>(original.release()),
                            kBytesPerSerializedByte * key.size());
  return copy;
}

}  // namespace varve::sql
