#pragma once

#include <functional>
#include <memory>

#include "columns/column_source.h"
#include "scan/excluded_rows.h"
#include "scan/masks.h"
#include "scan/unit_plan.h"

// What is special about a unit that is a piece of a sorted copy.
namespace varve::scan {

// Makes the piece's ranges the plan's candidates, and their zones its rows.
void NarrowToPiece(const columns::Unit& unit, UnitPlan& plan);

// Hides the rows of a copy that the scan's version lacks, or gets elsewhere. For one thread.
class CopyExclusion {
 public:
  // Gives a source of just that BIGINT column.
  using OpenColumn = std::function<std::unique_ptr<columns::ColumnSource>(catalog::ColumnId)>;

  CopyExclusion(OpenColumn open, cache::DiskCache& cache, Masks& masks, std::shared_ptr<cache::ReadContext> reads)
      : open_(std::move(open)), cache_(cache), masks_(masks), reads_(std::move(reads)) {}

  void Apply(const columns::Unit& unit, const UnitPlan& plan, ExcludedRows& excluded);

 private:
  // Of the whole row group.
  const columns::Column& SourcesOf(const columns::Unit& unit);
  void ExcludeDropped(const columns::Unit& unit, columns::RowRange rows, ExcludedRows& excluded);
  // Of the whole row group, as ascending uint32_t.
  cache::Chunk MaskedRows(const columns::Unit& unit);
  std::vector<uint32_t> FindMaskedRows(const columns::Unit& unit);

  const OpenColumn open_;
  cache::DiskCache& cache_;
  Masks& masks_;
  const std::shared_ptr<cache::ReadContext> reads_;
  std::unique_ptr<columns::ColumnSource> sources_;
};

}  // namespace varve::scan
