#include "schedule/shape_costs.h"

#include <algorithm>
#include <string>

namespace varve::schedule {
namespace {

// About what DuckDB's operators take, for which the limits in rows are set. Kernels take a tenth.
constexpr std::chrono::nanoseconds kOrdinaryRowCost{25};
// Other constants may make a shape far dearer.
constexpr double kLeastWeight = 1.0 / 16;
// A cold cache or a busy worker only ever makes a run slower, so one slow run proves little and one quick run much.
constexpr double kMostRise = 1.25;
// Fewer rows say more about a statement's fixed cost, and are short anyway.
constexpr uint64_t kFewestRows = 16'000'000;
constexpr size_t kMostShapes = 65'536;

size_t ShapeOf(std::string_view sql) {
  std::string shape;
  bool quoted = false;
  for (const char letter : sql) {
    quoted ^= letter == '\'';
    // Without commas and spaces, lists of any length are alike.
    if (!quoted && !std::string_view("0123456789', ").contains(letter)) shape += letter;
  }
  return std::hash<std::string>()(shape);
}

}  // namespace

void ShapeCosts::Note(std::string_view sql, uint64_t rows, Duration work) {
  if (rows < kFewestRows || sql.empty()) return;
  if (weights_.size() >= kMostShapes) weights_.clear();
  const double measured = work / (static_cast<double>(rows) * kOrdinaryRowCost);
  double& weight = weights_.try_emplace(ShapeOf(sql), 1).first->second;
  weight = std::clamp(std::min(measured, weight * kMostRise), kLeastWeight, 1.0);
}

uint64_t ShapeCosts::Weigh(std::string_view sql, uint64_t rows) const {
  const auto known = rows < kFewestRows ? weights_.end() : weights_.find(ShapeOf(sql));
  return known == weights_.end() ? rows : static_cast<uint64_t>(static_cast<double>(rows) * known->second);
}

void ShapeCosts::NoteIfLight(std::string_view sql, bool is_light) {
  if (sql.empty()) return;
  if (light_.size() >= kMostShapes) light_.erase(light_.begin());
  is_light ? void(light_.insert(ShapeOf(sql))) : void(light_.erase(ShapeOf(sql)));
}

bool ShapeCosts::IsLight(std::string_view sql) const { return light_.contains(ShapeOf(sql)); }

}  // namespace varve::schedule
