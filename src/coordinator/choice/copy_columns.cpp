#include "coordinator/choice/copy_columns.h"

#include <algorithm>
#include <ranges>
#include <unordered_map>

namespace varve::coordinator {
namespace {

// Each step tries the columns of so many readings, of those that gain the most.
constexpr size_t kTriesOfStep = 48;
// All kinds of user open the same tiles, but a few samples show only some of those pairs. So what all queries read
// counts for as much as so many samples of those that a copy would serve.
constexpr double kSamplesOfHope = 100;

}  // namespace

CopyColumns::CopyColumns(std::span<const Sample> samples, const std::function<double(catalog::ColumnId)>& bytes_of) {
  std::unordered_map<Columns, size_t> numbers;
  const auto number_of = [&](const Columns& read) {
    const auto [number, is_new] = numbers.try_emplace(read, readings_.size());
    if (is_new) readings_.push_back(read);
    shares_of_tiles_.resize(readings_.size());
    return number->second;
  };
  const double queries = std::ranges::fold_left(samples | std::views::transform(&Sample::weight), 0.0, std::plus());
  for (const Sample& sample : samples) {
    const auto scope = std::ranges::min_element(sample.scan.filters, {}, &sql::ScanNeed::Filter::share);
    Columns read;
    Columns of_tile;
    for (const catalog::ColumnId id : sample.scan.columns) {
      const size_t place = std::ranges::find(ids_, id) - ids_.begin();
      if (place == ids_.size() && place < read.size()) {
        ids_.push_back(id);
        bytes_.push_back(bytes_of(id));
      }
      if (place == ids_.size()) continue;
      read.set(place);
      of_tile[place] = scope == sample.scan.filters.end() || scope->attribute.column_id() != id;
    }
    const size_t tile = number_of(of_tile);
    shares_of_tiles_[tile] += sample.weight / queries;
    readings_of_samples_.push_back(read.count() == sample.scan.columns.size() ? std::optional(number_of(read))
                                                                              : std::nullopt);
  }
}

CopyColumns::Columns CopyColumns::BitsOf(const std::set<catalog::ColumnId>& columns) const {
  Columns bits;
  for (const auto& [place, id] : std::views::enumerate(ids_)) bits[place] = columns.contains(id);
  return bits;
}

double CopyColumns::BytesOf(const Columns& columns) const {
  double sum = 0;
  for (const auto& [place, bytes] : std::views::enumerate(bytes_)) sum += columns[place] ? bytes : 0;
  return sum;
}

std::vector<bool> CopyColumns::AreAmong(const std::set<catalog::ColumnId>& columns) const {
  const Columns lacking = ~BitsOf(columns);
  const auto is_among = [&](std::optional<size_t> reading) {
    return reading && (readings_[*reading] & lacking).none();
  };
  return {std::from_range, readings_of_samples_ | std::views::transform(is_among)};
}

std::set<catalog::ColumnId> CopyColumns::Best(std::set<catalog::ColumnId> keys, std::span<const double> gains,
                                              double price, double room) const {
  struct Reading {
    Columns columns;
    double gain = 0;
  };
  std::vector<Reading> unserved;
  unserved.reserve(readings_.size());
  const auto served = static_cast<double>(std::ranges::count_if(gains, [](double gain) { return gain > 0; }));
  const double trust = served / (served + kSamplesOfHope);
  const double hope = (1 - trust) * std::ranges::fold_left(gains, 0.0, std::plus());
  for (const auto& [columns, share] : std::views::zip(readings_, shares_of_tiles_))
    unserved.emplace_back(columns, hope * share);
  for (const auto& [reading, gain] : std::views::zip(readings_of_samples_, gains)) {
    if (reading) unserved[*reading].gain += trust * gain;
  }
  std::ranges::sort(unserved, std::greater(), &Reading::gain);
  room -= BytesOf(BitsOf(keys));
  for (Columns chosen = BitsOf(keys);;) {
    std::erase_if(unserved, [&](const Reading& each) { return each.gain <= 0 || (each.columns & ~chosen).none(); });
    struct {
      double worth = 0;
      Columns columns;
      double growth = 0;
    } best{price, chosen};
    for (const Reading& next : unserved | std::views::take(kTriesOfStep)) {
      const Columns more = chosen | next.columns;
      const double growth = BytesOf(more & ~chosen);
      double gain = 0;
      for (const Reading& each : unserved) gain += (each.columns & ~more).none() ? each.gain : 0;
      if (growth <= room && gain / growth > best.worth) best = {gain / growth, more, growth};
    }
    if (best.columns == chosen) {
      const auto is_chosen = [&](const auto& entry) { return chosen[get<0>(entry)]; };
      keys.insert_range(std::views::enumerate(ids_) | std::views::filter(is_chosen) | std::views::values);
      return keys;
    }
    chosen = best.columns;
    room -= best.growth;
  }
}

}  // namespace varve::coordinator
