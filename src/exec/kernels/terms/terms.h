#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "exec/kernels/batches/value_ids.h"
#include "exec/kernels/joins/join_side.h"
#include "exec/kernels/terms/term.h"
#include "sql/kernels/pipeline.h"

namespace varve::exec::kernels {

// By relation. The driving table has none.
using JoinSides = std::vector<std::shared_ptr<const JoinSide>>;

// Where terms get their columns: the current unit of one relation, and the sides that it is joined to.
struct Scan {
  const columns::Column& ColumnAt(sql::kernels::Slot slot) const {
    return slot.relation == relation ? column(slot.column) : sides[slot.relation]->table().column(slot.column);
  }
  // Whether a relation's key is made of stored columns of this one.
  bool HasOwnKey(uint32_t joined) const;
  // The row of a joined table for each row of this unit, or else its number of rows. Empty unless its key is hashed,
  // and such look-ups, with `wanted` more, have repaid making that.
  std::optional<columns::Column> PartnersOf(uint32_t joined, size_t wanted) const;
  // If a relation's key is a column of this unit with a dictionary, and `wanted` rows repay it. Else null.
  std::shared_ptr<const EntryRows> EntryRowsOf(uint32_t joined, size_t wanted) const;

  duckdb::ClientContext& context;
  const sql::kernels::Pipeline& pipeline;
  const JoinSides& sides;
  uint32_t relation = 0;
  std::function<const columns::Column&(uint32_t)> column;
  uint32_t rows = 0;
  uint64_t unit = 1;                    // Counts up.
  const IndexedTable* table = nullptr;  // If the unit is a whole joined table.
  const UnitOrigin* origin = nullptr;   // If it is a row group.
};

class Partners;

// The terms of one scan on one thread, with one for all equal expressions.
class Terms {
 public:
  // Without `memoizes`, no term remembers results from earlier batches.
  explicit Terms(const Scan& scan, bool memoizes = true);
  ~Terms();

  // `expression` must outlive this object.
  Term& Get(const duckdb::Expression& expression);
  const duckdb::Expression& Keep(sql::ExpressionPtr expression) { return *kept_.emplace_back(std::move(expression)); }
  // Row numbers in the relation, NULL where there is no partner.
  const Integers& RowsOf(uint32_t relation, const Batch& batch);

  const Scan& scan() const { return scan_; }
  bool memoizes() const { return memoizes_; }

 private:
  const Scan& scan_;
  const bool memoizes_;
  std::vector<sql::ExpressionPtr> kept_;
  std::vector<std::pair<const duckdb::Expression*, std::unique_ptr<Term>>> terms_;
  absl::flat_hash_map<const duckdb::Expression*, Term*> by_address_;
  std::vector<std::unique_ptr<Partners>> partners_;
};

}  // namespace varve::exec::kernels
