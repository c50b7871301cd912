#include "schedule/shape_costs.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <string>
#include <utility>

#include "schedule/thresholds.h"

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
// Trust takes 36 light newcomers to gain, and two others in a row to lose.
constexpr double kPartOfLatestNewcomer = 1.0 / 16;
constexpr double kLightShareToTrust = 0.9;
constexpr size_t kMostNewerShapes = 32'768;

// Without commas and spaces, lists of any length are alike.
constexpr auto kIsLeftOut = [] {
  std::array<bool, 256> left_out{};
  for (const unsigned char letter : std::string_view("0123456789,; \t\r\n")) left_out[letter] = true;
  return left_out;
}();

}  // namespace

Shape ShapeOf(std::string_view sql) {
  std::string shape;
  shape.reserve(sql.size());
  const auto skip = [&](std::string_view opening, std::string_view closing) {
    if (!sql.starts_with(opening)) return false;
    const size_t end = sql.find(closing, opening.size());
    sql.remove_prefix(end == std::string_view::npos ? sql.size() : end + closing.size());
    return true;
  };
  while (!sql.empty()) {
    if (skip("'", "'") || skip("/*", "*/") || skip("--", "\n")) continue;
    if (!kIsLeftOut[static_cast<unsigned char>(sql.front())]) shape += sql.front();
    sql.remove_prefix(1);
  }
  return std::hash<std::string>()(shape);
}

void ShapeCosts::Note(Shape shape, uint64_t rows, Duration work) {
  if (rows < kFewestRows) return;
  const double measured = work / (static_cast<double>(rows) * kOrdinaryRowCost);
  std::optional<double>& known = Entry(shape).weight;
  const double weight = std::clamp(std::min(measured, known.value_or(1) * kMostRise), kLeastWeight, 1.0);
  if (!std::exchange(known, weight)) newcomers_weight_ = std::lerp(newcomers_weight_, weight, kPartOfLatestNewcomer);
}

uint64_t ShapeCosts::Weigh(Shape shape, uint64_t rows) const {
  if (rows < kFewestRows) return rows;
  return static_cast<uint64_t>(static_cast<double>(rows) * Find(shape).weight.value_or(newcomers_weight_));
}

void ShapeCosts::NoteIfLight(Shape shape, bool is_light) {
  Known& known = Entry(shape);
  // A newcomer that was only overdue gives back the trust that it took.
  if (is_light && known.is_light == false && !known.last_run)
    newcomers_light_ = std::min(newcomers_light_ + kPartOfLatestNewcomer, 1.0);
  if (std::exchange(known.is_light, is_light).has_value()) return;
  newcomers_light_ = std::lerp(newcomers_light_, is_light ? 1 : 0, kPartOfLatestNewcomer);
}

void ShapeCosts::NoteOverdue(Shape shape) {
  if (!Find(shape).is_light.has_value()) NoteIfLight(shape, false);
}

bool ShapeCosts::IsLight(Shape shape) const {
  return Find(shape).is_light.value_or(newcomers_light_ > kLightShareToTrust);
}

uint64_t ShapeCosts::MostThreads(Shape shape, uint64_t rows) const {
  const std::optional<Run> last = Find(shape).last_run;
  if (!last || !IsLight(shape)) return UINT64_MAX;
  const double growth = static_cast<double>(rows) / static_cast<double>(std::max(last->rows, kFewestRows));
  return 1 + static_cast<uint64_t>(std::max(growth, 1.0) * last->cpu / kShortestSlice);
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
