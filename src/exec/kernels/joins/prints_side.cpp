#include "exec/kernels/joins/prints_side.h"

namespace varve::exec::kernels {

PrintsSideMaker::PrintsSideMaker(const sql::kernels::Relation& relation, uint64_t expected_keys)
    : relation_(relation), prints_(relation.types[relation.key_columns[0]], expected_keys) {}

void PrintsSideMaker::Add(duckdb::DataChunk& rows) {
  for (size_t first = 0; first < rows.size(); first += kBatchRows) {
    has_keys_ = true;
    const size_t count = std::min(kBatchRows, rows.size() - first);
    duckdb::Vector keys(rows.data[relation_.key_columns[0]], first, first + count);
    if (!sql::kernels::IsNarrowInteger(keys.GetType())) {
      prints_.Add({.vector = &keys}, count);
      continue;
    }
    const Integers integers = ToIntegers(keys, count, room_).value();
    prints_.Add({.integers = &integers}, count);
    const IntegerBits known = range_.value_or(IntegerBits{integers.min, integers.max});
    range_ = {std::min(known.low, integers.min), std::max(known.high, integers.max)};
  }
}

std::shared_ptr<const JoinSide> PrintsSideMaker::Finish() && {
  return std::make_shared<JoinSide>(relation_, std::move(prints_), has_keys_, range_);
}

}  // namespace varve::exec::kernels
