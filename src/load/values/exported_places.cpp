#include "load/values/exported_places.h"

#include <duckdb/common/vector_operations/ternary_executor.hpp>
#include <duckdb/main/extension/extension_loader.hpp>

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <vector>

#include "catalog/stored_places.h"
#include "load/support/bound_argument.h"
#include "load/support/session.h"

namespace varve::load {
namespace {

using duckdb::LogicalType;

constexpr const char* kFunctionName = "varve_exported_places";

// For each run, the row after it and its least places. Empty if they are misspelled.
using RunEnds = std::vector<std::pair<uint64_t, int32_t>>;

RunEnds ParseRuns(std::string_view runs) {
  RunEnds ends;
  const std::vector<std::string_view> words = absl::StrSplit(runs, ' ');
  for (uint64_t i = 0, end = 0; i < words.size(); i += 2) {
    uint64_t rows = 0;
    uint32_t least = 0;
    if (i + 1 == words.size() || !absl::SimpleAtoi(words[i], &rows) || !absl::SimpleAtoi(words[i + 1], &least) ||
        least > catalog::kUnknownPlaces || __builtin_add_overflow(end, rows, &end)) {
      return {};
    }
    ends.emplace_back(end, least);
  }
  return ends;
}

bool EndsInZero(duckdb::hugeint_t digits, int scale, int places) {
  return places > scale || (places > 0 && digits % duckdb::Hugeint::POWERS_OF_TEN[scale - places + 1] == 0);
}

}  // namespace

std::string PlacesKey(size_t column) { return fmt::format("varve.places.{}", column); }

void PlacesRecorder::Add(duckdb::Vector& numbers, duckdb::Vector& places, duckdb::idx_t count) {
  numbers.Flatten(count);
  places.Flatten(count);
  const int scale = duckdb::DecimalType::GetScale(numbers.GetType());
  const auto* digits = duckdb::FlatVector::GetData<duckdb::hugeint_t>(numbers);
  const auto* shown = duckdb::FlatVector::GetData<int32_t>(places);
  for (duckdb::idx_t row = 0; row < count; ++row, ++runs_.back().rows) {
    const int32_t least = runs_.back().least;
    if (duckdb::FlatVector::IsNull(places, row) || shown[row] == least) continue;
    const bool is_padded = EndsInZero(digits[row], scale, shown[row]);
    if (shown[row] > least && !is_padded) continue;
    runs_.push_back({0, is_padded ? std::min(shown[row], catalog::kUnknownPlaces) : 0});
  }
}

void PlacesRecorder::Take(uint64_t rows, std::string& text) {
  while (rows > 0) {
    Run& run = runs_.front();
    const uint64_t taken = std::min(rows, run.rows);
    if (taken > 0) text += fmt::format("{}{} {}", text.empty() ? "" : " ", taken, run.least);
    rows -= taken;
    run.rows -= taken;
    if (rows > 0) runs_.pop_front();
  }
}

bool AreRunsOf(std::string_view runs, uint64_t rows) {
  const RunEnds ends = ParseRuns(runs);
  return !ends.empty() && ends.back().first == rows;
}

void RegisterExportedPlaces(duckdb::DatabaseInstance& database) {
  using OfFiles = Bound<std::vector<RunEnds>>;
  const auto run = [](duckdb::DataChunk& arguments, duckdb::ExpressionState& state, duckdb::Vector& result) {
    duckdb::TernaryExecutor::Execute<int32_t, uint64_t, int64_t, int32_t>(
        arguments.data[0], arguments.data[1], arguments.data[2], result, arguments.size(),
        [&files = OfFiles::Of(state)](int32_t needed, uint64_t file, int64_t row) {
          const RunEnds& ends = files.at(file);
          const auto own = std::ranges::upper_bound(ends, static_cast<uint64_t>(row), {}, &RunEnds::value_type::first);
          return own == ends.end() ? needed : std::max(needed, own->second);
        });
  };
  const auto bind = [](duckdb::ClientContext& context, duckdb::ScalarFunction& function,
                       Arguments& arguments) -> duckdb::unique_ptr<duckdb::FunctionData> {
    const duckdb::Value all = TakeLast(context, function, arguments);
    std::vector<RunEnds> files;
    for (const duckdb::Value& runs : duckdb::ListValue::GetChildren(all)) files.push_back(ParseRuns(runs.ToString()));
    return duckdb::make_uniq<OfFiles>(std::move(files));
  };
  duckdb::ExtensionLoader(database, "varve")
      .RegisterFunction(duckdb::ScalarFunction(
          kFunctionName,
          {LogicalType::INTEGER, LogicalType::UBIGINT, LogicalType::BIGINT, LogicalType::LIST(LogicalType::VARCHAR)},
          LogicalType::INTEGER, run, bind));
}

std::string ExportedPlacesSql(const std::string& needed, std::span<const std::string> runs) {
  if (std::ranges::all_of(runs, &std::string::empty)) return needed;
  return fmt::format("{}({}, file_index, file_row_number, [{}])", kFunctionName, needed,
                     fmt::join(runs | std::views::transform(Literal), ", "));
}

}  // namespace varve::load
