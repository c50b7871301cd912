#include "sql/short_cuts.h"

#include <cstdlib>
#include <deque>
#include <ranges>

#include "base/error.h"
#include "base/memory/budget.h"
#include "base/metrics.h"

namespace varve::sql {
namespace {

// All are made at once, so that a test can tell which stayed at 0.
struct Counters {
  Counters() {
    const memory::WorkingFor shared(memory::kNobody);
    for (const std::string_view name : kShortCutNames)
      by_number.emplace_back(fmt::format(R"(short_cuts_total{{name="{}"}})", name), "Times that a short cut was taken");
  }

  std::deque<metrics::Counter> by_number;
};

}  // namespace

ShortCuts::ShortCuts(std::string_view setting) {
  for (const auto item : std::views::split(setting, ',')) {
    std::string_view name(item);
    const bool forbids = name.starts_with('-');
    const bool forces = name.starts_with('+');
    if (forbids || forces) name.remove_prefix(1);
    if (name != "all" && !std::ranges::contains(kShortCutNames, name))
      throw Error(sqlstate::kInvalidParameter, "there is no short cut \"{}\"", name);
    for (const auto [number, known] : std::views::enumerate(kShortCutNames)) {
      if (name != "all" && name != known) continue;
      forbidden_[number] = forbids;
      forced_[number] = forces;
    }
  }
}

ShortCuts ShortCuts::Of(const std::map<std::string, std::string>& settings) {
  if (!AreShortCutsTested()) return {};
  const auto setting = settings.find(kShortCutsSetting);
  return setting == settings.end() ? ShortCuts() : ShortCuts(setting->second);
}

bool AreShortCutsTested() {
  static const bool kAreTested = std::getenv("VARVE_TEST_SHORT_CUTS") != nullptr;
  return kAreTested;
}

void NoteTaken(ShortCut cut) {
  if (!AreShortCutsTested()) return;
  static Counters counters;
  counters.by_number[cut.number].Add();
}

}  // namespace varve::sql
