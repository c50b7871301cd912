#include "coordinator/write/copy_spool.h"

#include <gtest/gtest.h>

#include "coordinator/write/bundle.h"

namespace varve::coordinator {
namespace {

std::unique_ptr<CopySpool> Spool(std::string stream, size_t message_bytes) {
  const pgwire::CopySource source = [&]() -> std::optional<std::string> {
    if (stream.empty()) return std::nullopt;
    std::string message = stream.substr(0, message_bytes);
    stream.erase(0, message_bytes);
    return message;
  };
  static ScratchPool folders(std::filesystem::temp_directory_path());
  auto spool = std::make_unique<CopySpool>(sql::CopyIn{.format = {.kind = pgtypes::CopyFormat::Kind::kBundle}},
                                           std::map<std::string, std::string>(), folders);
  spool->Fill(source, {}, Cancellation());
  return spool;
}

std::string Entry(std::string_view name, const std::string& bytes) { return BundleHeader(name, bytes.size()) + bytes; }

TEST(CopySpool, SplitsABundleWhereverItsMessagesEnd) {
  const std::string binary("a\0b 7", 5);
  for (const size_t message_bytes : {1, 3, 1000}) {
    const auto spool = Spool(Entry("my sales.csv", binary) + Entry("empty", "") + Entry("../c", "xyz"), message_bytes);
    ASSERT_EQ(spool->files().size(), 3U);
    EXPECT_EQ(spool->files()[0].name, "my sales.csv");
    EXPECT_EQ(ReadFile(spool->files()[0].path), binary);
    EXPECT_EQ(ReadFile(spool->files()[1].path), "");
    EXPECT_EQ(spool->files()[2].path.parent_path(), spool->files()[0].path.parent_path());
  }
}

TEST(CopySpool, TheDigestFollowsContentAlone) {
  EXPECT_EQ(Spool(Entry("a", "12"), 1)->digest(), Spool(Entry("b", "12"), 100)->digest());
  EXPECT_NE(Spool(Entry("a", "12"), 100)->digest(), Spool(Entry("a", "13"), 100)->digest());
  EXPECT_NE(Spool(Entry("a", "12"), 100)->digest(), Spool(Entry("a", "1") + Entry("a", "2"), 100)->digest());
}

TEST(CopySpool, RefusesABrokenBundle) {
  for (const std::string& stream : {std::string(), BundleHeader("a", 5) + "1234", std::string("3 name"),
                                    std::string("x y\0", 4), std::string(10'000, '1')}) {
    EXPECT_THROW(Spool(stream, 100), Error);
  }
}

}  // namespace
}  // namespace varve::coordinator
