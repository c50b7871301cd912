#include "exec/kernels/joins/kept_versions.h"

#include <gtest/gtest.h>

namespace varve::exec::kernels {
namespace {

using Names = std::vector<std::string>;

TEST(KeptVersionsTest, AVersionGoesOnceOnlyOthersOfItsTableAreUsed) {
  KeptVersions versions;
  const Instant start = Now();
  versions.NotePart(1, "old", "index", start);
  versions.NotePart(2, "idle", "column", start);
  EXPECT_EQ(versions.NoteUse(1, "old", start + 5min), Names());
  EXPECT_EQ(versions.NoteUse(1, "new", start + 5min + 1s), Names());
  EXPECT_EQ(versions.NoteUse(1, "new", start + 6min), Names{"index"});
  EXPECT_EQ(versions.NoteUse(1, "new", start + 7min), Names());
  EXPECT_EQ(versions.NoteUse(2, "idle", start + 7min), Names());
  versions.NotePart(0, "listed", "index", start);
  EXPECT_EQ(versions.NoteUse(0, "of another table", start + 7min), Names());
}

}  // namespace
}  // namespace varve::exec::kernels
