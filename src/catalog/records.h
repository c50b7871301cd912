#pragma once

#include <google/protobuf/message_lite.h>

#include <string>
#include <string_view>

namespace varve::catalog {

// A checkpoint is a format byte, messages that each follow their length, and a checksum of all that.
class RecordWriter {
 public:
  RecordWriter();
  void Write(const google::protobuf::MessageLite& record);
  std::string Finish() &&;

 private:
  std::string bytes_;
};

// Throws XX001 for damaged bytes and 0A000 for a newer format.
class RecordReader {
 public:
  explicit RecordReader(std::string_view bytes);
  void Read(google::protobuf::MessageLite& record);

 private:
  std::string_view rest_;
};

}  // namespace varve::catalog
