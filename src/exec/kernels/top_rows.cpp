#include "exec/kernels/top_rows.h"

#include <absl/container/flat_hash_set.h>
#include <hwy/contrib/sort/vqsort.h>
#include <duckdb/function/create_sort_key.hpp>

#include <numeric>
#include <ranges>

#include "embedded/instance.h"
#include "exec/kernels/groups/shortlist.h"

namespace varve::exec::kernels {
namespace {

using duckdb::DataChunk;
using sql::kernels::Slot;

// With fewer rows left in a unit, taking its zones one by one costs more than it saves.
constexpr size_t kFewestRowsByZone = 4 * kBatchRows;
constexpr size_t kFewestPruned = 256;
constexpr size_t kZoneWords = columns::kZoneRows / 64;

// A row is dropped by its unit, its zone or its rank, which follow from the first key, or else by all its keys. Only
// then are its other columns read.
class TopRows : public Tally {
 public:
  TopRows(const TallySetup& setup, std::unique_ptr<Cursor> cursor)
      : setup_(setup), first_(setup.pipeline.orders[0]), wanted_(setup.pipeline.top_rows), cursor_(std::move(cursor)) {
    duckdb::vector<duckdb::LogicalType> types;
    for (const duckdb::BoundOrderByNode& order : setup.pipeline.orders) {
      types.push_back(order.expression->return_type);
      modifiers_.emplace_back(order.type, order.null_order);
    }
    keys_.InitializeEmpty(types);
    shown_.InitializeEmpty(setup.pipeline.types());
    rows_ = NewRows();
  }

  void Add(columns::UnitSource& units) override {
    embedded::IntoDuckDb([&] {
      const auto is_wanted = std::bind_front(&TopRows::MayReachBar, this);
      for (std::optional<columns::Unit> unit; cursor_->Start(unit = units.Next(), is_wanted);) {
        NoteUnit({unit->file.id(), unit->row_group});
        AddUnit();
      }
    });
  }

  void Absorb(std::unique_ptr<Tally> other) override {
    embedded::IntoDuckDb([&] {
      auto& absorbed = static_cast<TopRows&>(*other);
      has_repeats_ |= absorbed.has_repeats_;
      for (const UnitId& unit : absorbed.units_) NoteUnit(unit);
      rows_->Append(*absorbed.rows_, true);
      places_.append_range(absorbed.places_ | std::views::as_rvalue);
      Prune();
    });
  }

  Hold hold() const override { return Hold::kBriefly; }

  std::string Finish(bool) override {
    return embedded::IntoDuckDb([&] {
      Prune();
      Output output = setup_.NewOutput();
      for (size_t first = 0; first < places_.size(); first += kBatchRows) {
        const size_t count = std::min(kBatchRows, places_.size() - first);
        shown_.Slice(*rows_, duckdb::SelectionVector(first, count), count);
        output.Append(shown_);
      }
      return output.Finish();
    });
  }

 private:
  using UnitId = std::pair<uint64_t, uint32_t>;

  struct Place {
    std::string key;  // Its bytes have the rows' order.
    int64_t rank = 0;
  };

  std::unique_ptr<DataChunk> NewRows() const {
    auto rows = std::make_unique<DataChunk>();
    rows->Initialize(duckdb::Allocator::DefaultAllocator(), setup_.pipeline.types(), kFewestPruned);
    return rows;
  }

  void NoteUnit(UnitId unit) { has_repeats_ |= !units_.insert(unit).second; }

  bool descends() const { return first_.type == duckdb::OrderType::DESCENDING; }
  bool has_nulls_first() const { return first_.null_order == duckdb::OrderByNullType::NULLS_FIRST; }

  bool IsOrderedByColumn() const {
    return sql::kernels::IsSlot(*first_.expression) && Slot::Of(*first_.expression).relation == 0;
  }

  bool MayReachBar(const columns::ColumnSource& source) const {
    if (!IsOrderedByColumn()) return true;
    const auto bounds = source.Bounds(Slot::Of(*first_.expression).column);
    return !bounds || (descends() ? bounds->second : ~bounds->first) >= setup_.bar;
  }

  // The best zones go first, so that rows which came in the order of their key do not each beat the last.
  void AddUnit() {
    Selector& selector = cursor_->selector();
    const Selector::Consume add = std::bind_front(&TopRows::AddBatch, this);
    if (!IsOrderedByColumn() || selector.CountCandidates() < kFewestRowsByZone) return selector.Finish(add);
    const columns::Column& column = cursor_->terms().scan().ColumnAt(Slot::Of(*first_.expression));
    if (column.zones.empty()) return selector.Finish(add);
    zones_.clear();
    for (const auto [number, zone] : std::views::enumerate(column.zones)) {
      int64_t best = descends() ? column.ValueOf(zone.max_code) : ~column.ValueOf(zone.min_code);
      if (zone.min_code > zone.max_code) best = INT64_MIN;
      if (zone.nulls != 0 && has_nulls_first()) best = INT64_MAX;
      if (best >= setup_.bar) zones_.emplace_back(best, number);
    }
    std::ranges::sort(zones_, std::greater());
    for (const auto [best, number] : zones_) {
      if (best >= setup_.bar) selector.RunWords(number * kZoneWords, (number + 1) * kZoneWords, add);
    }
  }

