#include "catalog/files/scan_entry.h"

#include <google/protobuf/text_format.h>
#include <gtest/gtest.h>

#include <set>
#include <string>

namespace varve::catalog {
namespace {

TEST(ScanEntry, IsWholeOnlyWithTheListedFields) {
  const std::set<std::string, std::less<>> of_whole_files = {
      "id", "row_count", "bytes", "row_groups", "footer_bytes", "birth_version", "footer_checksum", "mask", "change"};
  const google::protobuf::Descriptor& message = *pb::DataFile::descriptor();
  for (int number = 0; number < message.field_count(); ++number) {
    const google::protobuf::FieldDescriptor& field = *message.field(number);
    const char* value = field.message_type() ? "{}" : field.type() == field.TYPE_BYTES ? "'x'" : "1";
    pb::DataFile entry;
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(std::string(field.name()) + ": " + value, &entry));
    EXPECT_EQ(IsWhole(entry), of_whole_files.contains(field.name())) << field.name();
  }
}

}  // namespace
}  // namespace varve::catalog
