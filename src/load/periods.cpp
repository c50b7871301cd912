#include "load/periods.h"

#include <algorithm>
#include <bit>
#include <ranges>

#include "embedded/column_type.h"
#include "embedded/order_key.h"

namespace varve::load {
namespace {

constexpr int64_t kSecondsPerDay = 86'400;
constexpr int64_t kFirstMonday = 4;
// A period with a smaller share of the write's largest is likely to be the late rows of one that is still to come.
constexpr uint64_t kMostUnevenness = 8;
constexpr int kCutsAcrossRange = 16;
constexpr uint64_t kSignBit = uint64_t{1} << 63;

int64_t DivideDown(int64_t value, int64_t divisor) { return (value / divisor) - (value % divisor < 0 ? 1 : 0); }

std::string Prefix(const catalog::pb::TableOptions& order, bool is_shared) {
  return catalog::SpanPrefixOf(order) + (is_shared ? 's' : 'p');
}

std::string BytesOf(int64_t period) {
  const auto bytes = std::bit_cast<std::array<char, 8>>(std::byteswap(static_cast<uint64_t>(period) ^ kSignBit));
  return {bytes.begin(), bytes.end()};
}

int64_t PeriodAtEndOf(std::string_view bound) {
  uint64_t bits = 0;
  std::memcpy(&bits, bound.data() + bound.size() - sizeof bits, sizeof bits);
  return static_cast<int64_t>(std::byteswap(bits) ^ kSignBit);
}

}  // namespace

std::optional<int64_t> ValuesPerDay(const catalog::pb::Column& column) {
  switch (embedded::ParseType(column.type()).id()) {
    using enum duckdb::LogicalTypeId;
    case SMALLINT:
    case INTEGER:
    case BIGINT:
    case DATE:
      return 1;
    case TIMESTAMP_SEC:
      return kSecondsPerDay;
    case TIMESTAMP_MS:
      return kSecondsPerDay * 1'000;
    case TIMESTAMP:
    case TIMESTAMP_TZ:
      return kSecondsPerDay * 1'000'000;
    case TIMESTAMP_NS:
      return kSecondsPerDay * 1'000'000'000;
    default:
      return std::nullopt;
  }
}

bool IsInteger(const catalog::pb::Column& column) { return embedded::ParseType(column.type()).IsIntegral(); }

double DayOf(const catalog::pb::Column& column, std::string_view order_key) {
  const duckdb::Value value = embedded::FromOrderKey(order_key, duckdb::LogicalType::BIGINT).value_or(0);
  return value.GetValue<double>() / static_cast<double>(ValuesPerDay(column).value());
}

const catalog::pb::Column* PeriodColumn(const catalog::TableDefinition& table) {
  if (table.options.period().days() == 0) return nullptr;
  const auto column = std::ranges::find(table.columns, table.options.period().column_id(), &catalog::pb::Column::id);
  return column != table.columns.end() && ValuesPerDay(*column) ? &*column : nullptr;
}

bool LoadsAreSorted(const catalog::pb::TableOptions& options) {
  return !options.cluster_by().empty() && !options.has_period();
}

void NumberPeriods(const catalog::TableDefinition& table, duckdb::Vector& times, size_t count,
                   duckdb::Vector& periods) {
  const int64_t per_day = ValuesPerDay(*PeriodColumn(table)).value();
  const int64_t days = table.options.period().days();
  duckdb::UnifiedVectorFormat format;
  times.ToUnifiedFormat(count, format);
  auto* const out = duckdb::FlatVector::GetData<int64_t>(periods);
  const auto number = [&]<typename T>(T) {
    const T* const values = duckdb::UnifiedVectorFormat::GetData<T>(format);
    for (size_t i = 0; i < count; ++i) {
      const size_t row = format.sel->get_index(i);
      if (!format.validity.RowIsValid(row)) {
        out[i] = INT64_MAX;
        continue;
      }
      const int64_t day = std::max(DivideDown(values[row], per_day), INT64_MIN + kFirstMonday);
      out[i] = DivideDown(day - kFirstMonday, days);
    }
  };
  switch (times.GetType().InternalType()) {
    case duckdb::PhysicalType::INT16:
      return number(int16_t{});
    case duckdb::PhysicalType::INT32:
      return number(int32_t{});
    default:
      return number(int64_t{});
  }
}

std::vector<std::string> CutsAcross(const catalog::pb::Column& column,
                                    const std::pair<std::string, std::string>& range) {
  std::vector keys = {range.first, range.second};
  const auto low = embedded::FromOrderKey(range.first, duckdb::LogicalType::BIGINT);
  const auto high = embedded::FromOrderKey(range.second, duckdb::LogicalType::BIGINT);
  if (low && high && duckdb::TypeIsIntegral(embedded::ParseType(column.type()).InternalType())) {
    const __int128 first = low->GetValue<int64_t>();
    for (int step = 1; step < kCutsAcrossRange; ++step) {
      const __int128 value = first + ((high->GetValue<int64_t>() - first) * step / kCutsAcrossRange);
      keys.push_back(embedded::OrderKey(duckdb::Value::BIGINT(static_cast<int64_t>(value))));
    }
  }
  if (!ValueOfCut(column, range.first) || !ValueOfCut(column, range.second)) keys.clear();
  return keys;
}

std::optional<duckdb::Value> ValueOfCut(const catalog::pb::Column& column, const std::string& key) {
  const duckdb::LogicalType type = embedded::ParseType(column.type());
  if (!embedded::HasOrderKeys(type) || type.InternalType() != duckdb::PhysicalType::VARCHAR)
    return embedded::FromOrderKey(key, type);
  duckdb::Value bytes = duckdb::Value::BLOB_RAW(key);
  bytes.Reinterpret(type);
  return bytes;
}

std::vector<PeriodFile> CutIntoFiles(const std::map<int64_t, uint64_t>& rows, const PeriodCuts& cuts,
                                     uint64_t file_rows) {
  std::vector<PeriodFile> files;
  if (rows.empty()) return files;
  const uint64_t half = (file_rows + 1) / 2;
  const uint64_t largest = std::ranges::max(rows | std::views::values);
  const uint64_t fewest = std::min(std::max(cuts.fewest_rows, largest / kMostUnevenness), half);
  for (const auto& [period, count] : rows) {
    const auto settled = std::ranges::equal_range(cuts.settled, period);
    if (count >= fewest || (count >= cuts.fewest_joining && !settled.empty())) {
      const uint64_t parts = ((count - 1) / file_rows) + 1;
      for (uint64_t part = 0; part < parts; ++part) files.push_back({{period, period}, (count + part) / parts});
      continue;
    }
    // When every row is to join its period, no shared file may seem to have some left.
    const bool goes_on =
        !files.empty() && files.back().span.is_shared && files.back().rows < half &&
        (cuts.fewest_joining > 1 || std::ranges::lower_bound(cuts.settled, files.back().span.last) == settled.begin());
    if (!goes_on) files.push_back({{period, period, true}});
    files.back().span.last = period;
    files.back().rows += count;
  }
  return files;
}

catalog::pb::ColumnStats StatsOf(const PeriodSpan& span, const catalog::pb::TableOptions& order) {
  catalog::pb::ColumnStats stats;
  stats.set_column_id(kSpanColumn);
  stats.set_min(Prefix(order, span.is_shared) + BytesOf(span.first));
  stats.set_max(Prefix(order, span.is_shared) + BytesOf(span.last));
  return stats;
}

std::optional<PeriodSpan> SpanOf(const std::pair<std::string, std::string>& bounds,
                                 const catalog::pb::TableOptions& order) {
  for (const bool is_shared : {false, true}) {
    if (bounds.first.starts_with(Prefix(order, is_shared))) {
      return PeriodSpan{PeriodAtEndOf(bounds.first), PeriodAtEndOf(bounds.second), is_shared};
    }
  }
  return std::nullopt;
}

}  // namespace varve::load