  void RaiseBar(int64_t rank) const {
    for (int64_t known = setup_.bar; known < rank && !setup_.bar.compare_exchange_weak(known, rank);) continue;
  }

  void AddBatch(const Batch& batch) {
    int64_t* ranks = ranks_.get();
    Term& key = cursor_->terms().Get(*first_.expression);
    const duckdb::LogicalType& type = first_.expression->return_type;
    const Integers* narrow = key.AsIntegers(batch);
    const Integers values = narrow != nullptr && NeedNoSqueezing(*narrow, type)
                                ? *narrow
                                : Squeeze(key.AsVector(batch), batch.size, squeezed_);
    RankValues(values, type, descends(), has_nulls_first(), batch.size, ranks);
    if (simd::FindBounds(ranks, batch.size).max < setup_.bar) return;
    int64_t* positions = positions_.get();
    const auto list_reaching = [&] {
      simd::Apply(simd::Operation::kAtMost, scratch_.Fill(setup_.bar, batch.size), ranks, batch.size, scratch_.get());
      return simd::ListFlags(scratch_.get(), 1, batch.size, positions);
    };
    size_t count = list_reaching();
    if (count > wanted_) {
      simd::LookUp(ranks, kBatchRows, positions, count, scratch_.get());
      hwy::VQSelect(scratch_.get(), count, wanted_ - 1, hwy::SortDescending());
      RaiseBar(scratch_.get()[wanted_ - 1]);
      count = list_reaching();
    }
    if (count != 0) count = AddPlaces(batch, count);
    if (count == 0) return;
    chosen_.Take(batch, positions, count);
    for (auto [vector, output] : std::views::zip(shown_.data, setup_.pipeline.outputs)) {
      vector.Reference(terms_.Get(*output).AsVector(chosen_));
    }
    shown_.SetCardinality(count);
    rows_->Append(shown_, true);
    if (places_.size() >= std::max(2 * wanted_, kFewestPruned)) Prune();
  }

  // For those of `positions_` that come before the last place. It keeps only them, and gives their number.
  size_t AddPlaces(const Batch& batch, size_t count) {
    int64_t* positions = positions_.get();
    chosen_.Take(batch, positions, count);
    for (auto [vector, order] : std::views::zip(keys_.data, setup_.pipeline.orders)) {
      vector.Reference(terms_.Get(*order.expression).AsVector(chosen_));
    }
    keys_.SetCardinality(count);
    duckdb::Vector& keys = sort_keys_.Fresh(duckdb::LogicalType::BLOB);
    duckdb::CreateSortKeyHelpers::CreateSortKey(keys_, modifiers_, keys);
    keys.Flatten(count);
    size_t kept = 0;
    for (size_t i = 0; i < count; ++i) {
      const duckdb::string_t& blob = duckdb::FlatVector::GetData<duckdb::string_t>(keys)[i];
      const std::string_view key(blob.GetData(), blob.GetSize());
      if (last_key_ && key >= *last_key_) continue;
      places_.emplace_back(std::string(key), ranks_.get()[positions[i]]);
      positions[kept++] = positions[i];
    }
    return kept;
  }

  void Prune() {
    if (places_.size() <= wanted_) return;
    std::vector<duckdb::sel_t> order(places_.size());
    std::ranges::iota(order, 0);
    std::ranges::nth_element(order, order.begin() + static_cast<ptrdiff_t>(wanted_) - 1, {},
                             [&](size_t row) -> const std::string& { return places_[row].key; });
    std::vector<Place> places;
    for (const size_t row : std::span(order).first(wanted_)) places.push_back(std::move(places_[row]));
    places_ = std::move(places);
    last_key_ = places_.back().key;
    if (!has_repeats_) RaiseBar(places_.back().rank);
    duckdb::SelectionVector kept(order.data());
    const std::unique_ptr<DataChunk> all = std::exchange(rows_, NewRows());
    rows_->Append(*all, true, &kept, wanted_);
  }

  const TallySetup& setup_;
  const duckdb::BoundOrderByNode& first_;
  const size_t wanted_;
  const std::unique_ptr<Cursor> cursor_;
  Terms terms_{cursor_->terms().scan(), false};  // For the chosen rows.
  duckdb::vector<duckdb::OrderModifiers> modifiers_;

  std::unique_ptr<DataChunk> rows_;
  std::vector<Place> places_;  // Of those.
  std::optional<std::string> last_key_;
  absl::flat_hash_set<UnitId> units_;
  // A unit may return to a worker that still holds it. That batch will be refused, but the bar would outlive it.
  bool has_repeats_ = false;

  std::vector<std::pair<int64_t, size_t>> zones_;
  Batch chosen_;
  DataChunk keys_, shown_;
  VectorRoom sort_keys_;
  IntegerRoom squeezed_;
  Buffer ranks_, positions_, scratch_;
};

}  // namespace

std::unique_ptr<Tally> NewTopRows(const TallySetup& setup, std::unique_ptr<Cursor> cursor) {
  return std::make_unique<TopRows>(setup, std::move(cursor));
}

}  // namespace varve::exec::kernels
