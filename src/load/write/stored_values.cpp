#include "load/write/stored_values.h"

#include "base/error.h"
#include "embedded/stored_cast.h"

namespace varve::load {
namespace {

// Whether a scan would give the same values again.
bool CastsAndBack(duckdb::ClientContext& context, duckdb::Vector& values, duckdb::Vector& stored,
                  duckdb::idx_t count) try {
  if (count == 0) return true;
  duckdb::Vector back(values.GetType(), count);
  embedded::CastStored(context, values, stored, count);
  embedded::CastStored(context, stored, back, count);
  duckdb::SelectionVector same(count);
  return duckdb::VectorOperations::NotDistinctFrom(values, back, nullptr, count, &same, nullptr) == count;
} catch (const duckdb::OutOfMemoryException&) {
  throw;
} catch (const duckdb::InterruptException&) {
  throw;
} catch (const duckdb::Exception&) {
  return false;
}

}  // namespace

void RefuseNulls(const catalog::pb::Column& column, const ColumnSummary& summary) {
  if (!column.not_null() || summary.null_count() == 0) return;
  throw Error(sqlstate::kNotNullViolation, "null value in column \"{}\" violates not-null constraint", column.name());
}

duckdb::Vector CastForStorage(duckdb::ClientContext& context, const catalog::pb::Column& column, duckdb::Vector& values,
                              const duckdb::LogicalType& stored, duckdb::idx_t count) {
  if (values.GetType() == stored) return duckdb::Vector(values);
  duckdb::Vector cast(stored, std::max<duckdb::idx_t>(count, 1));
  if (!CastsAndBack(context, values, cast, count))
    throw Error(sqlstate::kOutOfRange, "column \"{}\" has a value too extreme to be stored", column.name());
  cast.Flatten(count);
  return cast;
}

}  // namespace varve::load
