#include "sql/reuse/table_reads.h"

#include <gtest/gtest.h>

#include "support/local_catalog.h"
#include "support/table_writes.h"

namespace varve::sql {
namespace {

TEST(TableReadsTest, WhatHoldsOfAnEarlierCopySaysNothingOfLaterReads) {
  varve::testing::LocalCatalog db;
  catalog::pb::Write creation;
  varve::testing::AddCreateTable(creation, "t");
  db.Commit(creation);
  const bool exact_bounds = false;
  RecordingSnapshot snapshot(db.Pin(), /*as_of=*/false, exact_bounds);
  const auto table = snapshot.FindTable({.name = "t"}, snapshot.now());
  const TableReads announced = snapshot.reads().value();

  catalog::pb::Write load;
  varve::testing::AddFile(load, "t", table->definition().id, db.NewFileId());
  db.Commit(load);
  EXPECT_TRUE(announced.HoldAt(*db.Pin()));
  EXPECT_TRUE(table->Prune({}).empty());
  EXPECT_FALSE(snapshot.reads().value().HoldAt(*db.Pin()));
}

}  // namespace
}  // namespace varve::sql
