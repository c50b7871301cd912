#include "coordinator/choice/row_sample.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <ranges>

#include "base/hash.h"

namespace varve::coordinator {
namespace {

constexpr size_t kMostKnownCombinations = 100'000;

// How many classes the sample has in all, and with one, two and three rows.
struct Frequencies {
  double all = 0;
  std::array<double, 3> with{};
};

// Counts only the classes whose hash lies in a range that leaves few enough for the processor's cache, and scales up.
Frequencies FrequenciesOf(std::span<const uint32_t> hashes) {
  constexpr uint32_t kSlots = 1 << 16;
  struct Slot {
    uint32_t hash = 0;
    uint32_t rows = 0;
  };
  std::vector<Slot> slots;
  for (uint32_t scale = 1;;) {
    slots.assign(kSlots, {});
    size_t classes = 0;
    size_t rows = 0;
    for (const uint32_t most = UINT32_MAX / scale; rows < hashes.size() && classes < kSlots / 2; ++rows) {
      const uint32_t hash = hashes[rows];
      if (hash > most) continue;
      uint32_t place = hash % kSlots;
      while (slots[place].rows != 0 && slots[place].hash != hash) place = (place + 1) % kSlots;
      slots[place].hash = hash;
      classes += slots[place].rows++ == 0 ? 1 : 0;
    }
    if (rows < hashes.size()) {
      scale *= static_cast<uint32_t>(hashes.size() / rows) + 1;
      continue;
    }
    std::array<uint32_t, 5> by_rows{};
    for (const Slot& slot : slots) ++by_rows[std::min(slot.rows, 4U)];
    const double factor = scale;
    return {factor * static_cast<double>(classes), {factor * by_rows[1], factor * by_rows[2], factor * by_rows[3]}};
  }
}

// The classes that `more` times the sample's rows would add. This is Fisher's model, in which the classes' rates have a
// gamma distribution, fitted to the three lowest frequencies.
double UnseenClasses(const Frequencies& seen, double more) {
  const auto [once, twice, thrice] = seen.with;
  if (twice == 0) return once * more;
  if (once == 0) return 0;
  const double first_ratio = 2 * twice / once;
  const double spread = std::clamp((3 * thrice / twice) - first_ratio, 1e-3, 1.0);
  const double shape = (first_ratio / spread) - 1;
  const double growth = std::log1p(spread * more);
  return once / spread * (std::abs(shape) < 1e-9 ? growth : -std::expm1(-shape * growth) / shape);
}

}  // namespace

RowSample::Classes RowSample::Numbered(std::span<const int64_t> codes) {
  Classes classes;
  classes.of_rows.reserve(codes.size());
  absl::flat_hash_map<int64_t, uint32_t> numbers;
  for (const int64_t code : codes) {
    const auto [number, is_new] = numbers.try_emplace(code, classes.codes.size());
    if (is_new) classes.codes.push_back(code);
    classes.of_rows.push_back(number->second);
  }
  return classes;
}

RowSample::Key RowSample::Add(std::span<const int64_t> codes) {
  keys_.push_back(Numbered(codes));
  return keys_.size() - 1;
}

RowSample::Key RowSample::AddCoarser(Key fine, std::span<const int64_t> codes) {
  Classes coarse = Numbered(codes);
  const std::vector<uint32_t> of_classes = std::exchange(coarse.of_rows, keys_[fine].of_rows);
  for (uint32_t& number : coarse.of_rows) number = of_classes[number];
  keys_.push_back(std::move(coarse));
  return keys_.size() - 1;
}

void RowSample::Limit(Key key, double classes) {
  keys_[key].most = std::min(keys_[key].most, std::max(classes, static_cast<double>(keys_[key].codes.size())));
  for (Classes& each : keys_) each.cells_with.clear();
  cells_.clear();
}

double RowSample::Cells(const std::vector<Key>& keys) {
  if (keys.empty()) return 1;
  if (const auto known = cells_.find(keys); known != cells_.end()) return known->second;
  std::vector<uint32_t> hashes(rows_);
  for (const Key key : keys) {
    const auto factor = static_cast<uint32_t>(MixBits(key + 1) | 1);
    const uint32_t* numbers = keys_[key].of_rows.data();
    for (size_t row = 0; row < hashes.size(); ++row) hashes[row] += numbers[row] * factor;
  }
  for (uint32_t& hash : hashes) {
    hash = (hash ^ (hash >> 16)) * 0x21f0aaadU;
    hash ^= hash >> 15;
  }
  const Frequencies seen = FrequenciesOf(hashes);
  double cells = std::clamp(seen.all + UnseenClasses(seen, (1 / chance_) - 1), 1.0, rows_of_lot());
  double product = 1;
  for (const Key key : keys) product *= keys.size() > 1 ? CellsOfPair(key, key) : std::max(1.0, keys_[key].most);
  cells = std::min(cells, product);
  if (cells_.size() >= kMostKnownCombinations) cells_.clear();
  return cells_[keys] = cells;
}

double RowSample::CellsOfPair(Key one, Key other) {
  if (one > other) std::swap(one, other);
  keys_[other].cells_with.resize(other + 1);
  double& cells = keys_[other].cells_with[one];
  if (cells == 0) cells = Cells(one == other ? std::vector{one} : std::vector{one, other});
  return cells;
}

double RowSample::GuessCells(std::vector<Key> keys) {
  std::ranges::sort(keys, std::greater(), [&](Key key) { return CellsOfPair(key, key); });
  double cells = 1;
  for (const auto [place, key] : std::views::enumerate(keys)) {
    // Each key is taken to depend only on that earlier one which leaves it the fewest classes.
    double growth = CellsOfPair(key, key);
    for (const Key earlier : keys | std::views::take(place))
      growth = std::min(growth, CellsOfPair(earlier, key) / CellsOfPair(earlier, earlier));
    cells *= std::max(growth, 1.0);
  }
  return 1 / ((1 / cells) + (1 / rows_of_lot()));
}

bool RowSample::Determines(Key key, Key other) const {
  std::vector<uint32_t> found(keys_[key].codes.size(), UINT32_MAX);
  for (const auto [number, other_number] : std::views::zip(keys_[key].of_rows, keys_[other].of_rows)) {
    const uint32_t earlier = std::exchange(found[number], other_number);
    if (earlier != UINT32_MAX && earlier != other_number) return false;
  }
  return true;
}

double RowSample::ShareAgreeing(Key key, Key other) const {
  std::vector<uint32_t> found(keys_[key].codes.size(), UINT32_MAX);
  double pairs = 1;
  double agreeing = 1;
  for (const auto [number, other_number] : std::views::zip(keys_[key].of_rows, keys_[other].of_rows)) {
    const uint32_t earlier = std::exchange(found[number], other_number);
    pairs += earlier != UINT32_MAX ? 1 : 0;
    agreeing += earlier == other_number ? 1 : 0;
  }
  return agreeing / pairs;
}

}  // namespace varve::coordinator
