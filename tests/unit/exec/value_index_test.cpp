#include "exec/kernels/joins/value_index.h"

#include <gtest/gtest.h>

namespace varve::exec::kernels {
namespace {

TEST(ValueIndexTest, SuitsOnlyAColumnThatStoresCodes) {
  columns::Column column;
  column.rows = 100'000;
  EXPECT_FALSE(ValueIndex::Suits(column, {0, 0}));
  column.width = 1;
  column.max_code = 1;
  EXPECT_TRUE(ValueIndex::Suits(column, {0, 0}));
}

}  // namespace
}  // namespace varve::exec::kernels
