#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "columns/column_source.h"
#include "columns/loops.h"
#include "scan/column_decoder.h"
#include "scan/column_filter.h"
#include "scan/copy_pieces.h"
#include "scan/excluded_rows.h"
#include "scan/filter_notes.h"
#include "scan/footer_cache.h"
#include "scan/reorderer.h"
#include "scan/unit_plan.h"

namespace varve::scan {

class RegionRows;

// Finds or makes the scan-ready form of each column when it is first wanted, and filters on those forms, the most
// selective column first.
class UnitColumns : public columns::ColumnSource {
 public:
  enum class Convert {
    kAlways,
    // A column that stays in Parquet is left to the caller, and so is its filter.
    kIfKept,
  };

  UnitColumns(duckdb::ClientContext& context, cache::ChunkReader& chunks, FooterCache& footers,
              const ScanRequest& request, Convert convert, Reorderer* reorderer = nullptr);
  ~UnitColumns() override { CountUnread(); }

  uint32_t Start(const columns::Unit& unit) override;
  columns::UnitPart part() const override {
    return {IdOf(plan_.order), plan_.rows.first, plan_.group_rows,
            row_count_ == plan_.group_rows && plan_.candidates.empty()};
  }
  const columns::Column& Get(size_t position) override;
  std::optional<std::pair<int64_t, int64_t>> Bounds(size_t position) const override {
    const FileColumn* source = plan_.columns[position].source;
    if (source == nullptr) return std::nullopt;
    return BoundsWithoutNulls(request_[position], *source, footer_->row_groups[row_group_]);
  }
  std::span<const columns::RowRange> Candidates() const override { return plan_.candidates; }
  bool Settles(uint32_t join) const override;
  std::span<const uint64_t> Excluded() const override { return excluded_.words(); }
  bool Proves(size_t position) const override { return !plan_.columns[position].needs_filter; }
  columns::Rows NextRows() override;
  void NoteFilter(size_t position, double passing_share) override;

  const std::vector<ScanColumn>& request() const { return request_; }
  const ColumnPlan& plan(size_t position) const { return plan_.columns[position]; }
  // Null if the column has no form.
  const columns::Column* Find(size_t position);
  // For a stored column that has no form, once in a unit.
  std::unique_ptr<ColumnDecoder> NewDecoder(size_t position);
  // The positions that have a filter to apply, the most selective first.
  const std::vector<size_t>& filtered() const { return filtered_; }
  void CountTested(size_t position, uint32_t tested, uint32_t passed);

 private:
  struct Slot {
    // For the current unit.
    bool looked_up = false;
    std::optional<columns::Column> column;
    std::optional<cache::Chunk> pages;  // Read in search of the form, and not yet decoded.
    bool filter_started = false;
    // Across units.
    std::unique_ptr<ColumnFilter> filter;
    double rows_tested = 1;
    double rows_passed = 1;
  };

  // `unit` has no mask.
  uint32_t StartStored(const columns::Unit& unit, const LiveRows& live);
  // The one place that decides which rows of the unit are hidden.
  void NoteSearch(size_t position, const columns::Unit& unit);
  void Exclude(const columns::Unit& unit, const LiveRows& live);
  void KeepRegion(const columns::Unit& unit);
  // Where the unit's order has these positions of its row group, as ascending uint32_t.
  cache::Chunk PlacesOf(std::span<const uint32_t> positions);
  // Otherwise a column that is prefetched but seldom needed would stay cold, and be fetched again and again.
  void CountUnread();
  void NoteHeat(size_t position);
  // Finds a column that was put off, and those that are then needed too.
  void TakeUp(size_t position);
  // Empty if the column stays in Parquet.
  std::optional<cache::Chunk> ReadForm(size_t position);
  std::optional<cache::Chunk> ReadInFileOrder(size_t position, const cache::ChunkId& id);
  // False, and the entry is dropped, if it is not a form of this row group.
  bool Accept(size_t position, const cache::ChunkId& id, const FileBytes::FormPart& form, const OrderPtr& order);
  cache::Chunk Encode(size_t position);
  bool TakesNotes() const { return may_be_reordered_ && plan_.group_rows >= kLeastRowsToReorder; }
  // Null if the column has no form.
  ColumnFilter* FilterOf(size_t position);
  // False at the end of the unit.
  bool SkipZones();
  columns::Rows Select(uint32_t first, uint32_t count);

  duckdb::ClientContext& context_;
  cache::ChunkReader& chunks_;
  FooterCache& footers_;
  const std::shared_ptr<cache::ReadContext> reads_;
  std::vector<ScanColumn> request_;
  const Convert convert_;
  const bool is_last_read_;
  const PositionsPtr only_rows_;
  Reorderer* const reorderer_;  // Null unless any order will do.
  FilterNotes notes_;
  std::shared_ptr<RegionRows> region_;

  std::optional<FileBytes> bytes_;
  std::shared_ptr<const Footer> footer_;
  UnitPlan plan_;
  std::optional<OrderedUnit> ordered_;
  ExcludedRows excluded_;
  std::optional<CopyExclusion> copy_exclusion_;
  bool may_be_reordered_ = false;  // Only a unit that stands for its whole row group.
  uint32_t row_group_ = 0;
  uint32_t row_count_ = 0;
  uint32_t next_row_ = 0;
  std::vector<Slot> slots_;
  std::vector<size_t> filtered_;
  std::array<uint32_t, STANDARD_VECTOR_SIZE + columns::kListSlack> offsets_{};
};

}  // namespace varve::scan
