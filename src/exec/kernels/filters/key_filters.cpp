#include "exec/kernels/filters/key_filters.h"

#include <bitset>
#include <map>
#include <mutex>

#include "base/hash.h"

namespace varve::exec::kernels {
namespace {

using catalog::Match;
using columns::Column;
using columns::KeyMap;
using sql::kernels::Relation;
using sql::kernels::Slot;
using sql::kernels::Step;

constexpr double kMostPassingShare = 0.6;
// Each file's note in the cache has a copy.
constexpr uint64_t kMostMapBytes = 8 << 20;
constexpr size_t kSampledRows = 2048;

// Neighbouring values of an attribute share a bucket if there are too many. NULLs have the last.
class Bucketing {
 public:
  explicit Bucketing(const Column& column)
      : column_(column), codes_per_bucket_(column.max_code / (KeyMap::kMostBuckets - 1) + 1) {}

  uint32_t buckets() const { return column_.max_code / codes_per_bucket_ + (column_.nulls != 0 ? 2 : 1); }
  uint8_t Of(uint32_t row) const {
    return column_.IsValid(row) ? column_.StoredCode(row) / codes_per_bucket_ : buckets() - 1;
  }

 private:
  const Column& column_;
  const uint64_t codes_per_bucket_;
};

struct RowBuckets {
  size_t bytes() const { return of.size(); }
  std::vector<uint8_t> of;
};

struct KeptMap {
  size_t bytes() const { return map->bytes().size(); }
  columns::KeyMapPtr map;
};

class JoinFilter : public columns::KeyFilter {
 public:
  JoinFilter(uint32_t position, uint32_t join, const sql::kernels::Pipeline& pipeline, const JoinSide& side, Kept& kept,
             const Cancellation& cancel)
      : KeyFilter(position, join), relation_(pipeline.relations[join]), side_(side), kept_(kept), cancel_(cancel) {
    for (const sql::ExpressionPtr& result :
         std::array{std::span(pipeline.outputs), std::span(pipeline.aggregates)} | std::views::join) {
      for (const Slot slot : sql::kernels::SlotsOf(*result)) {
        if (slot.relation == join || slot == Slot{0, position}) key_is_read = true;
      }
    }
    if (relation_.scan == nullptr) return;
    const IndexedTable& table = side.table();
    if ((table.index->counts_up() ? table.rows : KeyMap::BytesFor(keys())) > kMostMapBytes) return;
    for (const Step& step : relation_.steps) {
      if (step.filter) Consider(*step.filter);
      if (step.kind != Step::Kind::kMatch) continue;
      for (const sql::ExpressionPtr& key : pipeline.relations[step.relation].probe_keys) Consider(*key);
    }
  }

  const columns::Verdicts& Judge(const KeyMap& map) const override {
    const std::lock_guard lock(mutex_);
    const auto known = verdicts_.find(map.id());
    return known != verdicts_.end() ? known->second : verdicts_[map.id()] = Count(map);
  }

  columns::KeyMapPtr MakeMap() const override {
    const auto made = Keep(fmt::format("map by {}", attribute->id), [&] {
      const Bucketing bucketing(side_.table().column(attribute_column_));
      const std::optional<RowMask>& present = side_.table().index->present();
      std::vector<uint8_t> buckets(keys().rows);
      for (uint32_t row = 0; row < buckets.size(); ++row) {
        buckets[row] = !present || present->Has(row) ? bucketing.Of(row) : KeyMap::kUnknown;
      }
      return KeptMap{KeyMap::Of(attribute->id, keys(), buckets)};
    });
    return made ? made->map : nullptr;
  }

 private:
  const Column& keys() const { return side_.table().column(relation_.key_columns[0]); }

  // Null if there is no room for it.
  template <typename Make>
  std::shared_ptr<const std::invoke_result_t<Make>> Keep(const std::string& what, const Make& make) const {
    const std::string& table = side_.table().name;
    return IfRoom(
        [&] { return table.empty() ? kept_.Counted(make()) : kept_.Get(what + " of " + table, cancel_, make); });
  }

