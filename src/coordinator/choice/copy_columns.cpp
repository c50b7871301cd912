#include "coordinator/choice/copy_columns.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>

namespace varve::coordinator {
namespace {

// Each step tries the columns of so many readings, of those that gain the most.
constexpr size_t kTriesOfStep = 48;

}  // namespace

CopyColumns::CopyColumns(std::span<const Sample> samples, const std::function<double(catalog::ColumnId)>& bytes_of) {
  std::unordered_map<Columns, size_t> numbers;
  for (const Sample& sample : samples) {
    Columns read;
    for (const catalog::ColumnId id : sample.scan.columns) {
      const size_t place = std::ranges::find(ids_, id) - ids_.begin();
      if (place == ids_.size() && place < read.size()) {
        ids_.push_back(id);
        bytes_.push_back(bytes_of(id));
      }
      if (place < ids_.size()) read.set(place);
    }
    const auto [number, is_new] = numbers.try_emplace(read, readings_.size());
    if (is_new) readings_.push_back(read);
    readings_of_samples_.push_back(read.count() == sample.scan.columns.size() ? std::optional(number->second)
                                                                              : std::nullopt);
  }
}

std::set<catalog::ColumnId> CopyColumns::Best(std::span<const double> gains, double price, double room) const {
  struct Reading {
    Columns columns;
    double gain = 0;
  };
  std::vector<Reading> unserved;
  unserved.reserve(readings_.size());
  for (const Columns& columns : readings_) unserved.emplace_back(columns);
  for (const auto& [reading, gain] : std::views::zip(readings_of_samples_, gains)) {
    if (reading) unserved[*reading].gain += gain;
  }
  std::ranges::sort(unserved, std::greater(), &Reading::gain);
  for (Columns chosen;;) {
    std::erase_if(unserved, [&](const Reading& each) { return each.gain <= 0 || (each.columns & ~chosen).none(); });
    struct {
      double worth = 0;
      Columns columns;
      double growth = 0;
    } best{price, chosen};
    for (const Reading& next : unserved | std::views::take(kTriesOfStep)) {
      const Columns more = chosen | next.columns;
      double growth = 0;
      for (const auto& [place, bytes] : std::views::enumerate(bytes_))
        growth += more[place] != chosen[place] ? bytes : 0;
      double gain = 0;
      for (const Reading& each : unserved) gain += (each.columns & ~more).none() ? each.gain : 0;
      if (growth <= room && gain / growth > best.worth) best = {gain / growth, more, growth};
    }
    if (best.columns == chosen) {
      const auto is_chosen = [&](const auto& entry) { return chosen[get<0>(entry)]; };
      return {std::from_range, std::views::enumerate(ids_) | std::views::filter(is_chosen) | std::views::values};
    }
    chosen = best.columns;
    room -= best.growth;
  }
}

}  // namespace varve::coordinator
