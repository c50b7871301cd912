#include "cli/client/statement_splitter.h"

#include <gtest/gtest.h>

namespace varve::cli {
namespace {

TEST(StatementSplitter, ADollarSignWithinANameOpensNoQuote) {
  StatementSplitter splitter;
  splitter.AddLine("SELECT 1 AS a$b$; SELECT $b$;$b$;");
  EXPECT_EQ(splitter.TakeStatement(), "SELECT 1 AS a$b$;");
  EXPECT_EQ(splitter.TakeStatement(), " SELECT $b$;$b$;");
}

}  // namespace
}  // namespace varve::cli
