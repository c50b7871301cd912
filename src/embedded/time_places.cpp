#include "embedded/time_places.h"

#include <duckdb/common/types/interval.hpp>
#include <duckdb/common/types/timestamp.hpp>
#include <duckdb/common/vector_operations/binary_executor.hpp>

#include <algorithm>
#include <array>

#include "base/error.h"
#include "embedded/instance.h"

namespace varve::embedded {
namespace {

using duckdb::LogicalType;

constexpr int64_t kYear2000 = 10957 * duckdb::Interval::MICROS_PER_DAY;
constexpr auto kMicrosOfLastPlace = std::to_array<int64_t>({1'000'000, 100'000, 10'000, 1'000, 100, 10, 1});

void PassUnrounded(duckdb::DataChunk& input, duckdb::ExpressionState&, duckdb::Vector& result) {
  duckdb::BinaryExecutor::Execute<int64_t, int32_t, int64_t>(
      input.data[0], input.data[1], result, input.size(), [&](int64_t micros, int32_t places) {
        if (RoundTime(micros, result.GetType(), places) == micros) return micros;
        ThrowThroughDuckDb(Error(sqlstate::kInvalidText, "a time has more than {} places of a second", places));
      });
}

}  // namespace

void SetTimePlaces(catalog::pb::Column& column, int places) {
  column.clear_time_places();
  if (places < kAllTimePlaces) column.set_time_places(places);
}

int64_t RoundTime(int64_t micros, const LogicalType& type, int64_t places) {
  if (!duckdb::Timestamp::IsFinite(duckdb::timestamp_t(micros))) return micros;
  const int64_t origin = type.id() == duckdb::LogicalTypeId::TIME ? 0 : kYear2000;
  const int64_t unit = kMicrosOfLastPlace.at(std::clamp<int64_t>(places, 0, kAllTimePlaces));
  const __int128_t rounded =
      (__int128_t{micros} - origin + (micros < origin ? -unit : unit) / 2) / unit * unit + origin;
  return rounded == static_cast<int64_t>(rounded) ? static_cast<int64_t>(rounded) : micros;
}

duckdb::Value RoundTime(const duckdb::Value& time, int places) {
  if (time.IsNull()) return time;
  auto rounded = duckdb::Value::BIGINT(RoundTime(time.GetValueUnsafe<int64_t>(), time.type(), places));
  rounded.Reinterpret(time.type());
  return rounded;
}

duckdb::ScalarFunctionSet UnroundedTimeFunction() {
  duckdb::ScalarFunctionSet overloads(kUnroundedTimeFunction);
  for (const LogicalType type : {LogicalType::TIME, LogicalType::TIMESTAMP, LogicalType::TIMESTAMP_TZ}) {
    duckdb::ScalarFunction function({type, LogicalType::INTEGER}, type, PassUnrounded);
    function.errors = duckdb::FunctionErrors::CAN_THROW_RUNTIME_ERROR;
    overloads.AddFunction(function);
  }
  return overloads;
}

}  // namespace varve::embedded
