#include "schedule/shape_costs.h"

#include <algorithm>
#include <array>
#include <string>
#include <utility>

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
constexpr size_t kMostNewerShapes = 32'768;

// Without commas and spaces, lists of any length are alike.
constexpr auto kIsLeftOut = [] {
  std::array<bool, 256> left_out{};
  for (const unsigned char letter : std::string_view("0123456789',; \t\r\n")) left_out[letter] = true;
  return left_out;
}();

}  // namespace

Shape ShapeOf(std::string_view sql) {
  std::string shape;
  shape.reserve(sql.size());
  bool quoted = false;
  for (const char letter : sql) {
    quoted ^= letter == '\'';
    if (!quoted && !kIsLeftOut[static_cast<unsigned char>(letter)]) shape += letter;
  }
  return std::hash<std::string>()(shape);
}

void ShapeCosts::Note(Shape shape, uint64_t rows, Duration work) {
  if (rows < kFewestRows) return;
  const double measured = work / (static_cast<double>(rows) * kOrdinaryRowCost);
  double& weight = Entry(shape).weight;
  weight = std::clamp(std::min(measured, weight * kMostRise), kLeastWeight, 1.0);
}

uint64_t ShapeCosts::Weigh(Shape shape, uint64_t rows) const {
  return rows < kFewestRows ? rows : static_cast<uint64_t>(static_cast<double>(rows) * Find(shape).weight);
}

ShapeCosts::Known& ShapeCosts::Entry(Shape shape) {
  const Known known = Find(shape);
  if (newer_.size() >= kMostNewerShapes) older_ = std::exchange(newer_, {});
  return newer_[shape] = known;
}

ShapeCosts::Known ShapeCosts::Find(Shape shape) const {
  for (const auto* shapes : {&newer_, &older_}) {
    if (const auto found = shapes->find(shape); found != shapes->end()) return found->second;
  }
  return {};
}

}  // namespace varve::schedule
