#include <gtest/gtest.h>

#include "meta/bounds.h"
#include "meta/command_queue.h"
#include "meta/log_tail.h"
#include "support/error_code.h"

namespace varve::meta {
namespace {

using testing::CodeOf;

TEST(MetaFormat, DamageAndNewerVersionsAreRefused) {
  pb::Slot slot;
  slot.set_number(7);
  using Decode = std::function<void(std::string_view)>;
  const std::pair<std::string, Decode> objects[] = {{EncodeSlot(slot), DecodeSlot},
                                                    {EncodeManifest({}), DecodeManifest},
                                                    {EncodePart(catalog::Catalog().Save()), DecodePart}};
  for (const auto& [bytes, decode] : objects) {
    EXPECT_EQ(CodeOf([&] { decode(bytes); }), "none");
    for (size_t i = 0; i < bytes.size(); ++i) {
      std::string changed = bytes;
      ++changed[i];
      EXPECT_EQ(CodeOf([&] { decode(changed); }), i == 0 ? sqlstate::kNotSupported : sqlstate::kCorrupt);
      EXPECT_EQ(CodeOf([&] { decode(bytes.substr(0, i)); }), sqlstate::kCorrupt);
    }
  }
}

TEST(MetaFormat, ForeignKeysHaveNoNumber) {
  EXPECT_EQ(KeyNumber(kSlotPrefix, NumberedKey(kSlotPrefix, 12)), 12);
  for (const char* key : {"", "meta/log/12", "meta/log/00000000000000000012.bak", "meta/log/notes"}) {
    EXPECT_EQ(KeyNumber(kSlotPrefix, key), 0);
  }
}

TEST(MetaLogTail, RefusesASlotOfAnotherLog) {
  LogTail tail(8);
  pb::Slot slot;
  slot.set_number(1);
  tail.Append(1, EncodeSlot(slot));
  slot.set_number(2);
  slot.set_previous_hash(tail.head_hash() + 1);
  EXPECT_EQ(CodeOf([&] { tail.Append(2, EncodeSlot(slot)); }), sqlstate::kCorrupt);
  EXPECT_EQ(tail.head(), 1);
}

TEST(MetaCommandQueue, DropsCommandsThatAreLoggedTooNewOrTooMany) {
  CommandQueue queue;
  const auto takes = [&](uint64_t id, const std::string& command_bytes = "") {
    pb::Submission submission;
    submission.set_id(id);
    submission.set_command(command_bytes);
    queue.Add(Instant(), submission);
    return queue.Contains(id);
  };
  queue.MarkLogged(1);
  EXPECT_FALSE(takes(1));
  EXPECT_FALSE(takes(2, "\xf8\x07\x01"));  // Field 127.
  EXPECT_FALSE(takes(2, "\xff"));
  for (uint64_t i = 0; i < kMaxWaitingCommands; ++i) ASSERT_TRUE(takes(10 + i));
  EXPECT_FALSE(takes(3));
}

}  // namespace
}  // namespace varve::meta