  void Consider(const duckdb::Expression& condition) {
    for (const Slot slot : sql::kernels::SlotsOf(condition)) {
      if (slot.relation != join || slot.column == Slot::kMark || slot.column == relation_.key_columns[0]) continue;
      const Column& column = side_.table().column(slot.column);
      if (!column.has_codes()) continue;
      const Bucketing bucketing(column);
      const Attribute candidate{.id = MixBits(relation_.columns[slot.column].id()) | 1,
                                .buckets = bucketing.buckets(),
                                .touched = CountTouched(bucketing)};
      const auto share = [](const Attribute& of) { return static_cast<double>(of.touched) / of.buckets; };
      if (share(candidate) >= (attribute ? share(*attribute) : kMostPassingShare)) continue;
      attribute = candidate;
      attribute_column_ = slot.column;
    }
  }

  uint32_t CountTouched(const Bucketing& bucketing) const {
    const std::vector<uint64_t>& words = side_.passing().mask.words();
    std::bitset<KeyMap::kMostBuckets> touched;
    for (size_t word = 0; word < words.size(); word += side_.passing().count / kSampledRows + 1) {
      for (uint64_t bits = words[word]; bits != 0; bits &= bits - 1)
        touched[bucketing.Of(word * 64 + std::countr_zero(bits))] = true;
    }
    return touched.count();
  }

  columns::Verdicts Count(const KeyMap& map) const {
    columns::Verdicts verdicts;
    const auto buckets =
        Keep(fmt::format("buckets in {}", map.id()), [&] { return RowBuckets{map.BucketsOf(keys())}; });
    if (!buckets) {
      verdicts.of.fill(Match::kSome);
      return verdicts;
    }
    std::array<uint64_t, 256> passing{};
    side_.passing().mask.ForEach([&](size_t row) { ++passing[buckets->of[row]]; });
    for (uint8_t bucket = 0; bucket != KeyMap::kNull; ++bucket) {
      if (passing[bucket] == 0) continue;
      verdicts.of[bucket] = side_.is_unique() && map.IsAllOf(bucket, passing[bucket]) ? Match::kAll : Match::kSome;
    }
    return verdicts;
  }

  const Relation& relation_;
  const JoinSide& side_;
  Kept& kept_;
  const Cancellation& cancel_;
  uint32_t attribute_column_ = 0;
  mutable std::mutex mutex_;
  mutable std::map<uint64_t, columns::Verdicts> verdicts_;
};

// The scanned column that is the whole key of a join which keeps few rows.
std::optional<uint32_t> KeyColumnOf(const Relation& relation, const JoinSide& side) {
  if (relation.join == duckdb::JoinType::ANTI || relation.probe_keys.size() != 1 || side.is_empty() ||
      (relation.scan != nullptr && side.passing_share() > kMostPassingShare)) {
    return std::nullopt;
  }
  // A side that was computed as bits has no column of keys.
  if (relation.scan == nullptr && !side.table().columns[relation.key_columns[0]]) return std::nullopt;
  const duckdb::Expression& probe = *relation.probe_keys[0];
  if (!sql::kernels::IsSlot(probe) || Slot::Of(probe).relation != 0) return std::nullopt;
  const duckdb::LogicalType& key = relation.types[relation.key_columns[0]];
  const bool has_integers = sql::kernels::IsNarrowInteger(probe.return_type) && sql::kernels::IsNarrowInteger(key);
  const bool has_text = key == duckdb::LogicalType::VARCHAR && probe.return_type == key;
  return has_integers || has_text ? std::optional(Slot::Of(probe).column) : std::nullopt;
}

}  // namespace

KeyFilters KeyFiltersOf(const sql::kernels::Pipeline& pipeline, const JoinSides& sides, Kept& kept,
                        const Cancellation& cancel) {
  std::map<uint32_t, uint32_t> joins;
  for (const Step& step : pipeline.relations[0].steps) {
    if (step.kind != Step::Kind::kMatch) continue;
    const std::optional<uint32_t> column = KeyColumnOf(pipeline.relations[step.relation], *sides[step.relation]);
    if (!column) continue;
    uint32_t& join = joins.try_emplace(*column, step.relation).first->second;
    if (sides[step.relation]->passing().count < sides[join]->passing().count) join = step.relation;
  }
  KeyFilters filters;
  for (const auto [column, join] : joins) {
    filters.push_back(std::make_unique<JoinFilter>(column, join, pipeline, *sides[join], kept, cancel));
  }
  return filters;
}

}  // namespace varve::exec::kernels
