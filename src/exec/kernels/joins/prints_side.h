#pragma once

#include <duckdb/common/types/data_chunk.hpp>

#include <memory>

#include "exec/kernels/joins/join_side.h"

namespace varve::exec::kernels {

// Makes the side of a key filter without indexing its keys, which every worker would otherwise do for all of them.
class PrintsSideMaker {
 public:
  // A few keys are sooner compared one by one.
  static bool Suits(const sql::kernels::Relation& relation, uint64_t keys) {
    constexpr uint64_t kFewestKeys = 16;
    return relation.is_key_filter && keys >= kFewestKeys;
  }

  PrintsSideMaker(const sql::kernels::Relation& relation, uint64_t expected_keys);

  // `rows` has the relation's columns.
  void Add(duckdb::DataChunk& rows);
  std::shared_ptr<const JoinSide> Finish() &&;

 private:
  const sql::kernels::Relation& relation_;
  KeyPrints prints_;
  bool has_keys_ = false;
  std::optional<IntegerBits> range_;
  IntegerRoom room_;
};

}  // namespace varve::exec::kernels
